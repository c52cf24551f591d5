package tree

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

// The relays keep their members' answers when the leader dies. A successor that knows the tree asks those
// same relays, and so has the answers in one short round trip. If it is near the last leader, it keeps the tree too.

// Describe returns the tree, for a standby.
func (r *Root) Describe() (t wire.Tree) {
	for _, g := range r.groups {
		described := wire.Group{Members: g.indices, Trip: g.trip}
		for _, p := range g.posts {
			described.Relays = append(described.Relays, p.relay.Index)
		}
		t.Groups = append(t.Groups, described)
	}
	t.States = make([]wire.WitnessState, len(r.witnesses))
	for i, w := range r.witnesses {
		t.States[i] = wire.WitnessState{
			HasKey: w.hasKey(), Reported: w.reported, Trusted: w.probation == 0, Doubted: w.probation > 1,
			Proven: w.post != nil && w.post.proven && !w.post.ended, Absent: w.Missed > 1,
		}
	}
	return t
}

// Inherit is for a root that has just begun to lead, with the last leader's secret. It keeps its own
// plan if over a quarter of the witnesses are much nearer or further than they were from that leader.
func (r *Root) Inherit(t *wire.Tree) {
	groups, ok := r.groupsOf(t)
	if !ok {
		return
	}
	for i, w := range r.witnesses {
		w.noteKey(t.States[i].HasKey)
		if t.States[i].Absent {
			w.Missed = max(w.Missed, 2)
		}
	}
	trips, moved := r.plannedTrips(t)
	if 4*moved > len(r.witnesses) {
		return
	}
	r.counters.Inherited++
	r.groups = groups
	for i, w := range r.witnesses {
		w.inherit(t.States[i], trips[i])
	}
	for _, g := range groups {
		for _, p := range g.posts {
			p.relay.post = p
			p.proven = t.States[p.relay.Index].Proven
		}
	}
}

func (w *witness) inherit(s wire.WitnessState, plannedTrip time.Duration) {
	w.post = nil
	w.plannedTrip = plannedTrip
	w.reported = s.Reported
	switch {
	case s.Trusted:
		w.probation = 0
	case s.Doubted:
		w.probation = trustAfter
	default:
		w.probation = 1
	}
}

// plannedTrips guesses each witness's round trip from the last leader: the one within its group's range that is
// closest to this leader's own. It counts those that differ by more than two replicas of one region do.
func (r *Root) plannedTrips(t *wire.Tree) (trips []time.Duration, moved int) {
	trips = make([]time.Duration, len(r.witnesses))
	var nearest time.Duration
	for _, g := range t.Groups {
		for _, i := range g.Members {
			own := min(r.witnesses[i].Trip(), sweepFrom)
			trips[i] = min(max(own, nearest), g.Trip)
			if (own - trips[i]).Abs() > 2*directory.MovedBy {
				moved++
			}
		}
		nearest = g.Trip
	}
	return trips, moved
}

// Resume is [Root.Collect] for a round that the last leader has begun in that tree.
//
// Nobody is left to the relays: once they have had the time to answer from memory, the
// leader asks all who are missing. It cannot tell who was on time, so the round is not judged.
func (r *Root) Resume(p *wire.Proposal, t *wire.Tree) {
	groups, ok := r.groupsOf(t)
	if !ok {
		r.Collect(p)
		return
	}
	o := r.begin(p, groups)
	if o == nil {
		return
	}
	r.counters.Resumed++
	o.relayed = cosign.NewSet(len(o.witnesses))
	o.judged = true
	if len(o.witnesses) <= fewestForDelivery {
		return // to ask so few costs nothing
	}
	for _, t := range o.tallies {
		t.askAt = o.began.Add(overhead)
	}
}

// ResumeDelivery asks the relays of that tree for the tags of a draft that the last leader has sent them. It may return nil.
func (r *Root) ResumeDelivery(m wire.Lodge, t *wire.Tree) *Delivery {
	groups, ok := r.groupsOf(t)
	if !ok {
		return nil
	}
	d := &Delivery{root: r, witnesses: r.witnesses, lodge: m}
	ask := &wire.AskTags{Nonce: m.Nonce}
	for _, g := range groups {
		for _, p := range g.posts {
			d.routes = append(d.routes, route{relay: p.relay.Peer, members: g.indices})
			r.pacer.Send(ask, p.relay.Peer, p.relay.Peer) // twice, since this one packet stands for the whole group
		}
	}
	return d
}

// groupsOf reports whether another replica's tree has each witness once, and no relay twice.
func (r *Root) groupsOf(t *wire.Tree) (groups []*group, ok bool) {
	n := len(r.witnesses)
	members, relays := cosign.NewSet(n), cosign.NewSet(n)
	for _, described := range t.Groups {
		own, membersAreNew := r.takeEach(described.Members, members)
		carriers, relaysAreNew := r.takeEach(described.Relays, relays)
		if !membersAreNew || !relaysAreNew || !slices.IsSorted(described.Members) {
			return nil, false
		}
		slices.SortStableFunc(own, nearerFirst)
		g := &group{members: own, indices: described.Members}
		for _, w := range own {
			g.trip = min(w.Trip(), sweepFrom)
		}
		for _, w := range carriers {
			g.posts = append(g.posts, &post{relay: w, trip: min(w.Trip(), sweepFrom)})
		}
		groups = append(groups, g)
	}
	return groups, members.Count() == n && len(t.States) == n && len(groups) == len(r.groups)
}

// takeEach returns the witnesses at some indices, and adds those to taken. It fails if one is there already.
func (r *Root) takeEach(indices []int, taken cosign.Set) (witnesses []*witness, ok bool) {
	for _, i := range indices {
		if i >= len(r.witnesses) || taken.Has(i) {
			return nil, false
		}
		taken.Add(i)
		witnesses = append(witnesses, r.witnesses[i])
	}
	return witnesses, true
}
