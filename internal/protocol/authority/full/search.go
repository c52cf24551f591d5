package full

import (
	"errors"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// stragglersFor is how long the rest get to answer once a threshold have: the longest round trip of a witness that is able.
const stragglersFor = 1500 * time.Millisecond

// fairSample witnesses hardly ever lack a keeper of a deposit.
const fairSample = 16

// maxOwn of the largest certificates fit in one answer.
const maxOwn = wire.MaxSize / 2 / wire.MaxCertificate

// A search is a leader's for some full certificates that no replica has given it. Their leader may have died
// before it closed them, or the replicas have lost them with their disks. It asks the whole roster, and the other
// replicas. It takes the deposit of the highest ballot. Only where there is none, the leader's own or the
// first certificate takes its place: no witness signs a statement again once it is published. If the ledger has none
// either, a threshold of signatures is the proof of what comes back, and such a statement is searched for only once.
//
// A search outlasts its ballot. Under the next, a threshold must answer again, but what it has found and how long it has waited still count.
type search struct {
	nonce    uint64                // an answer under the present ballot repeats this
	renewals uint64                // and one under an earlier ballot, up to so much less
	numbers  []uint64              // of the statements
	signedBy *cosign.Roster        // all of those
	best     []*cosign.Certificate // so far, for each statement; nil while there is none
	found    map[int]wire.Merit    // the places in best that a witness has filled
	own      bool                  // the leader has closed or found these, and they wait for nothing else
	roster   *cosign.Roster        // whose witnesses are asked
	silent   []core.Peer           // those that have yet to answer under the present ballot
	heard    map[core.Peer]bool    // those that have answered under any
	offers   []offer               // not checked yet
	width    int                   // how many are asked next
	allAsked bool                  // the silent have been
	askAt    time.Time             // when the next are asked
	endAt    time.Time             // when the silent are given up; zero until a threshold have answered under some ballot
}

// An offer is a certificate that a witness has given back.
type offer struct {
	*cosign.Certificate
	from  core.Peer
	place int // in best
	seal  wire.Seal
}

func (o offer) merit() wire.Merit {
	m := wire.Merit{Grade: wire.Grade{Number: o.Number}, Rank: o.seal.Rank()}
	if m.Rank.IsOld() {
		m.Signers = o.Aggregate.Signers.Count()
	}
	return m
}

// toBeat returns the merit of the best deposit so far. The ledger's certificate has none. The leader's own beats all that have no seal.
func (s *search) toBeat(place int) wire.Merit {
	if m, found := s.found[place]; found {
		return m
	} else if s.own {
		return wire.Merit{Grade: wire.Grade{Number: s.numbers[place], Signers: wire.MaxWitnesses}}
	}
	return wire.Merit{Grade: wire.Grade{Number: s.numbers[place]}}
}

// seeker is a leader's state for its searches.
type seeker struct {
	sought    uint64 // all that are missing up to here are searched for
	asking    uint64 // and up to here from askedAt on. Until then, their rounds may still be closed
	askedAt   time.Time
	led       bool      // the replica has had a ballot since it last stood by
	inherited uint64    // its head then. Nobody closes those any more, so they are searched for at once
	search    *search   // for those that are missing; nil unless one is under way
	own       *search   // the same for those that wait only for a threshold's word under this ballot
	searchAt  time.Time // none begins before this

	forgers map[core.Peer]bool // the witnesses of this roster whose offer has failed its check
	vain    map[uint64]bool    // the statements of the last hour for which a search of this term has found no certificate at all
}

// seek begins a search if one is due.
func (k *Keeper) seek(now time.Time) {
	if !now.Before(k.askedAt) {
		k.sought, k.asking, k.askedAt, k.searchAt = k.asking, k.lastOverdue(now), now.Add(askEvery), now
	}
	if s := k.search; s != nil && (s.roster.ID() != k.ledger.Head().Roster.ID() || !slices.ContainsFunc(s.numbers, k.lacks)) {
		k.search = nil
	}
	if k.ballot.IsOld() {
		return
	}
	if k.own == nil {
		k.own = k.begin(k.ownSearch())
	}
	// What it finds must leave room for new ones.
	if k.search != nil || k.isGiven(now) || now.Before(k.searchAt) || len(k.coming) >= maxComing-2*wire.MaxDeposits {
		return
	}
	if k.search = k.begin(k.nextSearch()); k.search == nil {
		k.searchAt = k.askedAt
	}
}

// isGiven reports whether another replica is filling this one's gaps.
func (k *Keeper) isGiven(now time.Time) bool { return now.Sub(k.filledAt) < stragglersFor }

// begin returns s, or nil if that is for nothing.
func (k *Keeper) begin(s *search) *search {
	if len(s.numbers) == 0 {
		return nil
	}
	k.followRoster()
	s.nonce, s.roster, s.found, s.heard = k.env.Rand.Uint64(), k.ledger.Head().Roster, map[int]wire.Merit{}, map[core.Peer]bool{}
	if s.width = wire.MaxDeposits / len(s.best); s.own {
		s.width = len(s.roster.Witnesses)
	}
	k.renew(s)
	return s
}

// renew has s ask all witnesses under the present ballot.
func (k *Keeper) renew(s *search) {
	s.nonce, s.renewals, s.silent, s.askAt = s.nonce+1, s.renewals+1, nil, time.Time{}
	for _, i := range k.env.Rand.Perm(len(s.roster.Witnesses)) {
		s.silent = append(s.silent, core.Witness(s.roster, i))
	}
}

// ownSearch returns one for those that the replica has closed or found, and may not propose yet.
func (k *Keeper) ownSearch() *search {
	s := &search{own: true}
	for _, c := range k.coming {
		if c.deposited || c.proposed || c.closed && k.isFresh(c.number) || len(s.numbers) == maxOwn || s.signedBy != nil && s.signedBy.ID() != c.roster {
			continue
		}
		if roster, err := k.ledger.RosterAt(c.number); err != nil {
			continue
		} else if own, err := cosign.ParseCertificate(roster, c.bytes); err == nil {
			s.signedBy, s.numbers, s.best = roster, append(s.numbers, c.number), append(s.best, own)
		}
	}
	return s
}

// nextSearch returns one for the newest statements that are to be searched for, as many as one answer can hold.
// It begins with their first certificates.
func (k *Keeper) nextSearch() *search {
	s, size := new(search), 0
	for n := max(k.sought, k.inherited); n >= k.oldest.Load() && len(s.numbers) < wire.MaxDeposits && size < wire.MaxSize/2; n-- {
		if !k.lacks(n) {
			continue
		}
		var c *cosign.Certificate
		roster, err := k.ledger.RosterAt(n)
		if n >= k.ledger.Floor() && !k.ledger.Lacks(ledger.Certificates, n) {
			c, err = k.first(n)
		} else if k.vain[n] {
			continue
		}
		if err != nil || s.signedBy != nil && roster.ID() != s.signedBy.ID() {
			continue
		}
		s.signedBy, s.numbers, s.best = roster, append(s.numbers, n), append(s.best, c)
		if c != nil {
			size += len(c.Bytes())
		} else {
			size += len(k.ledger.Certificate())
		}
	}
	return s
}

// first returns the ledger's certificate of a statement.
func (k *Keeper) first(number uint64) (*cosign.Certificate, error) {
	roster, rosterErr := k.ledger.RosterAt(number)
	data, err := k.ledger.CertificateAt(number)
	if err := errors.Join(rosterErr, err); err != nil {
		return nil, err
	}
	return cosign.ParseCertificate(roster, data)
}

func (k *Keeper) lacks(number uint64) bool {
	return k.Certificate(number) == nil && k.comingAt(number) == nil
}

// onDeposits takes an answer, if it is to s. That may be nil.
func (k *Keeper) onDeposits(s *search, from core.Peer, m *wire.Deposits) {
	if s == nil || s.nonce-m.Nonce > s.renewals {
		return
	}
	i := slices.Index(s.silent, from)
	if i < 0 || m.Nonce != s.nonce && s.heard[from] {
		return
	}
	if s.heard[from] = true; m.Nonce == s.nonce {
		s.silent = slices.Delete(s.silent, i, i+1)
	}
	if k.forgers[from] || len(m.Seals) != len(m.Certificates) {
		return
	}
	for i, data := range m.Certificates {
		c, err := cosign.ParseCertificate(s.signedBy, slices.Clone(data))
		if err != nil {
			return
		}
		o := offer{c, from, slices.Index(s.numbers, c.Number), m.Seals[i]}
		if o.place >= 0 && o.merit().Compare(s.toBeat(o.place)) > 0 && k.fits(c, s.best[o.place]) {
			s.offers = append(s.offers, o)
		}
	}
}

// fits reports whether c is of the same statement as best, or without that, of none that the ledger contradicts.
func (k *Keeper) fits(c, best *cosign.Certificate) bool {
	if best != nil {
		return c.Checkpoint == best.Checkpoint
	}
	root, err := k.ledger.RootAt(c.Number)
	return err != nil || root == c.Root
}

// pursue takes the next step of a search, if there is one, and clears it at its end.
func (k *Keeper) pursue(now time.Time, current **search) time.Time {
	s := *current
	if s == nil || !k.hasWrit() || s.roster.ID() != k.ledger.Head().Roster.ID() {
		return core.Never
	}
	k.checkOffer(now, s)
	if s.endAt.IsZero() && s.allAsked && s.hasThreshold() {
		s.endAt, s.askAt = now.Add(stragglersFor), core.Earliest(s.askAt, now.Add(repeatAfter))
	}
	if k.isOver(now, s) {
		k.endSearch(now, s)
		*current = nil
		return core.Never
	}
	if !now.Before(s.askAt) && k.out.hasRoom(pacer.Change) {
		k.ask(now, s)
	} else if !now.Before(s.askAt) {
		s.askAt = k.out.roomAt(pacer.Change)
	}
	if len(s.offers) > 0 {
		return core.Earliest(k.checkAt, s.askAt)
	}
	return s.askAt
}

func (s *search) hasThreshold() bool {
	return len(s.silent) <= len(s.roster.Witnesses)-s.roster.Threshold
}

// isOver is rule 4. The waits beyond that are for a certificate that over a quarter of the witnesses have forgotten.
func (k *Keeper) isOver(now time.Time, s *search) bool {
	if s.endAt.IsZero() || !s.hasThreshold() || len(s.offers) > 0 {
		return false
	}
	nobodyHasMore := len(s.heard) == len(s.roster.Witnesses) && (k.alone || len(s.found) == len(s.best))
	return s.own || nobodyHasMore || !now.Before(s.endAt) && !k.isGiven(now)
}

// endSearch has its results deposited, one at a time, so that a later search finds the same. A liar may be the only one that has them.
func (k *Keeper) endSearch(now time.Time, s *search) {
	if k.vain == nil {
		k.vain = map[uint64]bool{}
	}
	maps.DeleteFunc(k.vain, func(n uint64, _ bool) bool { return n < k.oldest.Load() })
	for place, c := range s.best {
		_, found := s.found[place]
		switch own := k.comingAt(s.numbers[place]); {
		case c == nil:
			k.vain[s.numbers[place]] = true
		case k.lacks(c.Number):
			k.coming = append(k.coming, &coming{held: heldOf(c), proposed: true, askAgain: now.Add(time.Duration(place) * k.checkGap())})
		case own != nil && !own.deposited && !own.proposed:
			if own.proposed = true; found {
				own.held = heldOf(c)
			}
		}
	}
}

// checkOffer checks the best offer. A witness's first forgery is its last.
func (k *Keeper) checkOffer(now time.Time, s *search) {
	if len(s.offers) == 0 || now.Before(k.checkAt) {
		return
	}
	best := slices.MaxFunc(s.offers, func(a, b offer) int { return a.merit().Compare(b.merit()) })
	if k.checkAt = now.Add(k.checkGap()); k.isSealed(best.Certificate, &best.seal) && k.env.Crypto.CheckCertificate(best.Roster(), best.Certificate) == nil {
		s.best[best.place], s.found[best.place] = best.Certificate, best.merit()
		s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.place == best.place })
	} else {
		k.forgers[best.from] = true
		s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.from == best.from })
	}
}

// ask asks a few witnesses at first, and eight times as many each time, until most has been found or a fair sample
// has been asked. So the rest have little to send. In an outage it goes on slowly.
func (k *Keeper) ask(now time.Time, s *search) {
	ask := &wire.Search{Writ: k.writ, Nonce: s.nonce}
	for place := range s.numbers {
		ask.Above = append(ask.Above, s.toBeat(place))
	}
	s.askAt = now.Add(repeatAfter)
	if s.allAsked && !s.hasThreshold() {
		s.askAt = now.Add(stragglersFor)
	}
	if s.allAsked || len(s.found) > len(s.best)/2 || s.width >= min(len(s.silent), 8*fairSample) {
		s.width, s.allAsked = len(s.silent), true
	}
	k.out.send(ask, slices.Clone(s.silent[:s.width]), pacer.Change)
	if s.width *= 8; !s.own && !k.alone {
		k.env.Net.Send(k.askFor(s.numbers), k.others...)
	}
}

// askFor returns a question to other replicas, for those of some statements that this one lacks.
func (k *Keeper) askFor(numbers []uint64) *wire.AskFull {
	last := slices.Max(numbers)
	ask := &wire.AskFull{First: max(slices.Min(numbers), last-min(last, wire.MaxAskFull-1))}
	ask.Wanted = cosign.NewSet(int(last - ask.First + 1))
	for _, n := range numbers {
		if n >= ask.First && k.lacks(n) {
			ask.Wanted.Add(int(n - ask.First))
		}
	}
	return ask
}
