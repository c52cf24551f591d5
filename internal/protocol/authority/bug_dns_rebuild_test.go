package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
)

// A rebuilt leader reads back the last 1,024 statements before it issues any. An empty ledger
// with any [keep] limit, however wide, gives up all but the last 600 at its first jump, and never
// fetches below that. So the rebuild waits for ever, although every witness keeps everything.
func TestBugARebuildNeverEndsOnAReplicaThatKeepsLess(t *testing.T) {
	if knownbug.Open(t, "F59") {
		return
	}
	for _, limits := range []ledger.Limits{{}, {Age: 90 * 24 * time.Hour, Bytes: 20e9}} { // the first is the control
		t.Run(fmt.Sprint("days=", limits.Age.Hours()/24), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.await(20*time.Minute, "700 statements", func() bool { return n.head() >= 700 })
			head := n.head()
			n.wipe(n.replicas...)
			n.config.Rebuild = true
			// As docs/disks.md asks, one replica keeps everything.
			n.config.Ledger.Limits = limits
			n.start(n.replicas[:2]...)
			n.config.Ledger.Limits = ledger.Limits{}
			n.start(n.replicas[2])
			if n.Run(10 * time.Minute); n.head() <= head+10 {
				for _, r := range n.replicas {
					t.Logf("%s: leading %v, serving %v, problem %q", r.peer, r.Status().Leading, r.Serving(), r.Status().Problem)
				}
				t.Fatalf("ten minutes after the rebuild began, the log is still at statement %d", n.head())
			}
			for _, r := range n.replicas[:2] { // the closing audit reads the whole log
				n.wipe(r)
				n.start(r)
				n.Run(30 * time.Second)
			}
		})
	}
}
