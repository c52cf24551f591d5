package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

// The leader is cut off for under 1.2 s, and so does not step down. Meanwhile the other two elect
// another, and publish a statement. One of them comes back with an old disk, and hears the old
// leader but not the new. The network fails the test if two statements are stamped at one number.
func TestBugAnOldDiskDoesNotCatchUpWithADeposedLeader(t *testing.T) {
	if knownbug.Open(t, "F19") {
		return
	}
	for _, rolledBack := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("rolled back ", rolledBack), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(500 * time.Millisecond)
			deposed, others, head := n.leader(), n.followers(), n.head()
			old := map[*replica]*disk.Memory{}
			for _, r := range others {
				old[r] = r.disk.Clone()
			}
			n.cut(deposed)
			deposed.Submit(parseChange("unanswered", "remove a.test."), func(error) {})
			n.Wake(deposed.peer)
			n.await(time.Second, "the next statement", func() bool { return n.head() > head })

			next := n.leader()
			restored := others[1-slices.Index(others, next)]
			if n.kill(restored); rolledBack {
				restored.disk = old[restored]
			}
			n.cut(next, deposed)
			n.Run(50 * time.Millisecond)
			n.start(restored)
			n.cut(next)
			n.Run(time.Second)
			n.drop = nil
			n.recovers()
		})
	}
}
