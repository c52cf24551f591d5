package authority_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
)

// hasProblem requires the leader's status to name a problem, without a break.
func (n *network) hasProblem(headReports string) {
	n.t.Helper()
	for range 200 {
		n.Run(200 * time.Millisecond)
		if problem := n.leader().Status().Problem; !strings.Contains(problem, headReports) {
			n.t.Fatalf("the leader has stopped, and its problem is %q", problem)
		}
	}
}

// standsStillBecause requires that nothing is published, and that some replica's status names a problem, without a break.
func (n *network) standsStillBecause(headReports string) {
	n.t.Helper()
	head := n.head()
	for range 200 {
		n.Run(200 * time.Millisecond)
		if n.head() != head || !slices.ContainsFunc(n.running(), func(r *replica) bool { return strings.Contains(r.Status().Problem, headReports) }) {
			n.logStatus()
			n.t.Fatalf("the log has gone from %d to %d, and should stand still with the problem %q", head, n.head(), headReports)
		}
	}
}

func TestALeaderThatCannotOpenTheEscrowSaysSo(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	for _, r := range n.replicas {
		r.signerSalted = true
	}
	n.restoreAll(old)
	n.Run(20 * time.Second)
	n.standsStillBecause("cannot open")

	n.kill(n.replicas...)
	n.config.Rebuild = true
	n.start(n.replicas...)
	n.recovers()
	n.await(5*time.Second, "the problem to pass", func() bool { return n.leader().Status().Problem == "" })
}

// The listed replicas are gone for good, and another is started in their place.
func TestALeaderThatNeedsARebuildSaysSo(t *testing.T) {
	n := newNetwork(t, 3)
	n.wipe(n.replicas...)
	fresh := n.newReplica()
	n.config.Replicas = []core.Peer{fresh.peer}
	n.start(fresh)
	n.Run(30 * time.Second)
	n.standsStillBecause("--rebuild")
	n.kill(fresh)
	n.config.Rebuild = true
	n.start(fresh)
	n.recovers()
}
