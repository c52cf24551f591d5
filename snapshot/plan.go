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
	all, steps, _, err := planIn(func(int, scanner) bundling { return 0 }, lists...)
	return all, steps, err
}

// planIn is [plan] in the bundles that choose asks for, as [bundlingFor] does.
func planIn(choose func(steps int, first scanner) bundling, lists ...[]byte) (script, []step, bundling, error) {
	var all script
	if len(lists) == 1 {
		all = lists[0]
	} else {
		all = slices.Concat(lists...)
	}
	if len(all) == 0 {
		return nil, nil, 0, nil
	}
	var stretches []scanner
	listAt, room := 0, 0
	for _, changes := range lists {
		own, steps := stretchesOf(changes)
		for _, s := range own { // each list must end where it does
			s.data, s.at, s.end = all[:listAt+len(changes)], listAt+s.at, listAt+s.end
			stretches = append(stretches, s)
		}
		listAt, room = listAt+len(changes), room+steps
	}
	b := choose(room, stretches[0])
	if b > 0 {
		room = 1<<b + 2*len(stretches)
	}
	steps, err := gather(make([]step, 0, room), stretches, b.appendSteps)
	if err != nil {
		return nil, nil, 0, err
	}
	return all, all.sort(steps), b, nil
}

// appendSteps appends those of a stretch.
func (b bundling) appendSteps(steps []step, s scanner) ([]step, error) {
	t := stepper{steps: steps, bundling: b}
	err := s.scan(func([16]byte) { t.name = nil }, t.add)
	return t.steps, err
}

// A stepper makes steps of edits.
type stepper struct {
	bundling
	steps []step
	name  []byte // of the last edit, while the next may go on in its step
}

func (t *stepper) add(e rawEdit, from, to int) {
	mayGoOn := t.name != nil && t.steps[len(t.steps)-1].size <= maxStep
	if !mayGoOn || !bytes.Equal(e.name, t.name) {
		if start := startOf(e.name); !mayGoOn || !t.joins(t.steps[len(t.steps)-1], start) {
			t.steps = append(t.steps, step{at: from, start: start})
		}
	}
	t.name = e.name
	t.steps[len(t.steps)-1].size += uint32(to - from)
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
