package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestChangesArriveAtTheRateOfTheirTime(t *testing.T) {
	s := mustParse(t, `"changes": {"per_s": 20, "rates": [{"at_s": 25, "per_s": 0}, {"at_s": 50, "per_s": 400}, {"at_s": 75, "per_s": 100}, {"at_s": 500, "per_s": 9}]}`)
	times := slices.Collect(s.Changes.arrivals(rand.New(rand.NewPCG(1, 1)), s.Duration.D()))
	var quarters [4]float64
	for _, at := range times {
		quarters[at/(25*time.Second)]++
	}
	for i, want := range []float64{20 * 25, 0, 400 * 25, 100 * 25} {
		if math.Abs(quarters[i]-want) > 4*math.Sqrt(want) {
			t.Errorf("%v changes in quarter %d, want about %v", quarters[i], i, want)
		}
	}
	if !slices.IsSorted(times) {
		t.Error("the changes are out of order")
	}
}
