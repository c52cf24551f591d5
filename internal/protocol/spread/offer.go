package spread

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// The first witnesses fetch from the leader, and each of the others from a few
	// that came before it. So no node sends many copies, and none is relied on.
	seeds         = 24
	suppliersEach = 3
	maxSupplied   = 4 * suppliersEach // at a time, by one witness

	// An offer lapses after this long, and the time that the batch takes at slowestRate.
	lapsesAfter = 3 * time.Second
	slowestRate = 1 << 20
	offerGap    = 25 * time.Millisecond

	// A leader that has not called [Spread.Offer] for this long has stopped renewing.
	abandonedAfter = 3 * time.Second
)

// Routes are the leader's ways to the witnesses.
type Routes struct {
	Witnesses []wire.Contact // in the order in which to offer it
	Delay     time.Duration  // how long they take to answer, beyond their round trips
}

// An offer is the leader's record of spreading one batch.
type offer struct {
	witnesses []wire.Contact
	takers    map[core.Peer]*taker
	fetching  []*taker // oldest first
	holders   []*taker
	renewed   time.Time // see [Spread.Offer]
}

// A taker is a witness that has been offered the batch.
type taker struct {
	contact   wire.Contact
	lapsesAt  time.Time // of its latest offer
	holds     bool
	suppliers []*taker
	supplied  int
}

// Offer spreads the batch d, which [Spread.Put] has been given. The leader calls
// it again every second, to reach witnesses that have come back. Once it stops, the batch
// is offered to no more: a statement has named it and they fetch it anyway, or none will.
func (s *Spread) Offer(d cosign.Digest, routes Routes) {
	if s.Get(d) == nil {
		return
	}
	b := s.want(d)
	if b.offer == nil {
		b.offer = &offer{takers: map[core.Peer]*taker{}}
	}
	s.pace.adjust(routes, s.env.Clock.Now())
	b.offer.witnesses, b.offer.renewed = routes.Witnesses, s.env.Clock.Now()
	s.stirred = true
}

func (o *offer) live(now time.Time) bool { return o != nil && now.Sub(o.renewed) < abandonedAfter }

// Holders counts the witnesses that have said that they hold the offered batch d.
func (s *Spread) Holders(d cosign.Digest) int {
	if b := s.find(d); b != nil && b.offer != nil {
		return len(b.offer.holders)
	}
	return 0
}

func (s *Spread) onHave(o *offer, from core.Peer) {
	if t := o.takers[from]; t != nil && !t.holds {
		s.release(o, t)
		t.holds, o.holders = true, append(o.holders, t)
	}
}

// release frees the places that t took while it was fetching.
func (s *Spread) release(o *offer, t *taker) {
	for _, supplier := range t.suppliers {
		supplier.supplied--
	}
	t.suppliers = nil
	o.fetching = slices.DeleteFunc(o.fetching, func(other *taker) bool { return other == t })
	s.stirred = true
}

// wakeOffers ends the offers that have lapsed, and then makes new ones, since the room
// that one batch leaves may go to another.
func (s *Spread) wakeOffers(now time.Time) time.Time {
	for b := range s.spreading {
		for o := b.offer; len(o.fetching) > 0 && !now.Before(o.fetching[0].lapsesAt); {
			s.release(o, o.fetching[0])
		}
	}
	next := s.offerInLull(now)
	for b := range s.spreading {
		if o := b.offer; len(o.fetching) > 0 {
			next = core.Earliest(next, o.fetching[0].lapsesAt)
		}
	}
	return next
}

// spreading yields the batches that have an offer, oldest first.
func (s *Spread) spreading(yield func(*batch) bool) {
	for _, b := range s.batches {
		if b.offer != nil && !yield(b) {
			return
		}
	}
}

// offerInLull makes offers if there may be room, or returns when to try again.
func (s *Spread) offerInLull(now time.Time) time.Time {
	if !s.stirred {
		return core.Never
	}
	if wait := s.busyFor(); wait > 0 {
		s.offerAt = now.Add(min(wait, offerGap))
	}
	if now.Before(s.offerAt) {
		return s.offerAt
	}
	s.stirred, s.offerAt = false, now.Add(offerGap)
	for _, b := range s.batches {
		if b.offer.live(now) {
			s.makeOffers(b, now)
		}
	}
	return core.Never
}

// makeOffers fills the room that b has. Those whose offers have lapsed may be dead, and
// wait until all have had one.
func (s *Spread) makeOffers(b *batch, now time.Time) {
	o, room := b.offer, s.roomFor(b, false, now)
	var lapsed []*taker
	for _, c := range o.witnesses {
		switch t := o.takers[core.Peer(c.Name)]; {
		case t == nil && room > 0:
			s.offerTo(b, c, now)
			room--
		case t != nil && !t.holds && !now.Before(t.lapsesAt):
			t.contact, lapsed = c, append(lapsed, t)
		}
	}
	// They take turns, or a few that never confirm the batch could have every repeat.
	slices.SortStableFunc(lapsed, func(a, b *taker) int { return a.lapsesAt.Compare(b.lapsesAt) })
	for _, t := range lapsed[:min(len(lapsed), max(0, s.roomFor(b, true, now)))] {
		s.offerTo(b, t.contact, now)
	}
}

func (s *Spread) offerTo(b *batch, c wire.Contact, now time.Time) {
	o, p := b.offer, core.Peer(c.Name)
	t, again := o.takers[p]
	if !again {
		t = new(taker)
		o.takers[p] = t
	}
	m := &wire.Offer{Digest: b.digest}
	enlist := func(candidates []*taker, first, upTo int) {
		for i := 0; i < len(candidates) && len(t.suppliers) < upTo; i++ {
			if supplier := candidates[(first+i)%len(candidates)]; supplier.supplied < maxSupplied && !slices.Contains(t.suppliers, supplier) {
				supplier.supplied++
				t.suppliers, m.Suppliers = append(t.suppliers, supplier), append(m.Suppliers, supplier.contact)
			}
		}
	}
	// Liars can say at once that they hold the batch, and for a while be the only
	// holders. So those are drawn by chance, and one place is kept from them.
	enlist(o.holders, s.env.Rand.IntN(len(o.holders)+1), suppliersEach-1)
	// One that is still fetching can pass chunks on as they come, but only to those
	// that are offered the batch after it, or two could wait for each other.
	if !again && len(o.takers) > seeds {
		enlist(o.fetching, 0, suppliersEach)
	}
	enlist(o.holders, s.env.Rand.IntN(len(o.holders)+1), suppliersEach)
	t.contact, t.lapsesAt = c, now.Add(lapsesAfter+time.Duration(b.digest.Size)*time.Second/slowestRate)
	o.fetching = append(o.fetching, t)
	s.env.Net.Send(m, p)
}
