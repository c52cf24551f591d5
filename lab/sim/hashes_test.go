package sim

import "testing"

func TestATraceHashDependsOnlyOnItsSeed(t *testing.T) {
	t.Parallel()
	first := hashTrace(1, "")
	if again := hashTrace(1, ""); again.Hash != first.Hash {
		t.Errorf("one seed gave %v, and then %v", first.Hash, again.Hash)
	}
	if hashTrace(2, "").Hash == first.Hash {
		t.Error("two seeds gave one hash")
	}
	if plain := Try(1, nil); plain.Fingerprint != first.Fingerprint {
		t.Errorf("hashing changed the storm, from %d steps to %d", plain.Steps, first.Steps)
	}
}
