package node

import "testing"

func TestGarbageDoesNotGrowWithWhatIsInFiles(t *testing.T) {
	const plain = 200 << 20
	for _, mapped := range []int64{32 << 20, 1 << 30, 8 << 30} {
		if garbage := (plain + mapped) * int64(mappedPercent(plain+mapped, mapped)) / 100; garbage < headroom || garbage > 2*headroom {
			t.Errorf("with %d MiB in files, garbage may take %d", mapped>>20, garbage>>20)
		}
	}
}
