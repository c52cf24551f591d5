package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
)

// witnessesForget has the witnesses act as if they had pruned the statements before first, until the closing audit.
func (n *network) witnessesForget(first uint64) {
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.AskEntries:
			return !to.IsReplica() && m.Old && m.First < first
		case *wire.AskCertificates:
			return !to.IsReplica() && m.First < first
		}
		return false
	}
}

// newPrunedNetwork returns one in which no node gives the first statements any more.
func newPrunedNetwork(t *testing.T, replicas int) *network {
	n := newNetwork(t, replicas, func(n *network) { n.limitReplicas(tiny) })
	n.publishes(120, 5*time.Minute)
	n.witnessesForget(60)
	return n
}

// The successor would keep more than anybody has, so it has a hole for good.
func TestARemovalDoesNotWaitForWhatTheLeavingReplicaHasPruned(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, limits := range map[string]ledger.Limits{"no limits": {}, "wide ones": generous} {
		t.Run(name, func(t *testing.T) {
			n := newPrunedNetwork(t, 1)
			old, fresh := n.replicas[0], n.join(ledger.Config{SaveEvery: 20, Limits: limits})
			if n.Run(2 * time.Minute); fresh.Ledger().Holes(ledger.Statements) == 0 {
				t.Fatal("it has no hole")
			}
			n.remove(fresh, old)
		})
	}
}

func TestARemovalDoesNotWaitForWhatAllLackAfterARebuild(t *testing.T) {
	n := newPrunedNetwork(t, 3)
	n.limitReplicas(generous)
	n.loseAllReplicas()
	n.await(5*time.Minute, "the end of the rebuild", n.allServe)
	if n.Run(2 * time.Minute); n.leader().Ledger().Holes(ledger.Statements) == 0 {
		t.Fatal("it has no hole")
	}
	n.remove(n.leader(), n.followers()[0])
}
