package escrow

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// sourcesAtOnce is how many of those who report an escrow are drawn each time that it is asked for.
	sourcesAtOnce = 8
	// readFor is how long a leader waits for an escrow that it can do without.
	readFor = 3 * time.Second
)

// A report is an escrow that witnesses say that they hold.
type report struct {
	*download
	pages   key
	holders []core.Peer
}

// Claim reports whether a threshold of witnesses have promised a ballot to this leader, and it has all
// that they hold. If an escrow outranks own, which is the rank of its log, newer has the entries of the best.
//
// A liar may report an escrow that was never safe, and keep the pages to itself. So an answer
// counts only when nothing that it reports outranks what is at hand.
func (d *Writer) Claim(own Rank) (newer [][]byte, done bool) {
	if d.question == nil {
		if d.ballot == 0 {
			if own.Generation == d.roster.Generation {
				d.outbid = max(d.outbid, own.Ballot)
			}
			// The clock only spares a round in which the ballot would be too low.
			d.ballot = max(d.outbid, uint64(min(max(0, d.env.Clock.Wall().Unix()), 1<<36))<<24) + 1 + d.env.Rand.Uint64N(1<<24)
		}
		if l := (wire.Label{}); d.sign(&l, nil) {
			d.ask(&wire.Escrow{Label: l})
		}
		return nil, false
	}
	for _, o := range d.reports {
		if !rankOf(&o.label).above(own) || !d.fetch(o) {
			continue
		}
		if entries, ok := o.pages.entries(o.download); ok {
			newer, own = entries, rankOf(&o.label)
			d.found = own
		} else {
			d.spoilt = true
		}
	}
	return newer, d.enough(d.roster, func(w *witness) bool { return w.answered && !w.reported.above(own) })
}

func (d *Writer) fetch(o *report) (whole bool) {
	return o.advance(d.Fetcher, d.env.Clock.Now(), nil, func() []core.Peer { return d.draw(o.holders) })
}

// Commonest fetches the escrow that most witnesses reported in the claim. It is done with the entries
// of that, or with none if there is none, or it has not come in time. It is for before the first [Writer.Offer].
func (d *Writer) Commonest() (entries [][]byte, done bool) {
	if len(d.reports) == 0 {
		return nil, true
	}
	now := d.env.Clock.Now()
	if d.readsTo.IsZero() {
		d.readsTo = now.Add(readFor)
	}
	o := slices.MaxFunc(d.reports, func(a, b *report) int { return len(a.holders) - len(b.holders) })
	if !d.fetch(o) {
		return nil, now.After(d.readsTo)
	}
	entries, _ = o.pages.entries(o.download)
	return entries, true
}

// OnlyAdds reports whether the escrow that [Writer.Claim] has found is of the same ballot and revision as own.
func (d *Writer) OnlyAdds(own Rank) bool {
	own.Approvals = d.found.Approvals
	return own == d.found
}

// Found returns the rank of the escrow whose entries [Writer.Claim] has returned.
func (d *Writer) Found() Rank { return d.found }

// Ballot returns the generation and the ballot of the claim.
func (d *Writer) Ballot() Rank { return Rank{Generation: d.roster.Generation, Ballot: d.ballot} }

// Outbid returns a higher ballot that another leader has claimed, or 0. This writer is of no more use then.
func (d *Writer) Outbid() uint64 {
	if d.ballot == 0 || d.outbid < d.ballot {
		return 0
	}
	return d.outbid
}

// Spoilt reports whether a witness has shown something that took the authority's present key to make,
// and that no leader makes. Only a thief of that key can bring this about.
func (d *Writer) Spoilt() bool { return d.spoilt }

// Misses reports whether the present key has signed an escrow that outranks own and all that was read, and this writer cannot open it.
// The signer then gives another signature of [KeyMessage] than it did, unless a thief has made that escrow.
func (d *Writer) Misses(own Rank) bool { return d.unopened.above(own) && d.unopened.above(d.found) }

// Outranks reports whether the claim has found an escrow that outranks own.
func (d *Writer) Outranks(own Rank) bool {
	return len(d.reports) > 0 && rankOf(&d.reports[0].label).above(own)
}

// Foreign reports whether the best escrow that the claim has found was made without the key of next.
// It is not sure until that key has signed. The claim must have found one.
func (d *Writer) Foreign(next *cosign.Roster) (foreign, sure bool) {
	k := d.keyOf(next)
	return k != nil && !k.vouchesFor(&d.reports[0].label), k != nil
}

// hear takes the label in a witness's answer, and reports whether the answer counts. A label
// that the authority's present key has not sealed is worth as much as none.
func (d *Writer) hear(w *witness, l *wire.Label) bool {
	pages, ok := d.keys[d.roster.Authority].unseal(l)
	order := compareBallots(l, &d.question.Label)
	// A witness that has promised a higher ballot shows only that, and not the escrow that it holds.
	if !ok && !w.answered && (l.Serial > 0 || order > 0) && rankOf(l).above(d.unopened) && isSigned(d.roster, l) {
		d.unopened = rankOf(l)
	}
	switch {
	case order > 0 && !ok, order == 0 && displaces(l, &d.question.Label):
		if !w.accused && l.Generation == d.roster.Generation {
			w.accused, d.spoilt = true, d.spoilt || isSigned(d.roster, l)
		}
		return order > 0 // a label of this very ballot says nothing of what the witness held before
	case !ok:
	case order > 0:
		if l.Generation == d.roster.Generation {
			d.outbid = max(d.outbid, l.Ballot)
		}
		return false
	case !w.answered && l.Serial > 0 && d.question.Label.Serial == 0:
		w.reported = rankOf(l)
		i, found := slices.BinarySearchFunc(d.reports, w.reported, func(o *report, rank Rank) int { return rank.compare(rankOf(&o.label)) })
		if !found {
			d.reports = slices.Insert(d.reports, i, &report{download: newDownload(*l, nil), pages: pages})
		}
		d.reports[i].holders = append(d.reports[i].holders, w.peer)
	}
	return true
}

// draw picks at random, since liars can answer first.
func (d *Writer) draw(peers []core.Peer) (some []core.Peer) {
	for range min(len(peers), sourcesAtOnce) {
		some = append(some, peers[d.env.Rand.IntN(len(peers))])
	}
	return some
}
