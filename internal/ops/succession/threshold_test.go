package succession

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAWitnessThatLeavesAndComesBackLeavesTheThresholdAsItWas(t *testing.T) {
	for _, threshold := range []int{6, 7, 8, 10} {
		first := testnet.New(10, threshold).Roster
		without := testnet.Must(Draft(first, Amendment{Remove: []string{"w9"}}))
		if back := testnet.Must(Draft(without, Amendment{Listings: first.Listings()[9:]})); back.Threshold != threshold {
			t.Errorf("%d of 10 became %d of 9, and then %d of 10", threshold, without.Threshold, back.Threshold)
		}
	}
}

// F5016.
func TestAChangeDuringAClosingKeepsTheShare(t *testing.T) {
	for n := 8; n <= 12; n++ {
		first := testnet.New(n, config.DefaultThreshold(n)).Roster
		change := Amendment{Remove: []string{"w0"}}
		closing := testnet.Must(DraftClosing(first, time.Unix(2e9, 0)))
		changed := testnet.Must(Draft(closing, change))
		open := testnet.Must(DraftClosing(changed, time.Time{}))
		if want := testnet.Must(Draft(first, change)).Threshold; open.Threshold != want || changed.Threshold != want+1 {
			t.Errorf("%d witnesses need %d while the log closes and %d afterwards, and %d without a closing", n-1, changed.Threshold, open.Threshold, want)
		}
	}
}

func TestAThresholdThatCannotSpareAQuarterIsPointedOut(t *testing.T) {
	for threshold, want := range map[int]bool{8: false, 9: true} {
		r := testnet.New(10, threshold).Roster
		if got := Describe(r, r, strings.ToUpper); strings.Contains(got, "a quarter") != want {
			t.Errorf("with %d of 10:\n%s", threshold, got)
		}
	}
}

func TestNoThresholdCreeps(t *testing.T) {
	for _, n := range []int{3, 4, 9, 10, 101, 2000} {
		for first := n/2 + 1; first <= n; first++ {
			threshold := first
			for i := range 200 {
				other := n - 1 + i%2*2
				between := KeepShare(threshold, n, other)
				if threshold = KeepShare(between, other, n); between <= other/2 || between > other || threshold <= n/2 || threshold > n {
					t.Fatalf("%d of %d became %d of %d, and then %d", first, n, between, other, threshold)
				}
			}
			if KeepShare(first, n, n) != first || max(threshold-first, first-threshold) > 2 || first == 1400 && threshold != 1400 {
				t.Errorf("%d of %d became %d", first, n, threshold)
			}
		}
	}
}

func TestAThresholdThatWouldNotComeBackIsLeftToTheOperator(t *testing.T) {
	first := testnet.New(10, 9).Roster
	if r, err := Draft(first, Amendment{Remove: []string{"w9"}}); err == nil {
		t.Errorf("9 of 10 became %d of 9", r.Threshold)
	} else if !strings.Contains(err.Error(), "--threshold") {
		t.Error(err)
	}
	if r := testnet.Must(Draft(first, Amendment{Remove: []string{"w9"}, Threshold: 8})); r.Threshold != 8 {
		t.Errorf("the threshold is %d", r.Threshold)
	}
}
