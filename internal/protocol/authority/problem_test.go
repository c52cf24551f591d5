package authority_test

import (
	"strings"
	"testing"
	"time"
)

// hasProblem requires the leader's status to name a problem, without a break.
func (n *network) hasProblem(words string) {
	n.t.Helper()
	for range 200 {
		n.Run(200 * time.Millisecond)
		if problem := n.leader().Status().Problem; !strings.Contains(problem, words) {
			n.t.Fatalf("the leader has stopped, and its problem is %q", problem)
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
	n.hasProblem("cannot open")

	n.kill(n.replicas...)
	n.config.Rebuild = true
	n.start(n.replicas...)
	n.recovers()
	n.await(5*time.Second, "the problem to pass", func() bool { return n.leader().Status().Problem == "" })
}

func TestALeaderThatNeedsARebuildSaysSo(t *testing.T) {
	n := newNetwork(t, 3)
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(30 * time.Second)
	n.hasProblem("--rebuild")
	n.loseAllReplicas()
	n.recovers()
}
