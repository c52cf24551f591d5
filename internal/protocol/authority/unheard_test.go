package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The certificate is given out, and the replicas never hear that its holders have it.
func TestBugReplicasGiveAnOldHeadWhileHoldersGoUnheard(t *testing.T) {
	n := newNetwork(t, 3)
	n.dropOnceGiven(func(from core.Peer, _ wire.Message) bool { return !from.IsReplica() })
	n.noneServesBelowTheWitnesses()
}

// The only replica that knows of the certificate dies, and the other two get no plan through.
func TestBugReplicasGiveAnOldHeadAfterTheGiverHasDied(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.dropOnceGiven(func(_ core.Peer, m wire.Message) bool { copies := replicates(m); return copies })
	n.kill(leader)
	n.noneServesBelowTheWitnesses()
}

// dropOnceGiven runs until holders serve the next certificate. From when they are given it, some messages are lost.
func (n *network) dropOnceGiven(lost func(from core.Peer, m wire.Message) bool) {
	n.untilPhase(900 * time.Millisecond)
	given := false
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Published); ok && p.Hold {
			given = true
		}
		return given && lost(from, m)
	}
	n.Run(time.Second)
}

func (n *network) noneServesBelowTheWitnesses() {
	var served uint64
	for _, w := range n.witnesses {
		served = max(served, w.Ledger().Head().Number)
	}
	n.Run(3 * time.Second)
	for _, r := range n.running() {
		if r.Current() && r.head() < served {
			n.t.Errorf("%s gives %d as the head, and witnesses have served %d for 3 s", r.peer, r.head(), served)
		}
	}
}
