package snapshot

import (
	"math/bits"
	"slices"
)

// The steps of a whole zone would take 16 bytes for each name: more than all else that a witness needs to apply it. But its
// edits are in the order of their paths. So those whose paths begin alike are one step, a bundle, until their shard is at work.
// A bundle's start is that of its first name.
const (
	// bundleAbove steps take 8 MiB.
	bundleAbove = 1 << 19
	// bundleNames is the most that a bundle has on average.
	bundleNames = 32
)

// A bundling is the number of bits that the paths in each bundle share, or 0 if no step is a bundle.
type bundling int

// bundlingFor returns that for about so many steps, which begin with a stretch. It is 0 unless they are many, and seem to be in order.
func bundlingFor(steps int, first scanner) bundling {
	if steps <= bundleAbove {
		return 0
	}
	b := bundling(min(bits.Len(uint(steps/bundleNames)), startBits))
	single, _ := bundling(0).appendSteps(nil, first) // the plan will report an error
	bundles, _ := b.appendSteps(nil, first)
	if 4*len(bundles) > len(single) {
		return 0
	}
	return b
}

// joins reports whether a name's edits belong in the step before them, which is another name's.
func (b bundling) joins(last step, start uint32) bool {
	return b > 0 && (last.start^start)>>(startBits-b) == 0
}

// count returns about how many single steps there are in some.
func (b bundling) count(steps []step) int {
	if b == 0 {
		return len(steps)
	}
	return len(steps) * bundleNames
}

// names returns about how many names some sorted steps have. In a busy zone many steps are of the same few.
func (b bundling) names(steps []step) int {
	if b > 0 {
		return b.count(steps)
	}
	count := 0
	for i, s := range steps {
		if i == 0 || s.start != steps[i-1].start {
			count++
		}
	}
	return count
}

// areOne reports whether sorted steps cannot be split.
func (b bundling) areOne(steps []step) bool {
	first, last := steps[0], steps[len(steps)-1]
	return first.start == last.start || b.joins(first, last.start)
}

// undo returns the single steps in some, in order.
func (b bundling) undo(c script, steps []step) []step {
	if b == 0 {
		return steps
	}
	single := stepper{steps: make([]step, 0, b.count(steps))}
	for _, bundle := range steps {
		single.name = nil
		for edits := (cursor{data: c[:bundle.at+int(bundle.size)], at: bundle.at, skims: true}); edits.more(); {
			from := edits.at
			e := edits.edit()
			single.add(e, from, edits.at)
		}
	}
	slices.SortFunc(single.steps, c.compare)
	return single.steps
}
