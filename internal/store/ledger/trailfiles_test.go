package ledger

import (
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/disk"
)

// The log is three files long, and the trail's share of the limit is two.
func TestEveryHashHasItsPlaceInTheTrail(t *testing.T) {
	const size = 3 << trailLevels
	l := &Ledger{fsys: &disk.Watched{FS: new(disk.Memory)}, config: Config{Trail: true, Limits: Limits{Bytes: 2 << trailLevels * trailBytes * trailShare}}}
	hash := func(end uint64, level int) (h tlog.Hash) {
		be.PutUint64(h[:], end<<8|uint64(level))
		return h
	}
	patch := trailPatch{}
	for end := uint64(1); end <= size; end++ {
		var body []byte
		for level := 0; end%(1<<level) == 0; level++ {
			h := hash(end, level)
			body = slices.Concat(h[:], body)
		}
		patch.add(record{kindHashes, end, body})
	}
	if err := patch.write(l.fsys); err != nil {
		t.Fatal(err)
	}
	for level := range trailLevels + 2 {
		for end := uint64(1) << level; end <= size; end += 1 << level {
			got, err := l.trailHash(level, int64(end>>level)-1)
			if err != nil || got != hash(end, level) {
				t.Fatalf("level %d, up to %d: %v, %v", level, end, got, err)
			}
		}
	}
	l.store = &store{floor: size + 1}
	if end := l.TrailEnd(); end != tlog.StoredHashIndex(0, size) {
		t.Errorf("it wants %d hashes", end)
	}
}
