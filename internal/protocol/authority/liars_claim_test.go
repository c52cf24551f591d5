package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// showToALiar runs until the leader has asked for holders of that number. Only one witness hears
// such requests, and it is a liar, which is silent for now.
func showToALiar(n *network, number uint64) (liar core.Peer) {
	asked := false
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, ok := m.(*wire.Published)
		if !ok || !p.Hold {
			return from == liar
		}
		if liar == "" {
			liar = to
		}
		asked = asked || to == liar && testnet.Must(cosign.PeekCheckpoint(p.Certificate)).Number == number
		return to != liar
	}
	n.await(3*time.Second, "the request to hold", func() bool { return asked })
	return liar
}

// claimBesideALiar starts the replicas. All is well from now on, but that the liar sends nothing except, if it
// lies, a quick answer to the claim. That shows its newest certificate.
func claimBesideALiar(n *network, liar core.Peer, lies bool, number uint64) {
	n.t.Helper()
	n.Run(time.Second)
	answered := !lies
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		p, answer := m.(*wire.Promise)
		if from != liar {
			return answer && !answered
		}
		answered = answered || answer && len(p.Certificate) > 0
		return !answer || !lies
	}
	n.start(n.replicas...)
	if n.Run(10 * time.Minute); n.head() <= number {
		s := n.leader().Status()
		n.t.Errorf("10 minutes later the log is at %d, with %d witnesses reachable and %d needed (claiming: %v, serving: %v, problem: %q)",
			n.head(), s.Reachable, s.Threshold, s.Inquiring, s.Serving, s.Problem)
	}
}

// Two statements get their certificates at about the same time, and the power fails at the replicas before
// those are on a disk there. The liar shows the second, and keeps the first.
func TestBugALiarThatShowsOneOfTwoCertificatesCannotStopTheLog(t *testing.T) {
	t.Parallel()
	long(t)
	for _, lies := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(900 * time.Millisecond)
			second := n.head() + 2
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, lodged := m.(*wire.Lodged)
				return !from.IsReplica() && !lodged
			}
			n.await(2*time.Second, "two stamps", func() bool { _, stamped := n.stamped[second]; return stamped })
			for _, r := range n.replicas {
				r.syncTime = 450 * time.Millisecond
			}
			liar := showToALiar(n, second)
			n.kill(n.replicas...)
			for _, r := range n.replicas {
				r.syncTime = 0
			}
			claimBesideALiar(n, liar, lies, second)
		})
	}
}

// The replicas are lost just as the leader has asked for holders. Every honest witness has signed that statement, and reports it.
func TestBugALiarThatShowsACertificateCannotStopARebuild(t *testing.T) {
	t.Parallel()
	long(t)
	for _, lies := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(900 * time.Millisecond)
			number := n.head() + 1
			liar := showToALiar(n, number)
			n.wipe(n.replicas...)
			n.config.Rebuild = true
			claimBesideALiar(n, liar, lies, number)
		})
	}
}

// One follower is away. The other two replicas plan a statement with a change, and only a liar is shown it. Then the leader
// comes back with an old disk, and the follower that has the statement is the one that is silent, for 5 s. The liar reports
// the statement, and does not give its changes.
func TestBugALiarThatKeepsAStatementsChangesCannotStopTheLog(t *testing.T) {
	t.Parallel()
	long(t)
	for _, lies := range []bool{false, true} { // the first is the control: it gives them
		t.Run(fmt.Sprint("lies ", lies), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(700 * time.Millisecond)
			leader, has, lacks, liar := n.leader(), n.followers()[0], n.followers()[1], core.Witness(n.keys.Roster, 0)
			old, number := leader.disk.Clone(), n.head()+1
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return from == lacks.peer || to == lacks.peer || !to.IsReplica() && to != liar
			}
			c := parseChange("unanswered", "add a.test. 60 TXT x")
			leader.Submit(c, func(error) {})
			n.Wake(leader.peer)
			n.untilPhase(800 * time.Millisecond)
			n.kill(leader, has)
			leader.disk = old

			answered := false
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				p, answer := m.(*wire.Promise)
				if from != liar {
					return answer && !answered // the liar answers first
				}
				answered = answered || answer && len(p.Stamped)+len(p.Drafts) > 0
				for i := 0; lies && answer && i < len(p.Drafts); i++ {
					p.Drafts[i].Changes = nil
				}
				return lies && !answer
			}
			n.start(leader)
			n.Run(5 * time.Second)
			n.start(has)
			if n.Run(10 * time.Minute); n.head() <= number {
				s := n.leader().Status()
				t.Errorf("10 minutes later the log is at %d, with %d witnesses reachable and %d needed (claiming: %v, serving: %v, problem: %q)",
					n.head(), s.Reachable, s.Threshold, s.Inquiring, s.Serving, s.Problem)
			}
			if !answered {
				t.Error("the liar has reported nothing")
			}
			if n.numberOf(c) != 0 {
				n.acked = append(n.acked, c)
			}
		})
	}
}
