package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

// F2712: a change waits behind a batch. Then every replica's disk is full for some seconds, in which the log goes on, and all restart.
func TestFullDisksAndARestartDropNoChangeThatAllHave(t *testing.T) { restartAfterFullDisks(t, false) }

// F2712: the same, but the lead changes while the disks are full.
func TestBugFullDisksANewLeaderAndARestartDropAChangeThatAllHave(t *testing.T) {
	if knownbug.Open(t, "F2712", "a change had a 202, and is dropped") {
		return
	}
	restartAfterFullDisks(t, true)
}

func restartAfterFullDisks(t *testing.T, leadChanges bool) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.holdBatch()
	waiting := n.change("a7") // a name of the batch
	n.must(n.offerWith(n.leader(), nil, waiting))
	for _, r := range n.replicas {
		r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	}
	if old := n.leader(); leadChanges {
		old.paused = true
		n.leader()
		n.resume(old)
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

// Two replicas are cut off with two changes, and the third confirms a later one to the name of the first. If its orders
// have reached no witness, nothing shows that it has led.
func TestAChangeThatTheLogHasOutrunUndoesNoOther(t *testing.T) {
	for name, unseen := range map[string]bool{"the rival has written orders": false, "it has not": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
			old, second, far := n.leader(), n.followers()[0], n.followers()[1]
			inPair := func(p core.Peer) bool { return p == old.peer || p == second.peer }
			n.untilPhase(600 * time.Millisecond)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				_, escrows := m.(*wire.Escrow)
				return inPair(from) != inPair(to) || escrows && unseen
			}
			earlier, later, apart := n.change("a"), n.change("a"), n.change("b")
			n.must(n.offerWith(old, nil, earlier))
			n.must(n.offerWith(old, nil, apart))
			n.await(10*time.Second, "the later change", func() bool { return n.confirm(far, later) == nil })
			n.Run(2 * time.Second)
			n.kill(n.replicas...)
			n.drop, n.unaudited = nil, true
			n.start(old, second)
			if n.publishes(15, 20*time.Second); n.numberOf(earlier) != 0 {
				t.Errorf("the later change is in statement %d, and the earlier one in %d", n.numberOf(later), n.numberOf(earlier))
			}
			if !unseen && n.numberOf(apart) != 0 {
				t.Error("a change is published that the rival may have said to be gone")
			}
		})
	}
}
