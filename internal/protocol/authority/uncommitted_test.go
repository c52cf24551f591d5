package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The replicas stay in touch, and can commit nothing from the moment when a certificate goes to its holders.
func TestBugReplicasGiveAnOldHeadWhileHoldersServeTheNext(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(900 * time.Millisecond)
	stuck := false
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Published); ok && p.Hold {
			stuck = true
		}
		copies := replicates(m)
		return copies && stuck
	}
	n.Run(time.Second)
	var served uint64
	for _, w := range n.witnesses {
		served = max(served, w.Ledger().Head().Number)
	}
	n.Run(3 * time.Second)
	for i, r := range n.replicas {
		if r.Current() && r.head() < served {
			t.Errorf("replica %d gives %d as the head, and witnesses have served %d for 3 s", i, r.head(), served)
		}
	}
}
