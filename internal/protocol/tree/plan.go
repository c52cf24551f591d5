package tree

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
)

const (
	// relaysPerGroup is the fewest with which a lost packet or one death costs a round nothing.
	relaysPerGroup = 2

	tendEvery = time.Second

	// A new plan costs a round of asking everyone. It is made when the share of
	// the witnesses that have moved, times the age of the plan, reaches replanAfter:
	// after 2 s if all have, after 8 s if a quarter have, and after 200 s if one in a hundred has.
	replanAfter = 2 * time.Second

	// smallestGroup is the fewest witnesses for which two relays save any work.
	smallestGroup = 6
)

// A group is witnesses that are about equally far from the leader.
type group struct {
	members []*witness    // replaced by a new plan, and never changed in place
	indices []int         // theirs, ascending
	trip    time.Duration // to the furthest, when the plan was made
	posts   []*post       // one for each of its relays
}

// A post is a witness's time as a relay of one group.
type post struct {
	relay *witness
	trip  time.Duration // the relay's least since it was chosen, so it cannot buy time afterwards

	proven       bool      // it did not fail in the last round that was judged
	failingSince time.Time // the first of the rounds in a row in which it has failed, or zero
	ended        bool      // it has failed for too long, or lied, and is about to be replaced
}

// detour is the round trip to the further of the group's relays.
func (g *group) detour() (detour time.Duration) {
	for _, p := range g.posts {
		detour = max(detour, p.trip)
	}
	return detour
}

// Timeout is how long the leader waits for a group, given the round trips to it and to
// its relay. At worst, the relay lies the opposite way.
func Timeout(group, relay time.Duration) time.Duration { return min(group+2*relay+overhead, sweepFrom) }

// groupSize makes the leader's work and a relay's grow alike, as √n.
func (r *Root) groupSize() int {
	return min(max(smallestGroup, int(math.Ceil(math.Sqrt(float64(len(r.witnesses)))))), wire.MaxGroup)
}

// tend keeps the groups and their relays in step with the world.
func (r *Root) tend(now time.Time) {
	r.tendAt = now.Add(tendEvery)
	if r.pacer.Starved() {
		return // each new relay would have to meet its group
	}
	moved := 0
	for _, w := range r.witnesses {
		if (w.Trip() - w.plannedTrip).Abs() > directory.MovedBy {
			moved++
		}
	}
	if moved > 0 && now.Sub(r.planned) >= replanAfter*time.Duration(len(r.witnesses))/time.Duration(moved) {
		r.plan(now)
	}
	r.staff(now)
}

// plan sorts the witnesses into groups. The relays keep their posts.
func (r *Root) plan(now time.Time) {
	r.planned = now
	r.counters.Plans++
	sorted := slices.SortedStableFunc(slices.Values(r.witnesses), nearerFirst)
	for i, members := range slices.Collect(slices.Chunk(sorted, r.groupSize())) {
		if i == len(r.groups) {
			r.groups = append(r.groups, new(group))
		}
		g := r.groups[i]
		g.members = members
		g.indices = indicesOf(members)
		g.trip = min(members[len(members)-1].Trip(), sweepFrom)
		slices.Sort(g.indices)
		for _, w := range members {
			w.plannedTrip, w.probation = w.Trip(), max(w.probation, 1) // its new relays have yet to look it up
		}
	}
}

func nearerFirst(a, b *witness) int { return cmp.Compare(a.Trip(), b.Trip()) }

// rank orders witnesses as relays: the nearest first, but after all those the benched,
// and then the distrusted. No round trip counts for more than [sweepFrom].
func (w *witness) rank(now time.Time) time.Duration {
	rank := min(w.Trip(), sweepFrom)
	if w.benched.holds(now) || w.Missed > 0 {
		rank += sweepFrom
	}
	if w.distrust.holds(now) {
		rank += 2 * sweepFrom
	}
	return rank
}

// candidates lists the best of those who could become relays, best first: enough for every post.
func (r *Root) candidates(now time.Time) []*witness {
	return r.best(len(r.groups)*relaysPerGroup, now, func(w *witness) bool { return w.post == nil && w.Expected(now) })
}

// best returns the k witnesses of least rank among those that pass a test.
func (r *Root) best(k int, now time.Time, test func(*witness) bool) (best []*witness) {
	for _, w := range r.witnesses {
		if k == 0 || !test(w) {
			continue
		}
		rank := w.rank(now)
		if len(best) == k && rank >= best[k-1].rank(now) {
			continue
		}
		at, _ := slices.BinarySearchFunc(best, rank+1, func(v *witness, rank time.Duration) int { return cmp.Compare(v.rank(now), rank) })
		best = slices.Insert(best[:min(len(best), k-1)], at, w)
	}
	return best
}

// staff fills the posts. The nearest relays go to the groups that decide when a round ends: the
// furthest that it needs while a tenth of the witnesses are away. The groups beyond those come last.
// A relay that works gives way to one that is clearly nearer, but only while the group's
// others are proven, so the tree drifts back to its best without a gap.
func (r *Root) staff(now time.Time) {
	candidates := r.candidates(now)
	order := slices.Clone(r.groups)
	slices.Reverse(order[:min(r.roster.Threshold*10/9/r.groupSize()+1, len(order))])
	for _, g := range order {
		spare := len(g.posts) > 1 && !slices.ContainsFunc(g.posts, func(p *post) bool { return !p.proven || p.ended })
		g.posts = slices.DeleteFunc(g.posts, func(p *post) bool {
			p.trip = min(p.trip, p.relay.Trip())
			switch {
			case p.ended:
				p.relay.benched.impose(now, benchFor)
				r.counters.RelaysRelieved++
			case spare && len(candidates) > 0 && candidates[0].rank(now)+directory.MovedBy < p.relay.Trip():
				spare = false
			default:
				return false
			}
			p.relay.post = nil
			return true
		})
		for len(g.posts) < relaysPerGroup && len(candidates) > 0 {
			w := candidates[0]
			w.post, candidates = &post{relay: w, trip: min(w.Trip(), sweepFrom)}, candidates[1:]
			g.posts = append(g.posts, w.post)
		}
	}
}

func indicesOf(witnesses []*witness) []int {
	indices := make([]int, len(witnesses))
	for i, w := range witnesses {
		indices[i] = w.Index
	}
	return indices
}
