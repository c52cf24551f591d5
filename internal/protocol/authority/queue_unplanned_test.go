package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Two replicas are cut off with two changes, and the third confirms a later one to the name of the first. If its orders
// have reached no witness, nothing shows that it has led.
func TestAChangeThatTheLogHasOutrunUndoesNoOther(t *testing.T) {
	t.Parallel()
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
