package tree

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Most handovers change a few witnesses. A leader that began anew would ask everyone itself for two statements,
// just when it also has a claim to make and orders to write. So it keeps what it knows of those who stay, and their groups.

// mostNewcomers is the share of a roster, as one in so many, that may join the groups as they are.
const mostNewcomers = 16

// renumber makes the records of the directory's roster, and returns the new one of each witness that stays.
// A round of the last roster goes on with the old records.
func (r *Root) renumber() (stayers map[core.Peer]*witness, newcomers []*witness) {
	before := map[core.Peer]*witness{}
	for _, w := range r.witnesses {
		before[w.Peer] = w
	}
	stayers = map[core.Peer]*witness{}
	r.witnesses = nil
	for _, e := range r.directory.Entries() {
		w := new(witness)
		if old := before[e.Peer]; old != nil {
			*w = *old
			stayers[e.Peer] = w
		} else {
			w.probation = 1
			newcomers = append(newcomers, w)
		}
		w.Entry = e
		w.Index = e.Index
		w.post = nil
		r.witnesses = append(r.witnesses, w)
	}
	return stayers, newcomers
}

// regroup returns the groups of the last roster with the members of the present one, or nil if it takes a new plan.
func (r *Root) regroup(stayers map[core.Peer]*witness, newcomers []*witness) (groups []*group) {
	n, size := len(r.witnesses), r.groupSize()
	if n <= fewestForDelivery || len(newcomers) > n/mostNewcomers || len(r.groups) != (n+size-1)/size {
		return nil
	}
	for _, old := range r.groups {
		groups = append(groups, old.among(stayers))
	}
	for _, w := range newcomers {
		i := slices.IndexFunc(groups, func(g *group) bool { return g.trip >= w.Trip() })
		g := groups[(i+len(groups))%len(groups)]
		w.plannedTrip = w.Trip()
		g.members = append(g.members, w)
	}
	for _, g := range groups {
		if len(g.members) == 0 || len(g.members) > min(2*size, wire.MaxGroup) {
			return nil
		}
		g.indices = indicesOf(g.members)
		slices.Sort(g.indices)
	}
	return groups
}

// among returns a copy of g with those of its members and relays that stay.
func (g *group) among(stayers map[core.Peer]*witness) *group {
	next := &group{trip: g.trip}
	for _, old := range g.members {
		if w := stayers[old.Peer]; w != nil {
			next.members = append(next.members, w)
		}
	}
	for _, old := range g.posts {
		p := *old
		p.relay = stayers[old.relay.Peer]
		if p.relay != nil {
			p.relay.post = &p
			next.posts = append(next.posts, &p)
		}
	}
	return next
}
