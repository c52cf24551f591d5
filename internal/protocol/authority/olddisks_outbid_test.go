package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// F2921: three replicas grow to seven, and the first three come back with their old disks, cut off from the other four.
// Their leader is outbid and steps down. A follower that has not heard of that ballot takes over, and renews above it.
// That is a race, which only some seeds lose. So seeds are played until one has.
func TestBugOldDisksHandDownNoBallotThatIsOutbid(t *testing.T) {
	if knownbug.Open(t, "F2921", `^@r[012] is a second leader$`) {
		return
	}
	for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := newSeeded(t, seed, 3)
			side := n.growAndRestore(4, 3)
			n.publishes(10, 20*time.Second)
			n.kill(side...)
			n.drop = nil
		})
	}
}
