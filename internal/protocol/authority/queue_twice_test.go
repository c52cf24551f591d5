package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// failTwice restarts some replicas, and kills their leader while its gate examines a batch. Its plans have gone round by then.
func (n *network) failTwice(replicas ...*replica) {
	for _, r := range replicas {
		r.gateTime = time.Minute
	}
	n.start(replicas...)
	n.leader()
	n.Run(2 * time.Second)
	n.kill(replicas...)
	for _, r := range replicas {
		r.gateTime = 0
	}
	n.start(replicas...)
}

// F2800: as in TestAQueuedChangeUndoesNoneThatARivalHasDrafted, but the leader that adopts the draft dies before it has come to the earlier change.
func TestAChangeUndoesNoRivalsDraftThatALeaderInBetweenHasAdopted(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	old, second, far := n.leader(), n.followers()[0], n.followers()[1]
	inPair := func(p core.Peer) bool { return p == old.peer || p == second.peer }
	n.untilPhase(600 * time.Millisecond)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodged, *wire.Kept:
			return true
		}
		return inPair(from) != inPair(to)
	}
	earlier, later := n.change("a"), n.change("a")
	n.must(n.offerWith(old, nil, n.largeChange("b")))
	n.must(n.offerWith(old, nil, earlier))
	n.await(10*time.Second, "the third to lead", far.Leads)
	n.commit(far, later)
	n.Run(1200 * time.Millisecond)
	n.kill(n.replicas...)
	n.drop = nil
	n.failTwice(old, second)
	n.awaitPublished(later, 20*time.Second)
	if n.publishes(8, 20*time.Second); n.numberOf(earlier) != 0 {
		t.Errorf("the later change is in statement %d, and the earlier one in %d", n.numberOf(later), n.numberOf(earlier))
	}
}
