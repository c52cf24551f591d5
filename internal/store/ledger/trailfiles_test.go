package ledger

import (
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/disk"
)

// The log is three files long, and the limit leaves room for two.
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
		patch.add(record{kindHashes, end, body}, l.firstTrailFile(size+1))
	}
	if err := patch.write(l.fsys); err != nil {
		t.Fatal(err)
	}
	for level := range trailLevels + 2 {
		for end := uint64(1) << level; end <= size; end += 1 << level {
			got, err := l.trailHash(level, int64(end>>level)-1)
			if kept := level >= trailLevels || end > 1<<trailLevels; kept != (err == nil) || kept && got != hash(end, level) {
				t.Fatalf("level %d, up to %d: %v, %v", level, end, got, err)
			}
		}
	}
	l.store = &store{floor: size + 1}
	edge, first, end := l.TrailSpan()
	if !slices.Equal(edge, []int64{first - 1}) || first != tlog.StoredHashIndex(0, 1<<trailLevels) || end != tlog.StoredHashIndex(0, size) {
		t.Errorf("it wants %v, and from %d up to %d", edge, first, end)
	}
}
