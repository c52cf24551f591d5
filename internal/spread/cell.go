package spread

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	// Offers go out over this long. Each cell begins with a round of handshakes,
	// and the ticks must go on meanwhile.
	offersTake = time.Second
	offerSteps = 50
	offerAgain = 3 * time.Second
)

// An offer is the leader's record of spreading one batch.
type offer struct {
	holders map[core.Peer]bool
	told    map[core.Peer]time.Time
	cells   []wire.Cell // still to be told
	step    int
	stepAt  time.Time
}

// Offer spreads the batch d, which [Spread.Put] has been given, to the cells.
// The leader calls it again from time to time, to reach witnesses that have come
// back or lost the offer.
func (s *Spread) Offer(d cosign.Digest, cells []wire.Cell) {
	if s.Get(d) == nil {
		return
	}
	b := s.want(d)
	if b.offer == nil {
		b.offer = &offer{holders: map[core.Peer]bool{}, told: map[core.Peer]time.Time{}}
	}
	if o := b.offer; len(o.cells) == 0 {
		o.cells, o.step = cells, 1+len(cells)/offerSteps
	}
}

// Holders counts the witnesses that have said that they hold the offered batch d.
func (s *Spread) Holders(d cosign.Digest) int {
	if b := s.find(d); b != nil && b.offer != nil {
		return len(b.offer.holders)
	}
	return 0
}

func (s *Spread) wakeOffer(b *batch, now time.Time) time.Time {
	o := b.offer
	if len(o.cells) == 0 {
		return core.Never
	}
	if now.Before(o.stepAt) {
		return o.stepAt
	}
	// From the end, where the furthest are: they need the longest.
	for told := 0; told < o.step && len(o.cells) > 0; o.cells = o.cells[:len(o.cells)-1] {
		if s.tell(b, o.cells[len(o.cells)-1], now) {
			told++
		}
	}
	o.stepAt = now.Add(offersTake / offerSteps)
	return o.stepAt
}

// tell offers b to those of a cell who need it, and reports whether any did.
func (s *Spread) tell(b *batch, cell wire.Cell, now time.Time) bool {
	var to []core.Peer
	offer := &wire.Offer{Digest: b.digest}
	for i, c := range cell.Members {
		p := core.Peer(c.Name)
		if told, ok := b.offer.told[p]; !b.offer.holders[p] && (!ok || now.Sub(told) >= offerAgain) {
			to, b.offer.told[p] = append(to, p), now
		}
		if i < min(cell.Owners, len(b.has)) {
			offer.Owners = append(offer.Owners, c.Name)
		}
	}
	if len(to) > 0 {
		s.env.Net.Send(&wire.Addresses{Contacts: cell.Members[:len(offer.Owners)]}, to...)
		s.env.Net.Send(offer, to...)
	}
	return len(to) > 0
}

func (s *Spread) onOffer(leader core.Peer, m *wire.Offer) {
	b := s.want(m.Digest)
	b.leader = leader
	if !b.whole() && b.fetch == nil && s.config.Find != nil {
		if data := s.config.Find(0, m.Digest); data != nil {
			b.fill(data)
		}
	}
	if b.whole() {
		s.confirm(b)
		return
	}
	f := s.fetchOf(b)
	f.sourceOf(leader)
	f.owners, f.adopted = nil, nil
	for _, name := range m.Owners {
		p := core.Peer(name)
		if p == s.env.Self || f.sourceOf(p) != nil {
			f.owners, f.adopted = append(f.owners, p), append(f.adopted, p == s.env.Self)
		}
	}
}

// confirm tells the leader, if there is one, that a whole batch is safe here.
func (s *Spread) confirm(b *batch) {
	if b.leader == "" {
		return
	}
	if !b.kept && s.config.Keep != nil && s.config.Keep(b.digest, b.data) != nil {
		return // the next offer tries again
	}
	b.kept = true
	s.env.Net.Send(&wire.Have{Digest: b.digest}, b.leader)
}

// supplierOf returns whom a member of a cell asks for chunk i: the owner of its
// stripe, or if that has failed, the next in the ring. The others will see the
// same failure and turn to the same stand-in, which then adopts the stripe.
func (s *Spread) supplierOf(b *batch, i int) core.Peer {
	f := b.fetch
	if len(f.owners) == 0 {
		return ""
	}
	stripe := i % len(f.owners)
	for step := 0; step < min(len(f.owners), maxStandIns+1) && !f.adopted[stripe]; step++ {
		owner := f.owners[(stripe+step)%len(f.owners)]
		if owner == s.env.Self {
			break
		}
		if source := f.find(owner); !source.failed {
			return owner
		}
	}
	return b.leader
}

// maxStandIns bounds the timeouts that a member sits through before it turns to the leader.
const maxStandIns = 1

// adopt makes this node the owner of chunk i's stripe, if the peer that asked
// for it is of its cell. So whoever is asked for a chunk gets it from the
// leader, and members cannot wait for each other in a circle.
func (f *fetch) adopt(asker core.Peer, i int) {
	if stripe := i % max(len(f.owners), 1); slices.Contains(f.owners, asker) && !f.adopted[stripe] {
		f.adopted[stripe], f.stirred = true, true
	}
}
