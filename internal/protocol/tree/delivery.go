package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// On a good day a draft goes down the tree too, by one relay a group. That saves the leader thousands of
// packets, and so lets a draft carry a few KB of changes. The relays get one try: if they fall
// behind, the leader asks everyone itself, and leaves them out for a while.
const (
	// fewestForDelivery is the largest roster that the leader always asks itself.
	fewestForDelivery = 100
	// One more witness must be likely to answer for every spareMember that are needed. A loss of 1% on each hop costs about 3% of the answers.
	spareMember = 14
	// directFor is how long the relays carry no draft after their first failure.
	directFor = 8 * time.Second
	// deliveryForgiven is long enough that lying relays can slow only one tick in a hundred.
	deliveryForgiven = 100 * time.Second
)

// A Delivery is one draft on its way through the relays.
type Delivery struct {
	// Direct lists the witnesses that the leader must ask itself: it could not check their tags, or the relays have lately failed them.
	// One that misses a draft's changes must fetch them in the round, and is then too late to sign.
	Direct []int

	root      *Root
	witnesses []*witness // the root's, when it began
	lodge     wire.Lodge
	began     time.Time
	routes    []route
}

// A route is one group's share of a delivery.
type route struct {
	relay    core.Peer
	members  []int         // ascending
	expected int           // how many of them are likely to answer
	due      time.Duration // after the delivery began
}

// Delivers reports whether the roster is large enough for deliveries.
func (r *Root) Delivers(roster *cosign.Roster) bool {
	return roster.ID() == r.roster.ID() && len(r.witnesses) > fewestForDelivery
}

func (r *Root) enoughForDelivery() int { return r.roster.Threshold + r.roster.Threshold/spareMember }

// MayDeliver reports whether the relays are likely to bring a threshold of answers for a draft.
func (r *Root) MayDeliver() bool {
	now := r.env.Clock.Now()
	if r.direct.holds(now) || r.lossy {
		return false
	}
	likely := 0
	for _, g := range r.groups {
		if g.deliverer(0, now) == nil {
			continue
		}
		for _, w := range g.members {
			if w.isWellRelayed() && w.hasKey() && w.Expected(now) && !w.distrust.holds(now) {
				likely++
			}
		}
	}
	return likely >= r.enoughForDelivery()
}

// isWellRelayed is false for [trustAfter] - 1 rounds after the relays have failed a witness. A new plan does not make it so.
func (w *witness) isWellRelayed() bool { return w.reported && w.probation <= 1 }

// deliverer returns the post whose turn it is, of those that have worked in the last round, or nil.
func (g *group) deliverer(turn uint64, now time.Time) *post {
	for i := range uint64(len(g.posts)) {
		if p := g.posts[(turn+i)%uint64(len(g.posts))]; p.proven && !p.ended && p.relay.Expected(now) {
			return p
		}
	}
	return nil
}

// Deliver sends the draft of a number to the relays.
func (r *Root) Deliver(m wire.Lodge, number uint64) *Delivery {
	now := r.env.Clock.Now()
	m.Relayed = true
	r.counters.Deliveries++
	d := &Delivery{root: r, witnesses: r.witnesses, lodge: m, began: now}
	for _, g := range slices.Backward(r.groups) {
		p, expected := g.deliverer(number, now), 0
		for _, w := range g.members {
			if !w.Expected(now) {
				continue
			}
			expected++
			mayMissChanges := len(m.Changes) > 0 && (p == nil || !w.isWellRelayed())
			if mayMissChanges || !w.hasKey() {
				d.Direct = append(d.Direct, w.Index)
			}
		}
		if p == nil {
			continue
		}
		route := route{relay: p.relay.Peer, members: g.indices, expected: expected, due: Timeout(g.trip, p.trip)}
		d.routes = append(d.routes, route)
		request := &wire.RelayDraft{Lodge: m, Group: g.indices}
		r.pacer.Send(request, route.relay)
		if len(m.Changes) < 2*wire.OnePacket { // a longer message has parity
			r.pacer.Send(request, route.relay)
		}
	}
	return d
}

// Hear adds to keepers those of a relay's group whose tags are right. A wrong tag may be the
// relay's doing or that of a witness which has restarted, so the next delivery sends the key again.
func (d *Delivery) Hear(from core.Peer, m *wire.KeeperTags, keepers cosign.Set) (added int) {
	i := slices.IndexFunc(d.routes, func(route route) bool { return route.relay == from })
	if i < 0 || m.Nonce != d.lodge.Nonce {
		return 0
	}
	for _, t := range m.Tags {
		if _, belongs := slices.BinarySearch(d.routes[i].members, t.Member); !belongs || keepers.Has(t.Member) {
			continue
		}
		w := d.witnesses[t.Member]
		if d.root.keyOf(w).Tag(&d.lodge).Equal(t.Tag) {
			keepers.Add(t.Member)
			added++
		} else {
			w.noteKey(false)
		}
	}
	return added
}

// IsBehind reports whether the leader should stop waiting for more keepers: the groups that are due should
// have been enough, or a quarter of their members are missing. The near groups show the latter within about 100 ms.
func (d *Delivery) IsBehind(keepers cosign.Set) bool {
	r := d.root
	age := r.env.Clock.Now().Sub(d.began)
	due := 0
	answered := 0
	for _, route := range d.routes {
		if age < route.due {
			continue
		}
		due += route.expected
		for _, i := range route.members {
			if keepers.Has(i) {
				answered++
			}
		}
	}
	return age >= sweepFrom || due >= r.enoughForDelivery() || due-answered > max(due/4, 2*r.groupSize())
}

// GiveUp keeps drafts from the relays, for twice as long as the last time unless that is long ago.
func (d *Delivery) GiveUp() {
	now, direct := d.root.env.Clock.Now(), &d.root.direct
	if now.Sub(direct.until) > deliveryForgiven {
		*direct = penalty{}
	}
	direct.impose(now, directFor)
	d.root.counters.DeliveriesFailed++
}
