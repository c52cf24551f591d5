package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
)

// As TestOneFailedReadLosesNoHandover, but the process is near its limit of files for a while, so
// that one open in five fails. Nothing on the disk is damaged.
func TestBugAShortageOfFilesLosesAHandover(t *testing.T) {
	if knownbug.Open(t, "F17") {
		return
	}
	for name, share := range map[string]float64{"none fail": 0, "a fifth fail": 0.2} {
		t.Run(name, func(t *testing.T) {
			lost, why := 0, error(nil)
			for seed := range uint64(20) {
				random, short := rand.New(rand.NewPCG(seed, 0)), false
				l := openLimited(t, shortOfFiles{new(disk.Memory), func() bool { return short && random.Float64() < share }}, ledger.Limits{Age: 20 * time.Millisecond})
				for n := uint64(1); n <= 120; n++ {
					if short = n < 90; long().Publish(l, n) != nil {
						short = false
						check(t, long().Publish(l, n))
					}
				}
				for _, handover := range []uint64{7, 29} {
					if _, err := l.Payload(handover); err != nil {
						lost, why = lost+1, err
						break
					}
				}
			}
			if lost > 0 {
				t.Errorf("a handover is gone for good in %d runs of 20: %v", lost, why)
			}
		})
	}
}
