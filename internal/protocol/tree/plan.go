package tree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

const (
	// A new plan costs thousands of new keys and a round or two of asking
	// directly, so it is made only when this share of the witnesses has arrived
	// or moved since the last. Fewer are fitted into the groups that there are.
	replanPercent = 25
	movedBy       = 15 * time.Millisecond

	// Busy machines seem to move, and a new plan makes them busier. So each plan
	// is kept at least twice as long as the one before.
	firstPlanGap = 2 * time.Second
	lastPlanGap  = 5 * time.Minute

	surveyRests = time.Second
)

// tend keeps the plan in step with the world.
func (r *Root) tend(now time.Time) {
	if r.shape.relays() == 0 {
		return
	}
	// A survey looks at every witness, so it rests while it finds nothing to change.
	before := r.version
	if len(r.groups) == 0 || now.Sub(r.settledAt) >= surveyRests {
		r.survey(now)
		r.settledAt = now
	}
	r.staff(now)
	if r.version != before {
		r.settledAt = time.Time{}
	}
}

// planAtOnce is for a proposal that is too large to send to everyone, when a new leader or
// a new roster has no plan yet. The relays are trusted in advance, as stand-ins are.
func (r *Root) planAtOnce() {
	r.tend(r.env.Clock.Now())
	for _, g := range r.groups {
		for _, y := range g.relays {
			y.proven = true
		}
	}
}

// survey puts witnesses into the groups in which they belong, and the nearest among the relays.
func (r *Root) survey(now time.Time) {
	all := those(r.witnesses, func(w *witness) bool { return w.roundTrip > 0 })
	strays := those(all, func(w *witness) bool { return w.planned == 0 || (w.trip()-w.planned).Abs() > movedBy })
	switch {
	case len(r.groups) == 0 && len(all) < r.roster.Threshold:
		return
	case len(r.groups) > 0 && r.troubled(now):
		// Round trips that are measured now say little.
		for _, w := range those(strays, func(w *witness) bool { return w.group == nil }) {
			r.fit(w)
		}
	case len(strays)*100 > len(all)*replanPercent && (len(r.groups) == 0 || !now.Before(r.planAt)):
		r.plan(all)
		r.planAt, r.planGap = now.Add(r.planGap), min(2*r.planGap, lastPlanGap)
	default:
		for _, w := range strays {
			r.fit(w)
		}
		r.exchangeOne(now)
	}
}

// smallestGroup is the fewest witnesses for which two relays save any work.
const smallestGroup = 6

// groupSize makes the leader's work and a relay's grow alike, as √n.
func (r *Root) groupSize() int {
	return max(smallestGroup, int(math.Sqrt(float64(len(r.witnesses)))))
}

func (r *Root) largestGroup() int { return min(2*r.groupSize(), wire.MaxGroup) }

func (r *Root) plan(witnesses []*witness) {
	r.disband()
	r.counters.Plans++
	// Those who are not here yet will fill the groups up.
	size := max(1, r.groupSize()*len(witnesses)/len(r.witnesses))
	for members := range slices.Chunk(byTrip(witnesses), size) {
		g := &group{members: members, centre: members[len(members)/2].trip()}
		for _, w := range members {
			w.group, w.planned = g, w.trip()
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
			w.group, w.planned = nil, 0
		}
	}
	r.groups, r.preview = nil, nil
}

func (r *Root) changed(g *group) {
	r.version++
	g.version = r.version
}

// fit puts one witness into the nearest group that has room. It goes on counting
// towards a new plan.
func (r *Root) fit(w *witness) {
	cost := func(g *group) time.Duration {
		switch d := (w.trip() - g.centre).Abs(); {
		case g == w.group:
			return d - movedBy // or a witness on a border would go to and fro
		case len(g.members) >= r.largestGroup():
			return math.MaxInt64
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
	loose := byTrip(those(r.witnesses, func(w *witness) bool { return w.group == nil }))
	return slices.AppendSeq(crowds, slices.Chunk(loose, r.groupSize()))
}
