package full

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/deposit"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// stragglersFor is how long the last of a panel get to answer: the longest round trip of a witness that is able.
const stragglersFor = 1500 * time.Millisecond

// A search is a leader's for some full certificates that no replica has given it. Their leader may have died
// before it closed them, or the replicas have lost them with their disks. It asks the whole panel, since a liar
// may give one with fewer signers, and takes the best. Where there is none, the first certificate takes
// its place: no witness signs a statement again once it is published.
type search struct {
	nonce    uint64                // an answer counts only if it repeats this
	best     []*cosign.Certificate // so far, for each statement; they are all of one roster
	improved int                   // how often one of those has been replaced
	silent   []core.Peer           // those that have yet to answer
	heard    int                   // how many of the present panel have
	offers   []offer               // not checked yet, the fewest signers first
	width    int                   // how many are asked next
	askAt    time.Time             // and when
	endAt    time.Time             // when the silent may be given up; zero until all have been asked
}

// An offer is a certificate that a witness has given back.
type offer struct {
	*cosign.Certificate
	from core.Peer
}

func signersOf(c *cosign.Certificate) int { return c.Aggregate.Signers.Count() }

// seeker is a leader's state for its searches.
type seeker struct {
	sought   uint64    // the other replicas have been asked for all that are missing up to here
	asking   uint64    // and are being asked up to here
	askedAt  time.Time // each has been by then
	search   *search   // nil unless one is under way
	searchAt time.Time // none begins before this
}

// seek begins a search if one is due.
func (k *Keeper) seek(now time.Time, leading bool) {
	if !now.Before(k.askedAt) {
		k.sought, k.asking, k.askedAt = k.asking, k.lastOverdue(now), now.Add(time.Duration(max(2, len(k.others)))*askEvery)
		k.searchAt = now
	}
	if !leading {
		k.search = nil
	}
	if !leading || k.search != nil || k.Filling() || now.Before(k.searchAt) || len(k.coming) >= maxComing-wire.MaxDeposits {
		return
	}
	firsts := k.firstsOfMissing()
	if len(firsts) == 0 {
		k.searchAt = k.askedAt
		return
	}
	k.followRoster()
	k.search = &search{nonce: k.env.Rand.Uint64(), best: firsts, silent: slices.Clone(k.panel.Members), width: wire.MaxDeposits / len(firsts)}
	s := k.search
	for _, p := range deposit.PanelOf(firsts[0].Roster()).Members {
		if _, listed := k.ledger.Head().Roster.Index(string(p)); listed && !slices.Contains(s.silent, p) {
			s.silent = append(s.silent, p)
		}
	}
	k.env.Rand.Shuffle(len(s.silent), func(i, j int) { s.silent[i], s.silent[j] = s.silent[j], s.silent[i] })
}

// firstsOfMissing returns the first certificates of the newest statements that are to be searched for,
// as many as one answer can hold.
func (k *Keeper) firstsOfMissing() (firsts []*cosign.Certificate) {
	size := 0
	for n := k.sought; n >= max(k.oldest.Load(), k.ledger.Floor()) && len(firsts) < wire.MaxDeposits && size < wire.MaxSize/2; n-- {
		if k.has(n) || k.ledger.Lacks(ledger.Certificates, n) {
			continue
		}
		c, err := k.first(n)
		if err == nil && (len(firsts) == 0 || c.Roster().ID() == firsts[0].Roster().ID()) {
			firsts, size = append(firsts, c), size+len(c.Bytes())
		}
	}
	return firsts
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
	if s == nil || m.Nonce != s.nonce || !slices.Contains(s.silent, from) {
		return
	}
	s.silent = slices.DeleteFunc(s.silent, func(p core.Peer) bool { return p == from })
	if slices.Contains(k.panel.Members, from) {
		s.heard++
	}
	for _, data := range m.Certificates {
		if c, err := cosign.ParseCertificate(s.best[0].Roster(), slices.Clone(data)); err == nil && s.outdoes(c) >= 0 {
			s.offers = append(s.offers, offer{c, from})
		}
	}
	slices.SortStableFunc(s.offers, func(a, b offer) int { return cmp.Compare(signersOf(a.Certificate), signersOf(b.Certificate)) })
}

// outdoes returns the place in best of the certificate that c would replace, or -1.
func (s *search) outdoes(c *cosign.Certificate) int {
	return slices.IndexFunc(s.best, func(b *cosign.Certificate) bool { return b.Checkpoint == c.Checkpoint && signersOf(b) < signersOf(c) })
}

// pursue takes the search's next step.
func (k *Keeper) pursue(now time.Time) time.Time {
	s := k.search
	if s == nil {
		return core.Never
	}
	if k.checkOffers(now, s); len(s.offers) > 0 {
		return k.checkAt
	}
	if !k.depositing || len(s.silent) == 0 || s.heard >= k.panel.Heard && !s.endAt.IsZero() && !now.Before(s.endAt) {
		for _, c := range s.best {
			if !k.has(c.Number) {
				k.coming = append(k.coming, &coming{held: heldOf(c), deposited: true})
			}
		}
		k.search = nil
		return core.Never
	}
	if !now.Before(s.askAt) {
		k.askPanel(now, s)
	}
	return s.askAt
}

// checkOffers checks the best offer that is of use. A witness's first forgery is its last.
func (k *Keeper) checkOffers(now time.Time, s *search) {
	for len(s.offers) > 0 && !now.Before(k.checkAt) {
		o := s.offers[len(s.offers)-1]
		s.offers = s.offers[:len(s.offers)-1]
		i := s.outdoes(o.Certificate)
		if i < 0 {
			continue
		}
		if k.checkAt = now.Add(checkEvery); k.env.Crypto.CheckCertificate(o.Roster(), o.Certificate) == nil {
			s.best[i] = o.Certificate
			s.improved++
		} else {
			s.offers = slices.DeleteFunc(s.offers, func(other offer) bool { return other.from == o.from })
		}
	}
}

// askPanel asks a few at first, and eight times as many each time, until something has been found. So the
// rest have little to send.
func (k *Keeper) askPanel(now time.Time, s *search) {
	ask := &wire.AskDeposits{Nonce: s.nonce}
	for _, c := range s.best {
		ask.Above = append(ask.Above, wire.Grade{Number: c.Number, Signers: signersOf(c)})
	}
	if s.improved > len(s.best)/2 || s.width >= len(s.silent) {
		if s.width = len(s.silent); s.endAt.IsZero() {
			s.endAt = now.Add(stragglersFor)
		}
	}
	k.env.Net.Send(ask, slices.Clone(s.silent[:s.width])...)
	s.width, s.askAt = 8*s.width, now.Add(repeatAfter)
}
