package seats

import (
	"hash/maphash"
	"slices"
)

// A verdict is what a search has found.
type verdict struct {
	states int
	seen   sight
	broken breach // 0 if every promise that was checked has held
	story  []move // a shortest one that breaks them
}

// search tries every state of a world, breadth first, until one breaks any of those promises. It tells states
// apart by a hash of 64 bits, so two of ten million share one in about 3 of a million searches. Each has a new seed.
func (w *world) search(promises breach) verdict {
	type step struct {
		from int32
		move move
	}
	var (
		r     = &run{world: w, state: w.start()}
		seed  = maphash.MakeSeed()
		known = map[uint64]struct{}{maphash.Comparable(seed, r.state): {}}
		steps = []step{{}}
		v     verdict
		last  int32 // the state that is broken
	)
	from := int32(0)
	for level := []state{r.state}; len(level) > 0 && v.broken == 0; {
		var next []state
		for _, s := range level {
			r.state = s
			r.successors(func(m move) {
				hash := maphash.Comparable(seed, r.state)
				if _, met := known[hash]; met || v.broken != 0 {
					return
				}
				known[hash] = struct{}{}
				next, steps = append(next, r.state), append(steps, step{from, m})
				v.broken, last = r.judge(promises), int32(len(steps)-1)
			})
			from++
		}
		level = next
	}
	for ; v.broken != 0 && last != 0; last = steps[last].from {
		v.story = append(v.story, steps[last].move)
	}
	slices.Reverse(v.story)
	v.states, v.seen = len(known), r.seen
	return v
}

// judge returns which of those promises the state breaks.
func (r *run) judge(promises breach) breach {
	broken, seen := r.broken, r.seen
	if promises&(deadEnd|staysOut) != 0 {
		broken |= r.stuck()
	}
	r.seen = seen // what only a rescue reaches does not count
	return broken & promises
}
