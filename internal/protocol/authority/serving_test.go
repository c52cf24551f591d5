package authority_test

import (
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

// The witnesses that hold a certificate serve it at once. The replica does when that is committed, which its disk refuses.
func TestASoleReplicaWithAFullDiskDoesNotGiveAnOldHeadAsTheNewest(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.untilPhase(30 * time.Millisecond)
	r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	n.Run(5 * time.Second)
	for _, w := range n.witnesses {
		if head := w.Ledger().Head().Number; head > r.head() && r.Serving() {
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
