package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/fakebls"
)

// F2244. Every witness's limit allows for only 600 statements, which are a minute's, and the replica loses its disk.
func TestEmptyReplicasFindTheKeysAtWitnessesThatPrune(t *testing.T) {
	long(t)
	n := prunedByWitnesses(t, 1)
	n.rebuild()
	c := n.change("a")
	n.await(time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
}

// Likewise, but the replicas have limits too, and get new disks one after the other. The last leader then restarts.
func TestReplicasThatLoseTheirDisksInTurnFindTheKeysAtWitnessesThatPrune(t *testing.T) {
	long(t)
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
		n.ledgers = ledger.Config{Limits: ledger.Limits{Bytes: 20_000}, LeastAge: 10 * time.Minute}
		if replicas > 1 {
			n.config.Ledger = n.ledgers
		}
	})
	n.publishes(1500, 3*time.Minute)
	return n
}
