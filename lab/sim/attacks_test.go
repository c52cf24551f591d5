package sim

import (
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// These are the worst strategies that have been found, against this tree or an earlier one.
func TestKnownAttacks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	paths := testnet.Must(filepath.Glob("../scenarios/attacks/*.json"))
	if brief() {
		paths = paths[:1]
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			if r, _ := play(t, resized(path, 120)); r.Failed() || r.Covered < r.Due || r.Batch != nil && *r.Batch > 20_000 {
				t.Errorf("%d of %d ticks covered, waits %+v, batches %v, violations %v", r.Covered, r.Due, r.Publish, r.Bursts, r.Violations)
			}
		})
	}
}
