package witness

import (
	"bytes"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// maxDraftChanges bounds the changes of one draft, at over twice what an honest leader's segments can hold.
const maxDraftChanges = 8 << 20

// A lodging is a leader's request to keep a draft whose payload may still be on its way.
type lodging struct {
	wire.Lodge
	// payload gathers that as for a proposal. It has no stamp but a number, and is in no pool.
	payload *candidate
	until   time.Time // when it is given up, unless it is asked for again
	courier core.Peer // the last witness that has passed it on, or ""
}

// receiveLodge answers as soon as the draft is on disk. The witness need not be able to sign, nor
// have the statement before: what a leader finds here, it checks for itself.
func (w *Witness) receiveLodge(from core.Peer, m *wire.Lodge) {
	s, err := cosign.ParseStatement(m.Statement)
	switch {
	case err != nil || s.Changes.Size > maxDraftChanges:
		return
	case s.Number <= w.head.Number:
		w.lodgePublished(from, m, s.Number)
		return
	case s.Roster != w.roster.ID() || s.Number > w.head.Number+wire.MaxDrafts:
		if from.IsReplica() {
			w.catchup.Hint(max(w.head.Number+1, s.Number-min(s.Number, cosign.Window)), from) // it is far behind, or has missed a handover
		}
		return
	case !w.mayKeep(from, &m.Draft, s.Number):
		return
	case w.drafts.holds(&m.Draft):
		w.sayKept(m, s.Number, from)
		return
	}
	now := w.env.Clock.Now()
	i := slices.IndexFunc(w.lodgings, func(l *lodging) bool {
		return l.Signature == m.Signature && l.Ballot == m.Ballot && slices.Equal(l.Statement, m.Statement)
	})
	if i < 0 {
		if !m.SignedBy(w.roster) {
			w.budget.Fine(from, budget.Trifle)
			return
		}
		l := &lodging{Lodge: *m, payload: &candidate{statement: s}}
		l.payload.Stamp.Number = s.Number
		w.lodgings = append(slices.Delete(w.lodgings, 0, max(0, len(w.lodgings)+1-cosign.Window)), l)
		i = len(w.lodgings) - 1
	}
	l := w.lodgings[i]
	if from.IsReplica() || !l.payload.from.IsReplica() {
		l.Nonce, l.WantsKey, l.payload.from = m.Nonce, m.WantsKey, from
	}
	l.until, w.eagerUntil = now.Add(cosign.Freshness), now.Add(cosign.Freshness)
	if !from.IsReplica() {
		l.courier, l.Relayed = from, m.Relayed
	}
	if changes := w.pendingChanges(s.Changes); changes != nil {
		l.payload.Changes = changes
	}
	w.takeChanges(l.payload, from, &wire.Proposal{Parts: m.Parts, Changes: m.Changes})
	w.tendLodgings(now)
}

func (w *Witness) mayKeep(from core.Peer, d *wire.Draft, number uint64) bool {
	return !w.promise.forgetful && w.admits(from, d.Ballot) && !w.drafts.rivals(d, number)
}

// lodgePublished answers for a number that has a certificate. If that is synced and of this very statement, it stands for the draft.
func (w *Witness) lodgePublished(from core.Peer, m *wire.Lodge, number uint64) {
	if !from.IsReplica() {
		return
	}
	w.sendCertificate(from, number)
	if own, err := w.ledger.Statement(number); err == nil && bytes.Equal(own, m.Statement) && w.mayKeep(from, &m.Draft, number) &&
		m.SignedBy(w.roster) && w.drafts.settle(number) == nil && w.undertake(w.promise.Kept(m.Ballot), m.Warrant()) {
		w.sayKept(m, number, from)
	}
}

// tendLodgings keeps the drafts whose payloads have come, and says so.
func (w *Witness) tendLodgings(now time.Time) {
	w.lodgings = slices.DeleteFunc(w.lodgings, func(l *lodging) bool {
		c := l.payload
		if c.number() <= w.head.Number || now.After(l.until) {
			return true
		}
		if !w.gatherChanges(c) || !w.storeBatch(c) {
			return false
		}
		if !w.mayKeep(c.from, &l.Draft, c.number()) || !w.undertake(w.promise.Kept(l.Ballot), l.Warrant()) {
			return true
		}
		d := &draft{l.Draft, c.statement, now}
		d.Parts, d.Changes = nil, c.Changes
		if !w.drafts.holds(&d.Draft) {
			if err := w.drafts.keep(d); err != nil {
				w.complain(err)
				return true // the leader asks again
			}
		}
		if w.sayKept(&l.Lodge, c.number(), c.from); l.courier != "" && l.courier != c.from {
			w.sayKept(&l.Lodge, c.number(), l.courier)
		}
		return true
	})
}

func (w *Witness) sayKept(l *wire.Lodge, number uint64, to core.Peer) {
	lodged := wire.Lodged{Number: number, Tag: l.Tag(), Nonce: l.Nonce}
	i, listed := w.roster.Index(string(w.env.Self))
	switch {
	case to.IsReplica() && l.WantsKey:
		w.env.Net.Send(&wire.KeeperKey{Lodged: lodged, TagKey: w.tagKey.giveTo(to, l.Ballot, w.env.Rand)}, to)
	case to.IsReplica():
		w.env.Net.Send(&lodged, to)
	case l.Relayed:
		w.env.Net.Send(&wire.KeeperTag{Nonce: l.Nonce, Tag: w.tagKey.tag(l)}, to)
	case listed:
		m := &wire.Kept{Lodged: lodged, Keeper: i}
		copy(m.Signature[:], w.directory.Sign(m.Signed(w.roster, &l.Draft)))
		w.env.Net.Send(m, to)
	}
}

// storeBatch reports whether c's batch is on disk, as it normally has been since it was offered.
func (w *Witness) storeBatch(c *candidate) bool {
	d := c.statement.Batch
	if d.Size == 0 || w.batches.index(d) >= 0 {
		return true
	}
	if i := w.preparedIndex(d); i >= 0 {
		return w.keepPrepared(w.prepared[i])
	}
	if w.preparing == nil {
		if data := w.batchAtHand(d); data != nil {
			w.prepare(d, data)
		} else {
			w.sendFor(c, d, d)
		}
	}
	return w.batches.index(d) >= 0
}

// draftsAfter lists the drafts past a number. Changes that it leaves out can be fetched.
func (w *Witness) draftsAfter(number uint64) (drafts []wire.Draft) {
	for _, o := range w.drafts.kept {
		if o.statement.Number <= number {
			continue
		}
		d := o.Draft
		if len(d.Changes) > maxEnclosed {
			d.Changes = nil
		}
		drafts = append(drafts, d)
	}
	return drafts
}
