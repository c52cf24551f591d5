package tree

import (
	"cmp"
	"slices"
)

// cluster sorts placed witnesses into about count sets of neighbours, of at most
// limit each. It keeps splitting the most scattered set in two, so a crowded
// region gets large groups and a remote one small groups of its own.
func cluster(witnesses []*witness, count, limit int) [][]*witness {
	type set struct {
		members []*witness
		scatter float32
	}
	newSet := func(members []*witness) set {
		centre, s := centreOf(members), set{members: members}
		for _, w := range members {
			s.scatter += distance(w.position, centre)
		}
		return s
	}
	var done [][]*witness
	open := []set{newSet(slices.Clone(witnesses))}
	for len(open) > 0 {
		// Those that must be split come last, and before them the most scattered.
		slices.SortStableFunc(open, func(a, b set) int {
			return cmp.Or(cmp.Compare(max(len(a.members), limit), max(len(b.members), limit)), cmp.Compare(a.scatter, b.scatter))
		})
		worst := open[len(open)-1].members
		enough := len(open)+len(done) >= count
		open = open[:len(open)-1]
		if len(worst) <= limit && (enough || len(worst) < 2*smallestGroup) {
			done = append(done, worst)
			continue
		}
		at := bisect(worst, min(smallestGroup, len(worst)/2))
		open = append(open, newSet(worst[:at:at]), newSet(worst[at:]))
	}
	return done
}

// smallestGroup is the fewest witnesses for which two relays save any work.
const smallestGroup = 6

// bisect orders witnesses along their longest axis, and returns where to cut
// them so that each side has at least least. This is 2-means.
func bisect(witnesses []*witness, least int) int {
	furthest := func(from position) position {
		return slices.MaxFunc(witnesses, func(a, b *witness) int {
			return cmp.Compare(distance(a.position, from), distance(b.position, from))
		}).position
	}
	left := furthest(centreOf(witnesses))
	right := furthest(left)
	at := 0
	for range 5 {
		at = 0
		for _, w := range witnesses {
			if w.key = distance(w.position, left) - distance(w.position, right); w.key < 0 {
				at++
			}
		}
		slices.SortStableFunc(witnesses, func(a, b *witness) int { return cmp.Compare(a.key, b.key) })
		at = min(max(at, least), len(witnesses)-least)
		left, right = centreOf(witnesses[:at]), centreOf(witnesses[at:])
	}
	return at
}
