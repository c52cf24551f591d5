package spread

import (
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	// The bytes a second, to all witnesses together, at which a batch is offered.
	// The pace is cut while the witnesses are slow to sign, since the ticks come
	// first, and rises while they are not.
	firstPace   = 96 << 20
	slowestPace = 24 << 20
	fastestPace = 1 << 30

	offerAgain = 3 * time.Second
)

// Routes are the leader's ways to the witnesses.
type Routes struct {
	Groups   []Group
	Strained bool // the witnesses are slow to answer
}

// A Group is some witnesses, and the relays that supply them, if any.
type Group struct{ Members, Relays []core.Peer }

// An offer is the leader's record of spreading one batch.
type offer struct {
	holders map[core.Peer]bool
	told    map[core.Peer]time.Time
	groups  []Group // still to be looked at
	pace    float64
	nextAt  time.Time
}

// Offer spreads the batch d, which [Spread.Put] has been given. The leader calls
// it again every second, to reach witnesses that have come back or lost the offer.
func (s *Spread) Offer(d cosign.Digest, routes Routes) {
	if s.Get(d) == nil {
		return
	}
	b := s.want(d)
	switch o := b.offer; {
	case o == nil:
		b.offer = &offer{holders: map[core.Peer]bool{}, told: map[core.Peer]time.Time{}, pace: firstPace}
	case routes.Strained:
		o.pace = max(o.pace/2, slowestPace)
	case len(o.told) > 0:
		o.pace = min(o.pace*1.3, fastestPace)
	}
	b.offer.groups = routes.Groups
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
	for ; len(o.groups) > 0; o.groups = o.groups[1:] {
		if now.Before(o.nextAt) {
			return o.nextAt
		}
		g := o.groups[0]
		offer := &wire.Offer{Digest: b.digest}
		for _, p := range g.Relays {
			offer.Relays = append(offer.Relays, string(p))
		}
		fresh := s.tell(o, &wire.Offer{Digest: b.digest}, g.Relays, now) + s.tell(o, offer, g.Members, now)
		o.nextAt = now.Add(time.Duration(float64(fresh) * float64(b.digest.Size) / o.pace * float64(time.Second)))
	}
	return core.Never
}

// tell sends m to those of peers who need it, and returns how many had not had it before.
func (s *Spread) tell(o *offer, m *wire.Offer, peers []core.Peer, now time.Time) (fresh int) {
	var to []core.Peer
	for _, p := range peers {
		told, ok := o.told[p]
		if !ok {
			fresh++
		}
		if !o.holders[p] && (!ok || now.Sub(told) >= offerAgain) {
			to, o.told[p] = append(to, p), now
		}
	}
	if len(to) > 0 {
		s.env.Net.Send(m, to...)
	}
	return fresh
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
	f.relays = nil
	for _, name := range m.Relays {
		if p := core.Peer(name); p != s.env.Self && f.sourceOf(p) != nil {
			f.relays = append(f.relays, p)
		}
	}
}

// Confirm calls [Config.Keep] again for the batches that it has not kept yet.
func (s *Spread) Confirm() {
	for _, b := range s.batches {
		if b.whole() && !b.kept {
			s.confirm(b)
		}
	}
}

// confirm tells the leader, if there is one, that a whole batch is safe here.
func (s *Spread) confirm(b *batch) {
	if b.leader == "" {
		return
	}
	if !b.kept && s.config.Keep != nil && s.config.Keep(b.digest, b.data) != nil {
		return // the next offer, or Confirm, tries again
	}
	b.kept = true
	s.env.Net.Send(&wire.Have{Digest: b.digest}, b.leader)
}

// supplies reports whether p is to be asked for an offered batch: it is a relay
// that works, or it is the leader and none does.
func (b *batch) supplies(p core.Peer) bool {
	working := false
	for _, relay := range b.fetch.relays {
		if !b.fetch.find(relay).failed {
			if working = true; relay == p {
				return true
			}
		}
	}
	return !working && p == b.leader
}

// coming reports whether b's missing chunks are on their way from the leader, so
// that a peer may wait here for them. If any fetch would do, two nodes could wait
// for each other.
func (b *batch) coming() bool { return b.fetch != nil && b.leader != "" && len(b.fetch.relays) == 0 }
