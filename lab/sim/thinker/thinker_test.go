package thinker

import (
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// That it can win is shown by the mutants of package sim.
func TestThePromiseHolds(t *testing.T) {
	seeds, certified, returned := prereq.Seeds[uint64](15, 100), 0, 0
	if testing.Short() {
		seeds = 15
	}
	for seed := range seeds {
		o := Try(seed, nil)
		if o.Broken != "" {
			t.Errorf("seed %d: %s", seed, o.Broken)
		}
		certified, returned = certified+o.Certified, returned+o.Returned
	}
	t.Logf("%d statements were certified, and %d sit-outs ended", certified, returned)
	if certified == 0 || returned == 0 && seeds > 15 {
		t.Error("the promise holds only because nobody signs")
	}
}

func TestASeedReplays(t *testing.T) {
	var first, second strings.Builder
	if Try(1, &first) != Try(1, &second) || first.String() != second.String() {
		t.Error("two runs of one seed differ")
	}
}

// In this seed a witness is struck and seated while the log is still empty.
func TestASeatBeforeTheFirstStatement(t *testing.T) {
	if o := Try(38101097, nil); o.Broken != "" {
		t.Error(o.Broken)
	}
}
