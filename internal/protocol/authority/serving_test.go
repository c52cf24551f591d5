package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// It hears the others' keepalives, and nothing else.
func TestAReplicaThatHearsOfStatementsAndCannotGetThemIsNotCurrent(t *testing.T) {
	n := newNetwork(t, 3)
	behind := n.followers()[0]
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, keepalive := m.(*wire.Keepalive)
		return to == behind.peer && !keepalive
	}
	n.publishes(2, 3*time.Second)
	if n.Run(2500 * time.Millisecond); behind.Serving() {
		t.Errorf("it gives %d as the head, and the log is at %d", behind.head(), n.head())
	}
	n.drop = nil
	n.recovers()
}

// The witnesses that hold a certificate serve it at once. The replica does when its ledger has it, which its disk refuses.
func TestASoleReplicaWithAFullDiskDoesNotGiveAnOldHeadAsTheNewest(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.untilPhase(30 * time.Millisecond)
	r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	n.Run(5 * time.Second)
	for _, w := range n.witnesses {
		if head := w.Ledger().Head().Number; head > r.head() && r.Current() {
			t.Fatalf("it serves %d, and a witness %d", r.head(), head)
		}
	}
	r.disk.OnWrite(nil)
}

// The witnesses go just as they have signed, so the last certificate finds no holders.
func TestReplicasGoOnServingThroughAnOutageOfTheWitnesses(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Published); ok && p.Hold {
			n.silenceWitnesses()
			return true
		}
		return false
	}
	if n.Run(20 * time.Second); !n.allServe() {
		t.Error("a replica has stopped serving")
	}
}

func (n *network) allCurrent() bool {
	return !slices.ContainsFunc(n.running(), func(r *replica) bool { return !r.Current() })
}

func (n *network) staysCurrent(span time.Duration, when string) {
	n.t.Helper()
	for end := n.Now().Add(span); n.Now().Before(end); n.Run(10 * time.Millisecond) {
		if !n.allCurrent() {
			n.t.Fatal("a replica does not give its head", when)
		}
	}
}

// No certificate is out, and the leader knows it.
func TestReplicasGiveTheirHeadThroughAFailOverAndAnOutage(t *testing.T) {
	n := newNetwork(t, 3)
	n.await(time.Second, "the leader's word", n.allCurrent)
	n.staysCurrent(5*time.Second, "on an ordinary day")
	n.untilPhase(50 * time.Millisecond)
	old := n.leader()
	n.kill(old)
	n.staysCurrent(5*time.Second, "in a fail-over")
	n.start(old) // otherwise it might be leading, with witnesses that the others cannot reach
	n.recovers()
	n.untilPhase(700 * time.Millisecond)
	n.silenceWitnesses()
	n.staysCurrent(20*time.Second, "in an outage")
}

// The next leader has its set, and a statement of which it cannot know that holders serve it.
func TestANewLeaderDoesNotDenyWhatItInherits(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.dropOnceGiven(func(from core.Peer, m wire.Message) bool {
		_, hold := m.(*wire.Published)
		return !from.IsReplica() || from == leader.peer && !hold
	})
	n.kill(leader)
	n.noneServesBelowTheWitnesses()
	n.drop = nil
	n.await(10*time.Second, "the head", n.allCurrent)
}

func TestASoleReplicaThatWakesDoesNotDenyWhatItHasGivenOut(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.dropOnceGiven(func(core.Peer, wire.Message) bool { r.paused = true; return false })
	if n.Run(3 * time.Second); r.Current() {
		t.Error("it gives its head as the newest")
	}
	n.drop = nil
	n.resume(r)
	n.recovers()
}
