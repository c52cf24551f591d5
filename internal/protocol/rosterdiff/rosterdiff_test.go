package rosterdiff_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// lines returns some that are as long as a roster's.
func lines(name string, count int) (all [][]byte) {
	for i := range count {
		all = append(all, fmt.Appendf(nil, "witness %s%d %0240d\n", name, i, i))
	}
	return all
}

func TestOneNewWitnessTakesOnePacket(t *testing.T) {
	present := lines("old", 2000)
	next := slices.Insert(slices.Delete(slices.Clone(present), 700, 701), 1500, lines("new", 1)...)
	if size := len(rosterdiff.Make(bytes.Join(present, nil), bytes.Join(next, nil))); size > wire.OnePacket/2 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestAnyRosterComesBack(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		old := lines("old", random.IntN(30))
		kept := slices.DeleteFunc(slices.Concat(old, lines("new", 5)), func([]byte) bool { return random.IntN(4) == 0 })
		for range min(random.IntN(8), len(kept)) {
			i, j := random.IntN(len(kept)), random.IntN(len(kept))
			kept[i], kept[j] = kept[j], kept[i]
		}
		present, next := bytes.Join(old, nil), bytes.Join(kept, nil)
		got, digest, err := rosterdiff.Apply(present, rosterdiff.Make(present, next))
		if err != nil || !bytes.Equal(got, next) || digest != cosign.DigestOf(next) {
			t.Fatalf("seed %d: another file came back: %v", seed, err)
		}
	}
}

func TestADifferenceFitsOnlyItsRoster(t *testing.T) {
	present := bytes.Join(lines("old", 9), nil)
	d := rosterdiff.Make(present, append(slices.Clone(present), "more\n"...))
	for name, other := range map[string][]byte{"shorter": present[:300], "as long": bytes.Join(lines("new", 9), nil)} {
		if _, _, err := rosterdiff.Apply(other, d); err == nil {
			t.Errorf("it fits one that is %s", name)
		}
	}
	if _, err := snapshot.ParseChanges(d); err == nil {
		t.Error("it passes for a list of changes")
	}
}

func FuzzApply(f *testing.F) {
	present := bytes.Join(lines("old", 3), nil)
	f.Add(rosterdiff.Make(present, append(slices.Clone(present[255:]), "more\n"...)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if next, digest, err := rosterdiff.Apply(present, data); err == nil && (digest != cosign.DigestOf(next) || len(next) > cosign.MaxRoster) {
			t.Errorf("it gives %d bytes as %v", len(next), digest)
		}
	})
}
