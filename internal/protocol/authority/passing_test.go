package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1780: a leader inherits a batch, but not a change whose holders are away. A later change to that name passes the batch.
// The holders come back, and one leader after another dies before it has judged the batch.
func TestAChangeThatALeaderDidNotInheritUndoesNoLaterOne(t *testing.T) {
	for _, c := range []struct{ holders, deaths int }{{1, 1}, {2, 1}, {1, 3}, {2, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			n := newNetwork(t, 3)
			setGateTime := func(d time.Duration) {
				for _, r := range n.replicas {
					r.gateTime = d
				}
			}
			n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
			batch, old, later := n.largeChange("a"), n.change("b"), n.change("b")
			n.must(n.submit(n.leader(), batch))
			n.Run(time.Second)
			away := append([]*replica{n.leader()}, n.followers()...)[:c.holders]
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return to != away[0].peer && to != away[c.holders-1].peer }
			away[0].offer(old, func(error) {})
			n.Wake(away[0].peer)
			n.Run(200 * time.Millisecond)
			setGateTime(20 * time.Second)
			n.kill(away...)
			n.drop = nil
			n.insist(later)
			n.awaitPublished(later, 10*time.Second)
			n.start(away...)
			for i := range c.deaths {
				n.Run(3 * time.Second)
				if n.numberOf(batch) != 0 {
					t.Fatal("the batch has been judged")
				}
				if i == c.deaths-1 {
					setGateTime(0)
				}
				leader := n.leader()
				n.kill(leader)
				n.Run(2 * time.Second)
				n.start(leader)
			}
			n.awaitPublished(batch, 30*time.Second)
			if n.Run(5 * time.Second); n.numberOf(old) != 0 {
				t.Errorf("the later change is in statement %d, and the old one in %d", n.numberOf(later), n.numberOf(old))
			}
		})
	}
}

// F1781: a change waits behind a batch, on every disk. Another with its key comes while a new leader judges that batch.
func TestAnInheritedChangeKeepsItsKeyFromOneThatCouldPass(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	waiting, other := n.change("a7"), n.change("c")
	other.ID = waiting.ID
	n.must(n.submit(n.leader(), n.largeChange("a")))
	n.must(n.submit(n.leader(), waiting))
	for _, r := range n.replicas {
		r.gateTime = 6 * time.Second
	}
	n.kill(n.leader())
	n.insist(n.change("b"))
	if n.submit(n.leader(), other) == nil {
		t.Error("it is taken in the place of the first")
	}
	n.drop = nil
	n.awaitPublished(waiting, 20*time.Second)
}
