package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// strandBatch has a batch taken, and keeps it from the witnesses.
func (n *network) strandBatch() snapshot.Change {
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	batch := n.largeChange("a")
	n.must(n.submit(n.leader(), batch))
	return batch
}

// F1780: the holders of a queued change are away. The next leader is offered a later change to that name.
// The holders come back, and one leader after another dies. The later change is confirmed before all that, or after it.
func TestAChangeWhoseHoldersReturnUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		holders, deaths, confirmedFirst := 1+i&1, 1+i&2, i&4 != 0
		t.Run(fmt.Sprint(holders, " holders, ", deaths, " deaths, confirmed first ", confirmedFirst), func(t *testing.T) {
			n := newNetwork(t, 3)
			batch, old, later := n.strandBatch(), n.change("b"), n.change("b")
			n.Run(time.Second)
			away := append([]*replica{n.leader()}, n.followers()...)[:holders]
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return to != away[0].peer && to != away[holders-1].peer }
			away[0].offer(old, func(error) {})
			n.Wake(away[0].peer)
			n.Run(200 * time.Millisecond)
			n.kill(away...)
			n.drop = nil
			n.offerWith(n.leader(), nil, later)
			if confirmedFirst {
				n.Run(10 * time.Second)
				n.insist(later)
				n.awaitPublished(later, 10*time.Second)
			}
			n.start(away...)
			for range deaths {
				n.Run(3 * time.Second)
				leader := n.leader()
				n.kill(leader)
				n.Run(2 * time.Second)
				n.start(leader)
			}
			n.awaitPublished(batch, 30*time.Second)
			n.insist(later)
			number := n.awaitPublished(later, 10*time.Second)
			n.Run(5 * time.Second)
			if n.numberOf(old) >= number || confirmedFirst && n.numberOf(old) != 0 {
				t.Errorf("the later change is in statement %d, and the old one in %d", number, n.numberOf(old))
			}
		})
	}
}
