package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/lab/fakebls"
)

// Every witness keeps 600 statements, which are a minute's, and the replica loses its disk.
func TestBugEmptyReplicasWaitForKeysThatWitnessesHavePruned(t *testing.T) {
	if long(t); knownbug.Open(t, "F2244", `^@r0: .*Problem:it is catching up|^waited 1m0s for a change`) {
		return
	}
	n := prunedByWitnesses(t, 1)
	n.rebuild()
	c := n.change("a")
	n.await(time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
}

// Likewise, but the replicas have limits too, and get new disks one after the other. The last leader then restarts.
func TestBugReplicasThatLoseTheirDisksInTurnWaitForKeysThatWitnessesHavePruned(t *testing.T) {
	if long(t); knownbug.Open(t, "F2244", `^@r.: .*Problem:it is catching up|^waited 1m0s for a change`) {
		return
	}
	n := prunedByWitnesses(t, 2)
	for _, r := range n.replicas {
		n.wipe(r)
		n.start(r)
		n.Run(30 * time.Second)
	}
	n.kill(n.replicas...)
	n.start(n.replicas...)
	c := n.change("a")
	n.await(time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
}

func prunedByWitnesses(t *testing.T, replicas int) *network {
	n := newNetwork(t, replicas, func(n *network) {
		n.config.Interval, n.keys, n.unaudited = 100*time.Millisecond, fakebls.NewNetwork(3, 3), true
		n.ledgers = ledger.Config{Limits: ledger.Limits{Bytes: 20_000}}
		if replicas > 1 {
			n.config.Ledger = ledger.Config{Limits: ledger.Limits{Bytes: 20_000}, LeastAge: 10 * time.Minute}
		}
	})
	n.publishes(1500, 3*time.Minute)
	return n
}
