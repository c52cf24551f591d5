package tree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/wire"
)

const (
	// A new plan costs thousands of handshakes and a round or two of asking
	// directly, so it is made only when this share of the witnesses has arrived
	// or moved since the last. Fewer are fitted into the groups that there are.
	replanPercent = 25
	replanAfter   = 2 * time.Second
	movedBy       = 15 // milliseconds, as a distance

	cellSize = 12
)

// tend keeps the plan in step with the world.
func (r *Root) tend(now time.Time) {
	if r.shape.relays() == 0 || now.Before(r.planAt) {
		return
	}
	all := those(r.witnesses, func(w *witness) bool { return placed(w.position) })
	strays := those(all, func(w *witness) bool { return w.planned == nil || distance(w.position, w.planned) > movedBy })
	switch {
	case len(r.groups) == 0 && len(all) < r.roster.Threshold:
		return
	case len(strays)*100 > len(all)*replanPercent:
		r.plan(all)
		r.planAt = now.Add(replanAfter)
	default:
		for _, w := range strays {
			r.fit(w)
		}
	}
	r.staff(now)
}

// groupSize makes the leader's work and a relay's grow alike, as √n.
func (r *Root) groupSize() int {
	return max(smallestGroup, int(math.Sqrt(float64(len(r.witnesses)))))
}

func (r *Root) largestGroup() int { return min(2*r.groupSize(), wire.MaxGroup) }

func (r *Root) plan(witnesses []*witness) {
	r.disband()
	r.counters.Plans++
	slices.SortStableFunc(witnesses, func(a, b *witness) int { return cmp.Compare(a.trip(), b.trip()) })
	sets := slices.Collect(slices.Chunk(witnesses, max(1, r.groupSize()*len(witnesses)/len(r.witnesses))))
	if r.shape.regional {
		sets = cluster(witnesses, len(witnesses)/r.groupSize(), r.largestGroup()*3/4)
	}
	for _, members := range sets {
		g := &group{members: members, centre: centreOf(members)}
		for _, w := range members {
			w.group, w.planned = g, slices.Clone(w.position)
		}
		r.changed(g)
		r.groups = append(r.groups, g)
	}
}

func (r *Root) disband() {
	for _, g := range r.groups {
		for len(g.relays) > 0 {
			r.relieve(g.relays[0])
		}
		for _, w := range g.members {
			w.group, w.planned = nil, nil
		}
	}
	r.groups = nil
}

func (r *Root) changed(g *group) {
	r.version++
	g.version = r.version
}

// fit puts one witness into the nearest group that has room. If it does not
// belong there either, it goes on counting towards a new plan.
func (r *Root) fit(w *witness) {
	cost := func(g *group) float32 {
		switch d := distance(w.position, g.centre); {
		case g == w.group:
			return d - movedBy // or a witness on a border would go to and fro
		case len(g.members) >= r.largestGroup():
			return float32(math.Inf(1))
		default:
			return d
		}
	}
	best := slices.MinFunc(r.groups, func(a, b *group) int { return cmp.Compare(cost(a), cost(b)) })
	if best == w.group || len(best.members) >= r.largestGroup() {
		return
	}
	if old := w.group; old != nil {
		old.members = those(old.members, func(m *witness) bool { return m != w })
		r.changed(old)
	}
	best.members = append(slices.Clip(best.members), w)
	w.group = best
	r.changed(best)
}

// crowds divides all the witnesses into those who are asked together: the
// groups, and then the unplaced, by their distance from the leader.
func (r *Root) crowds() [][]*witness {
	var crowds [][]*witness
	for _, g := range r.groups {
		if len(g.members) > 0 {
			crowds = append(crowds, g.members)
		}
	}
	loose := those(r.witnesses, func(w *witness) bool { return w.group == nil })
	slices.SortStableFunc(loose, func(a, b *witness) int { return cmp.Compare(a.trip(), b.trip()) })
	return slices.AppendSeq(crowds, slices.Chunk(loose, r.groupSize()))
}

// Cells divides the live witnesses into small sets of neighbours, for spreading a
// batch. The nearest come first.
func (r *Root) Cells() []wire.Cell {
	now := r.env.Clock.Now()
	var cells []wire.Cell
	crowds := r.crowds()
	slices.SortStableFunc(crowds, func(a, b []*witness) int { return cmp.Compare(a[0].trip(), b[0].trip()) })
	for _, crowd := range crowds {
		live := those(crowd, func(w *witness) bool { return w.reachable(now) && w.misses < missesUntilGone })
		count := (len(live) + cellSize - 1) / cellSize
		for i := range count {
			members := live[i*len(live)/count : (i+1)*len(live)/count]
			busy := func(w *witness) bool { return w.relay != nil || !w.able || w.shunned(now) }
			owners, others := those(members, func(w *witness) bool { return !busy(w) }), those(members, busy)
			if len(owners) < len(others) {
				owners, others = members, nil
			}
			cells = append(cells, wire.Cell{Members: contactsOf(slices.Concat(owners, others)), Owners: len(owners)})
		}
	}
	return cells
}
