package snapshot

import (
	"fmt"
	"testing"
)

// F2072: the zone was a single run, so the whole batch was applied again for each change that came before it.
func TestABatchOnASmallZoneIsMovedAtLittleCost(t *testing.T) {
	change := func(op Op, from, to int) []byte {
		var c Change
		for i := from; i < to; i++ {
			c.Edits = append(c.Edits, Edit{Op: op, Name: Name(fmt.Sprintf("\x06%06d\x00", i)), Records: []Record{{Type: 65280, Data: []byte{byte(to)}}}})
		}
		return AppendChange(nil, c)
	}
	batch := change(Add, 2, 50_000)
	for _, size := range []int{0, 1, 3, 40} {
		base, _ := Empty().Apply(change(Add, 0, size))
		prepared, _ := base.Prepare(batch)
		for _, small := range [][]byte{change(Add, 60_000, 60_001), change(Add, 1, 5), change(Remove, max(0, size-3), size)} {
			later, _ := base.Apply(small)
			want, _ := later.Apply(batch)
			moved := prepared.On(later)
			if got := moved.Result(); got.Root() != want.Root() || got.tally != want.tally || moved.Reapplied() > len(batch)/50 {
				t.Errorf("on %d names: %+v and %+v, with %d of %d bytes applied again", size, got.tally, want.tally, moved.Reapplied(), len(batch))
			}
		}
	}
}
