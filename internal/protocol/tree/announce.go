package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// An announcement is a certificate on its way to those whom the relays do not reach.
type announcement struct {
	certificate []byte
	to          []core.Peer // who have yet to be sent it
}

// Announce sends the newest certificate down the tree, and gives up the rounds that it
// makes needless. Nothing waits for it, and a witness that misses it fetches it. So one
// relay a group will do, and they take turns.
func (r *Root) Announce(number uint64, certificate []byte) {
	r.rounds = slices.DeleteFunc(r.rounds, func(o *round) bool { return o.id.Number <= number && !o.done() })
	var relays []core.Peer
	for _, g := range r.groups {
		if len(g.posts) > 0 {
			p := g.announcer(number).Peer
			relays = append(relays, p, p) // twice, since this one packet stands for the whole group
		}
	}
	r.pacer.Send(&wire.Published{Certificate: certificate, Relay: true}, relays...)

	// Those who still wait for the last certificate get this one in its place, and first.
	a, now := &r.announcement, r.env.Clock.Now()
	waiting := map[core.Peer]bool{}
	for _, p := range a.to {
		waiting[p] = true
	}
	a.certificate = certificate
	for _, g := range r.groups {
		// Starved relays report nobody in time, and still pass a certificate on.
		carried := r.pacer.Starved() && len(g.posts) > 0 && g.announcer(number).Expected(now)
		for _, w := range g.members {
			reached := w.reported || carried && !w.bypassed
			if !reached && w.Reachable(now) && !waiting[w.Peer] {
				a.to = append(a.to, w.Peer)
			}
		}
	}
}

// announcer returns the relay whose turn it is. The group must have one.
func (g *group) announcer(number uint64) *witness { return g.posts[number%uint64(len(g.posts))].relay }

// announce sends as much of the announcement as the link has room for, and returns when to go on.
func (r *Root) announce() time.Time {
	for a := &r.announcement; len(a.to) > 0; {
		if !r.pacer.Ready(pacer.Change) {
			return r.pacer.ReadyAt(pacer.Change)
		}
		n := min(len(a.to), r.groupSize())
		r.pacer.Send(&wire.Published{Certificate: a.certificate}, a.to[:n]...)
		a.to = a.to[n:]
	}
	return core.Never
}

// Nearest returns up to k of the nearest witnesses that are in among, or if that is
// nil, that are likely to answer. The distrusted and the benched come last.
func (r *Root) Nearest(k int, among cosign.Set) []core.Peer {
	now := r.env.Clock.Now()
	return peersOf(r.best(k, now, func(w *witness) bool { return among == nil && w.Expected(now) || among.Has(w.Index) }))
}

// Quickest returns the indices of about the k nearest that are likely to answer, nearest first, and
// the round trip to the last of them. If there are not so many, that is [sweepFrom].
func (r *Root) Quickest(k int) (indices []int, trip time.Duration) {
	now := r.env.Clock.Now()
	for _, g := range r.groups {
		for _, w := range g.members {
			if w.Expected(now) && !w.distrust.holds(now) {
				indices = append(indices, w.Index)
				if len(indices) >= k {
					return indices, w.plannedTrip
				}
			}
		}
	}
	return indices, sweepFrom
}

// Within returns the indices of those that may answer within a round trip, nearest first, until k of them are likely to.
// The rest have lied, sit out or have missed rounds.
func (r *Root) Within(trip time.Duration, k int) (indices []int) {
	now := r.env.Clock.Now()
	for _, g := range r.groups {
		for _, w := range g.members {
			if k == 0 {
				return indices
			}
			if w.plannedTrip > trip || !w.MayRun(now) {
				continue
			}
			indices = append(indices, w.Index)
			if w.Expected(now) && !w.distrust.holds(now) {
				k--
			}
		}
	}
	return indices
}

func peersOf(witnesses []*witness) []core.Peer {
	peers := make([]core.Peer, len(witnesses))
	for i, w := range witnesses {
		peers[i] = w.Peer
	}
	return peers
}
