package node

import "testing"

func TestGarbageDoesNotGrowWithWhatIsInFiles(t *testing.T) {
	const plain = 200 << 20
	for _, mapped := range []int64{32 << 20, 1 << 30, 8 << 30} {
		if garbage := (plain + mapped) * int64(mappedPercent(plain+mapped, mapped, 2*headroom)) / 100; garbage < headroom || garbage > 2*headroom {
			t.Errorf("with %d MiB in files, garbage may take %d", mapped>>20, garbage>>20)
		}
	}
}

// While six million names are signed anew, a resolver has about so much live.
func TestAResolversGarbageFitsBesideItsIndexes(t *testing.T) {
	const plain, mapped = 440 << 20, 900 << 20
	if all := plain + (plain+mapped)*int64(mappedPercent(plain+mapped, mapped, headroom))/100; all > 512<<20 {
		t.Errorf("its heap may take %d MiB", all>>20)
	}
}
