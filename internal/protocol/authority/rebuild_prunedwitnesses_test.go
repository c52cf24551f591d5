package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
)

// docs/disks.md: whatever its limits, a node keeps its last 600 statements, and "a new node or client can start
// from it alone". A new leader would like an hour's. Here the replicas have no limits, and lose their disks.
func TestBugARebuildFromWitnessesThatKeepLessEnds(t *testing.T) {
	t.Parallel()
	long(t)
	for _, limits := range []ledger.Limits{{}, {Bytes: 100 << 10}} { // the first is the control
		t.Run(fmt.Sprint("bytes=", limits.Bytes), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.ledgers.Limits = limits })
			n.await(30*time.Minute, "1,100 statements", func() bool { return n.head() >= 1100 })
			head, r := n.head(), n.replicas[0]
			whole := r.disk.Clone()
			n.wipe(n.replicas...)
			n.config.Rebuild = true
			n.start(n.replicas...)
			if n.Run(10 * time.Minute); n.head() <= head+10 {
				t.Fatalf("ten minutes after the rebuild began, the log is still at statement %d. The leader's problem: %q", n.head(), n.leader().Status().Problem)
			}
			n.insist(n.change("a"))
			n.kill(r) // the closing audit reads the whole log
			r.disk = whole
			n.start(r)
			n.Run(time.Minute)
		})
	}
}
