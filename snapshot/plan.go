package snapshot

import (
	"bytes"
	"cmp"
	"math/bits"
	"slices"
	"sort"
)

// A step is some edits of one name that follow one another in a change. A batch has
// thousands, so it is small and has no pointer for the garbage collector to follow.
type step struct {
	at    int    // where they are in the script
	size  uint32 // up to maxStep and one more edit
	start uint32 // of the name's key
}

const maxStep = 1 << 20

// A script is the checked changes that some steps refer to.
type script []byte

func (c script) edits(s step) []byte { return c[s.at:][:s.size] }

func (c script) keyed(s step) keyed { return keyed{s.start, c[s.at+1:]} }

// plan checks changes, and sorts their edits by path, so that one descent serves
// them all and each node is hashed once. Edits of different names commute, and
// those of one name keep their order.
func plan(lists ...[]byte) (script, []step, error) {
	var all script
	if len(lists) == 1 {
		all = lists[0]
	} else {
		all = slices.Concat(lists...)
	}
	if len(all) == 0 {
		return nil, nil, nil
	}
	var steps []step
	listAt := 0
	for _, changes := range lists {
		stretches, room := stretchesOf(changes)
		var err error
		steps, err = gather(grown(steps, room), stretches, func(steps []step, s scanner) ([]step, error) { return s.appendSteps(steps, listAt) })
		if err != nil {
			return nil, nil, err
		}
		listAt += len(changes)
	}
	return all, all.sort(steps), nil
}

// grown is [slices.Grow], which Go could not interrupt for a whole zone.
func grown(steps []step, room int) []step {
	if steps == nil {
		return make([]step, 0, room)
	}
	return slices.Grow(steps, room)
}

// appendSteps appends those of a stretch, whose list begins at that place in the script.
func (s *scanner) appendSteps(steps []step, listAt int) ([]step, error) {
	var name []byte // of the last step, while that may grow
	err := s.scan(func([16]byte) { name = nil }, func(e rawEdit, from, to int) {
		if !bytes.Equal(e.name, name) || steps[len(steps)-1].size > maxStep {
			name, steps = e.name, append(steps, step{at: listAt + from, start: startOf(e.name)})
		}
		steps[len(steps)-1].size += uint32(to - from)
	})
	return steps, err
}

func (c script) compare(a, b step) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	return cmp.Or(c.keyed(a).compare(c.keyed(b)), a.at-b.at)
}

// sort works in place if most steps are in order already, as those of a version are: a [Diff], and then the SOA record.
func (c script) sort(steps []step) []step {
	n := min(1, len(steps))
	for n < len(steps) && c.compare(steps[n-1], steps[n]) < 0 {
		n++
	}
	if n <= len(steps)/2 {
		return c.deal(steps)
	}
	for rest := c.deal(steps[n:]); len(rest) > 0; {
		if to, last := &steps[n+len(rest)-1], rest[len(rest)-1]; n > 0 && c.compare(steps[n-1], last) > 0 {
			*to, n = steps[n-1], n-1
		} else {
			*to, rest = last, rest[:len(rest)-1]
		}
	}
	return steps
}

// deal returns a sorted copy. It deals steps out by their first bits, which leaves one or two to each place
// unless the names were chosen to collide.
func (c script) deal(steps []step) []step {
	width := min(bits.Len(uint(len(steps))), startBits)
	place := func(s step) int { return int(s.start >> (startBits - width)) }
	next := make([]int32, 1<<width+1) // where each place's next step goes
	for _, s := range steps {
		next[place(s)+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted := make([]step, len(steps))
	for _, s := range steps {
		at := &next[place(s)]
		sorted[*at] = s
		*at++
	}
	var from int32
	for _, to := range next {
		if to-from > 1 {
			slices.SortFunc(sorted[from:to], c.compare)
		}
		from = to
	}
	return sorted
}

// split divides sorted steps, whose keys agree above depth, by the next bit.
func (c script) split(steps []step, depth int) [2][]step {
	i := sort.Search(len(steps), func(i int) bool { return c.keyed(steps[i]).bit(depth) == 1 })
	return [2][]step{steps[:i], steps[i:]}
}
