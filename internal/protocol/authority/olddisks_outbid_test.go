package authority_test

import (
	"fmt"
	"testing"
	"time"
)

// F2921: three replicas grow to seven, and the first three come back with their old disks, cut off from the other four.
// Their leader is outbid and steps down. A follower that has not heard of that ballot takes over, and renews above it.
// That is a race, which only some seeds lose.
func TestOldDisksHandDownNoBallotThatIsOutbid(t *testing.T) {
	long(t)
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeeded(t, seed, 3)
			side := n.growAndRestore(4, 3)
			n.publishes(10, 20*time.Second)
			n.kill(side...)
			n.drop = nil
		})
	}
}
