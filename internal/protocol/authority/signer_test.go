package authority_test

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

// An outsideKey is kept outside a replica. See [laggingDisk] for how long it takes.
type outsideKey struct {
	cosign.AuthoritySigner
	r *replica
}

func (k outsideKey) Sign(rand io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.r.signerDead {
		return nil, errors.New("connection refused")
	}
	signature, err := k.AuthoritySigner.Sign(rand, message, options)
	if k.r.signerVaries && bytes.HasPrefix(message, escrow.KeyMessage("")) { // nobody verifies that one
		signature = fmt.Append(signature, k.r.world.Rand.Uint64())
	}
	if k.r.signerSalted && bytes.HasPrefix(message, escrow.KeyMessage("")) {
		signature = append(signature, 1)
	}
	return signature, err
}

func withOutsideKeys(n *network) {
	for _, r := range n.replicas {
		r.signTime = 40 * time.Millisecond
	}
}

// From the plan, which takes up to 30 ms, and the draft's signature, the other two take 600 ms and the holders up to 100. The
// round, of at least 80 ms, must not add to that.
func TestASlowSignerSignsTheCheckpointDuringTheRound(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	leader := n.leader()
	for _, c := range []int{1, 5, 400} { // in the proposal, in a segment and in a batch
		change := n.largeChange("a")
		change.Edits = change.Edits[:c]
		n.insist(change)
		n.awaitPublished(change, 4*time.Second)
	}
	n.loss, leader.signTime = 0, 300*time.Millisecond
	n.publishes(5, 6*time.Second)
	recent := leader.Status().Counters.Recent
	for _, p := range recent[len(recent)-4:] {
		if n.leader() != leader || p.WaitMS < 300 || p.CommittedMS >= 30+300 || p.WaitMS-p.CommittedMS >= 2*300+100 {
			t.Errorf("%s leads, and a statement fared so: %+v", n.leader().peer, p)
		}
	}
}

func TestAnotherReplicaTakesOverFromOneWhoseSignerFails(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(*replica){
		"it hangs": func(r *replica) { r.signTime = 2 * time.Second },
		"it dies":  func(r *replica) { r.signerDead = true },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withOutsideKeys)
			for _, phase := range []time.Duration{30, 70, 990} {
				leader, also, sound := n.leader(), n.followers()[0], n.followers()[1]
				fail(also)
				n.Run(2 * time.Second)
				n.untilPhase(phase * time.Millisecond)
				fail(leader)
				for range 3 {
					n.publishes(1, 2200*time.Millisecond)
				}
				if n.leader() != sound || !strings.Contains(leader.Status().Problem, "sign") {
					t.Fatalf("%s leads, and the problem of %s is %q", n.leader().peer, leader.peer, leader.Status().Problem)
				}
				for _, r := range n.replicas {
					r.signTime, r.signerDead = 40*time.Millisecond, false
				}
				n.await(5*time.Second, "the signers to recover", func() bool { return leader.Status().Problem+also.Status().Problem == "" })
			}
		})
	}
}

func TestTheLogResumesAfterEverySignerHasBeenDead(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for first := range 3 {
		t.Run(fmt.Sprint("replica ", first), func(t *testing.T) {
			n := newNetwork(t, 3, withOutsideKeys)
			for _, r := range n.replicas {
				r.signerDead = true
			}
			c := n.largeChange("a")
			n.insist(c)
			n.Run(time.Minute)
			n.replicas[first].signerDead = false
			n.publishes(1, 3*time.Second)
			n.awaitPublished(c, 5*time.Second)
		})
	}
}

// Each leader would seal the escrow with a key of its own.
func TestNoOrderIsConfirmedThroughASignerWhoseSignaturesVary(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys, func(n *network) {
		for _, r := range n.replicas {
			r.signerVaries = true
		}
	})
	if err := n.addToken("alice"); err == nil {
		t.Error("it is confirmed")
	}
	if problem := n.leader().Status().Problem; !strings.Contains(problem, "deterministic") {
		t.Errorf("the problem is %q", problem)
	}
	n.publishes(3, 5*time.Second)

	n.followers()[0].signerVaries = false
	n.Run(5 * time.Second)
	n.must(n.addToken("bob"))
	for _, r := range n.replicas {
		r.signerVaries = false
	}
	n.rebuild()
	n.hasTokens("alice", "bob")
}

func TestALeaderNoticesThatItsSignerNoLongerVaries(t *testing.T) {
	n := newNetwork(t, 1, withOutsideKeys, func(n *network) { n.replicas[0].signerVaries = true })
	if err := n.addToken("alice"); err == nil {
		t.Error("it is confirmed")
	}
	n.replicas[0].signerVaries = false
	n.Run(7 * time.Second)
	n.must(n.addToken("alice"))
}

func TestOldDisksDoNotGoOnPastAnEscrowThatTheirSignersCannotOpen(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	for _, r := range n.replicas {
		r.signerSalted = true
	}
	n.restoreAll(old)
	head := n.head()
	if n.Run(20 * time.Second); n.head() > head+cosign.Window {
		t.Error("the log goes on, with the token")
	}
	for _, r := range n.replicas {
		r.signerSalted = false
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
	n.hasTokens()
}

// One witness has missed the escrow that the second signers made, and reports the one before.
func TestAnOlderEscrowThatOpensHidesNoNewerOneThatDoesNot(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	restart := func(disks []*disk.Memory, salted bool) {
		for _, r := range n.replicas {
			r.signerSalted = salted
		}
		n.restoreAll(disks)
	}
	old := n.backUpAll()
	n.must(n.addToken("alice"))
	n.Run(5 * time.Second)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, asks := m.(*wire.Escrow)
		return asks && to != "w0" && to != "w1" && to != "w2" && to != "w3" && to != "w4"
	}
	restart(n.backUpAll(), true)
	n.recovers()
	n.must(n.revoke("alice"))
	current, head := n.backUpAll(), n.head()
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return from == "w0" || from == "w1" }
	restart(old, false)
	if n.Run(20 * time.Second); n.head() > head+cosign.Window {
		t.Error("the log goes on, with the token")
	}
	n.drop = nil
	restart(current, true)
	n.recovers()
}

// A claim has left a ballot that is far higher than that of the old disks.
func TestAnEscrowOfALaterBallotThatDoesNotOpenStopsOldDisksToo(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.startEscrowThief(new(escrowThief))
	n.Run(2 * time.Second)
	n.await(time.Minute, "the revocation", func() bool { return n.revoke("alice") == nil })
	for _, r := range n.replicas {
		r.signerSalted = true
	}
	n.restoreAll(old)
	head := n.head()
	if n.Run(20 * time.Second); n.head() > head+cosign.Window {
		t.Error("the log goes on, with the token")
	}
	for _, r := range n.replicas {
		r.signerSalted = false
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
	n.hasTokens()
}

func TestALeaderWhoseSignerCannotKeepUpGivesWay(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	slow := n.leader()
	slow.signTime = 420 * time.Millisecond
	if n.publishes(20, 21*time.Second); n.leader() == slow {
		t.Error("it still leads")
	}
}
