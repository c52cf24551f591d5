package full

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// stragglersFor is how long the rest get to answer once a threshold have: the longest round trip of a witness that is able.
const stragglersFor = 1500 * time.Millisecond

// A search is a leader's for some full certificates that no replica has given it. Their leader may have died
// before it closed them, or the replicas have lost them with their disks. It asks the whole roster, since it
// does not know the panel, and a liar may give one with fewer signers. It takes the best deposit. Only where there is none, the
// first certificate takes its place: no witness signs a statement again once it is published. If the ledger has none
// either, a threshold of signatures is the proof of what comes back, and such a statement is searched for only once.
type search struct {
	nonce    uint64                // an answer counts only if it repeats this
	numbers  []uint64              // of the statements
	signedBy *cosign.Roster        // all of those
	best     []*cosign.Certificate // so far, for each statement; nil while there is none
	found    map[int]bool          // the places in best that a witness has filled
	roster   *cosign.Roster        // whose witnesses are asked
	silent   []core.Peer           // those that have yet to answer
	offers   []offer               // not checked yet
	width    int                   // how many are asked next
	allAsked bool                  // the silent have been
	askAt    time.Time             // when the next are asked
	endAt    time.Time             // when the silent are given up; zero until a threshold have answered
}

// An offer is a certificate that a witness has given back.
type offer struct {
	*cosign.Certificate
	from           core.Peer
	place, signers int // in best; how many it claims
}

func signersOf(c *cosign.Certificate) int { return c.Aggregate.Signers.Count() }

// toBeat returns the signers of the best deposit so far. Those of the ledger's certificate
// do not count: it may be of another stamp than the deposit, which may have been served.
func (s *search) toBeat(place int) int {
	if !s.found[place] {
		return 0
	}
	return signersOf(s.best[place])
}

// seeker is a leader's state for its searches.
type seeker struct {
	sought   uint64    // the other replicas have been asked for all that are missing up to here
	asking   uint64    // and are being asked up to here
	askedAt  time.Time // each has been by then
	search   *search   // nil unless one is under way
	searchAt time.Time // none begins before this

	forgers map[core.Peer]bool // the witnesses of this roster whose offer has failed its check
	vain    map[uint64]bool    // the statements of the last hour for which a search of this term has found no certificate at all
}

// seek begins a search if one is due.
func (k *Keeper) seek(now time.Time, leading bool) {
	if !now.Before(k.askedAt) {
		k.sought, k.asking, k.askedAt = k.asking, k.lastOverdue(now), now.Add(time.Duration(max(2, len(k.others)))*askEvery)
		k.searchAt = now
	}
	if !leading {
		k.search, k.vain = nil, nil
	}
	// What it finds must leave room for new ones.
	if !leading || k.search != nil || k.Filling() || now.Before(k.searchAt) || len(k.coming) >= maxComing-2*wire.MaxDeposits {
		return
	}
	s := k.nextSearch()
	if len(s.numbers) == 0 {
		k.searchAt = k.askedAt
		return
	}
	k.search, s.nonce = s, k.env.Rand.Uint64()
	k.enrol(s)
}

// enrol has s ask the roster in office, from the beginning. The witnesses of an earlier one may never answer.
func (k *Keeper) enrol(s *search) {
	k.followRoster()
	s.roster, s.silent, s.allAsked = k.ledger.Head().Roster, nil, false
	perKeeper := (len(s.roster.Witnesses) + deposit.PanelSize - 1) / deposit.PanelSize
	s.width = perKeeper * wire.MaxDeposits / len(s.best)
	for i := range s.roster.Witnesses {
		s.silent = append(s.silent, core.Witness(s.roster, i))
	}
	k.env.Rand.Shuffle(len(s.silent), func(i, j int) { s.silent[i], s.silent[j] = s.silent[j], s.silent[i] })
}

// nextSearch returns one for the newest statements that are to be searched for, as many as one answer can hold.
// It begins with their first certificates.
func (k *Keeper) nextSearch() *search {
	s, size := &search{found: map[int]bool{}}, 0
	for n := k.sought; n >= k.oldest.Load() && len(s.numbers) < wire.MaxDeposits && size < wire.MaxSize/2; n-- {
		if k.has(n) {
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

func (k *Keeper) has(number uint64) bool {
	return k.Certificate(number) != nil || k.comingAt(number) != nil
}

func (k *Keeper) onDeposits(from core.Peer, m *wire.Deposits) {
	s := k.search
	if s == nil || m.Nonce != s.nonce {
		return
	}
	i := slices.Index(s.silent, from)
	if i < 0 {
		return
	}
	if s.silent = slices.Delete(s.silent, i, i+1); k.forgers[from] {
		return
	}
	for _, data := range m.Certificates {
		c, err := cosign.ParseCertificate(s.signedBy, slices.Clone(data))
		if err != nil {
			return
		}
		place := slices.Index(s.numbers, c.Number)
		if place >= 0 && signersOf(c) > s.toBeat(place) && k.fits(c, s.best[place]) {
			s.offers = append(s.offers, offer{c, from, place, signersOf(c)})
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

// pursue takes the search's next step.
func (k *Keeper) pursue(now time.Time) time.Time {
	s := k.search
	if s == nil {
		return core.Never
	}
	if s.endAt.IsZero() && s.roster.ID() != k.ledger.Head().Roster.ID() {
		k.enrol(s)
	}
	k.checkOffer(now, s)
	if !now.Before(s.askAt) {
		k.askWitnesses(now, s)
	}
	if s.endAt.IsZero() && s.allAsked && len(s.silent) <= len(s.roster.Witnesses)-s.roster.Threshold {
		s.endAt, s.askAt = now.Add(stragglersFor), core.Earliest(s.askAt, now.Add(repeatAfter))
	} else if !s.endAt.IsZero() && !now.Before(s.endAt) {
		s.silent = nil
	}
	switch {
	case len(s.offers) > 0:
		return core.Earliest(k.checkAt, s.askAt)
	case len(s.silent) > 0:
		return s.askAt
	}
	k.endSearch(now, s)
	return core.Never
}

// endSearch has its results deposited, one at a time, so that a later search finds the same. A liar may be the only one that has them.
func (k *Keeper) endSearch(now time.Time, s *search) {
	if k.vain == nil {
		k.vain = map[uint64]bool{}
	}
	maps.DeleteFunc(k.vain, func(n uint64, _ bool) bool { return n < k.oldest.Load() })
	for place, c := range s.best {
		if c == nil {
			k.vain[s.numbers[place]] = true
		} else if !k.has(c.Number) {
			turn := now.Add(time.Duration(place) * k.checkGap())
			k.coming = append(k.coming, &coming{held: heldOf(c), signers: signersOf(c), askAgain: turn})
		}
	}
	k.search = nil
}

// checkOffer checks the offer with the most signers. A witness's first forgery is its last.
func (k *Keeper) checkOffer(now time.Time, s *search) {
	if len(s.offers) == 0 || now.Before(k.checkAt) {
		return
	}
	best := slices.MaxFunc(s.offers, func(a, b offer) int { return cmp.Compare(a.signers, b.signers) })
	if k.checkAt = now.Add(k.checkGap()); k.env.Crypto.CheckCertificate(best.Roster(), best.Certificate) == nil {
		s.best[best.place], s.found[best.place] = best.Certificate, true
		s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.place == best.place })
	} else {
		k.forgers[best.from] = true
		s.offers = slices.DeleteFunc(s.offers, func(o offer) bool { return o.from == best.from })
	}
}

// askWitnesses asks a few at first, and eight times as many each time, until something has been found. So the
// rest have little to send. In an outage it goes on slowly.
func (k *Keeper) askWitnesses(now time.Time, s *search) {
	ask := &wire.AskDeposits{Nonce: s.nonce}
	for place, number := range s.numbers {
		ask.Above = append(ask.Above, wire.Grade{Number: number, Signers: s.toBeat(place)})
	}
	s.askAt = now.Add(repeatAfter)
	if s.allAsked && s.endAt.IsZero() {
		s.askAt = now.Add(stragglersFor)
	}
	if len(s.found) > len(s.best)/2 || s.width >= len(s.silent) {
		s.width, s.allAsked = len(s.silent), true
	}
	k.env.Net.Send(ask, slices.Clone(s.silent[:s.width])...)
	s.width *= 8
}
