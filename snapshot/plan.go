package snapshot

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
)

// A step is some edits of one name that follow one another in a change, with the
// place of that name in the trie.
type step struct {
	key   key
	edits []byte // checked, and still encoded
}

func (s *step) name() []byte { return nextName(s.edits[1:]) }

// plan checks changes, and sorts their edits by path, so that one descent serves
// them all and each node is hashed once. Edits of different names commute, and
// those of one name keep their order.
func plan(lists ...[]byte) ([]step, error) {
	size := 0
	for _, changes := range lists {
		size += len(changes)
	}
	if size == 0 {
		return nil, nil
	}
	steps := make([]step, 0, 1+min(size, 4<<20)/128) // enough, for a zone like the root
	for _, changes := range lists {
		var name []byte // of the last step, while that may grow
		err := scanChanges(changes, func([16]byte) { name = nil }, func(e rawEdit, encoded []byte) {
			if bytes.Equal(e.name, name) {
				last := &steps[len(steps)-1]
				last.edits = last.edits[:len(last.edits)+len(encoded)]
			} else {
				name, steps = e.name, append(steps, step{keyOf(e.name), encoded})
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return sortSteps(steps), nil
}

// sortSteps deals steps out by their first bits, which leaves one or two to each
// place unless the names were chosen to collide.
func sortSteps(steps []step) []step {
	width := bits.Len(uint(len(steps)))
	place := func(s *step) uint64 { return s.key.start() >> (64 - width) }
	next := make([]int32, 1<<width+1) // where each place's next step goes
	for i := range steps {
		next[place(&steps[i])+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted := make([]step, len(steps))
	for i := range steps {
		at := &next[place(&steps[i])]
		sorted[*at] = steps[i]
		*at++
	}
	var from int32
	for _, to := range next {
		if to-from > 1 {
			slices.SortStableFunc(sorted[from:to], func(a, b step) int { return a.key.compare(&b.key) })
		}
		from = to
	}
	return sorted
}

func splitSteps(steps []step, depth int) [2][]step {
	i := sort.Search(len(steps), func(i int) bool { return steps[i].key.bit(depth) == 1 })
	return [2][]step{steps[:i], steps[i:]}
}
