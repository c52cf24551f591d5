package scenario

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/lab/signer"
	"halden.example/halden/snapshot"
)

// maxFirstZone bounds the bytes of the first zone, which is one batch.
const maxFirstZone = min(cosign.MaxBatch, snapshot.MaxSize)

// leastBytes is a little less than a registry's zone takes for each delegation, so that
// one which cannot fit is refused before it is made.
var leastBytes = map[signer.Chain]int64{"": 110, signer.NSEC: 270, signer.NSEC3: 260}

func checkFirstZone(bytes int64) error {
	if bytes > maxFirstZone {
		return fmt.Errorf("changes: the first zone takes at least %d MiB, and a log can begin with at most %d: give it fewer delegations", bytes>>20, maxFirstZone>>20)
	}
	return nil
}

// Check returns an error if a burst is more than the authority takes in one change.
func (t *Traffic) Check() error {
	for _, s := range t.Submissions() {
		if !s.Burst {
			continue
		}
		if size := len(s.Bytes()); size > cosign.MaxBatch || len(s.Edits) > snapshot.MaxEdits {
			return fmt.Errorf("changes.bursts: the one at %v has %d edits in %d MiB, and a change may have %d in %d MiB: give it fewer delegations",
				s.At, len(s.Edits), size>>20, snapshot.MaxEdits, cosign.MaxBatch>>20)
		}
	}
	return nil
}
