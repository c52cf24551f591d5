package snapshot

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestStepsThatAreMostlyInOrderAreSortedInPlace(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var change Change
		for range r.IntN(40) {
			change.Edits = append(change.Edits, Edit{Op: Remove, Name: Name(fmt.Sprintf("\x02%02d\x00", r.IntN(20)))})
		}
		c, want, _ := plan(AppendChange(nil, change))
		slices.SortFunc(want, c.compare)
		steps, ordered := slices.Clone(want), r.IntN(len(want)+1)
		r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
		slices.SortFunc(steps[:ordered], c.compare)
		if got := c.sort(steps); !slices.Equal(got, want) || ordered > len(want)/2 && &got[0] != &steps[0] {
			t.Fatalf("with %d of %d in order: got %v, want %v in the same memory", ordered, len(want), got, want)
		}
	}
}
