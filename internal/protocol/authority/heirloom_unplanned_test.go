package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

// F2712: a change waits behind a batch. Then every replica's disk is full for some seconds, in which the log goes on, and all restart.
func TestBugFullDisksAndARestartDropAChangeThatAllHave(t *testing.T) {
	if knownbug.Open(t, "F2712", "a change had a 202, and is dropped") {
		return
	}
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.holdBatch()
	waiting := n.change("a7") // a name of the batch
	n.must(n.offerWith(n.leader(), nil, waiting))
	for _, r := range n.replicas {
		r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	}
	if n.Run(4 * time.Second); n.numberOf(waiting) != 0 {
		t.Fatal("it did not wait")
	}
	for _, r := range n.replicas {
		r.disk.OnWrite(nil)
	}
	n.kill(n.replicas...)
	n.drop, n.unaudited = nil, true
	n.start(n.replicas...)
	if n.Run(30 * time.Second); n.numberOf(waiting) == 0 {
		t.Error("a change had a 202, and is dropped, though every replica is back with it on disk")
	}
}
