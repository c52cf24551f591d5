package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1500: one standby lacks the waiting changes, and leaders are deposed before they have gathered them.
func TestWaitingChangesOutlastManyHandDownsInARow(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n := newSeeded(t, seed, 3)
			var cut core.Peer
			behind := n.followers()[seed%2].peer
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				switch m.(type) {
				case *wire.Taken, *wire.Chunk:
					if to == behind {
						return true
					}
				}
				return !from.IsReplica() || !to.IsReplica() || from == cut || to == cut
			}
			n.Run(4 * time.Second) // no more statements are drafted
			for range 5 {
				n.commit(n.leader(), n.change("a"))
			}
			for range 6 {
				for _, r := range n.replicas {
					if r.Status().Leading {
						cut = r.peer
					}
				}
				n.Run(time.Duration(450+n.Rand.IntN(500)) * time.Millisecond)
				cut = ""
				n.Run(time.Duration(n.Rand.IntN(400)) * time.Millisecond)
			}
			n.drop = nil
			n.recovers()
			n.publishes(5, 10*time.Second)
		})
	}
}

// The others could go on without such a change, though no disk is lost.
func TestTheLastReplicaSaysOfNoChangeThatItIsWaiting(t *testing.T) {
	n := newNetwork(t, 3)
	last := n.leader()
	n.kill(n.followers()...)
	n.publishes(4, 10*time.Second)
	n.commit(last, n.change("published"))
	n.silenceWitnesses()
	c := n.change("waiting")
	if n.submit(last, c) == nil {
		t.Error("it is acknowledged")
	}
	n.drop = nil
	n.insist(c)
}

// No statement is made, so the leader has no reason of its own for a new plan.
func TestAReplicaThatRestartsWithTheLastPlanServesInAnOutage(t *testing.T) {
	n := newNetwork(t, 3)
	n.silenceWitnesses()
	n.Run(6 * time.Second)
	r := n.followers()[0]
	n.kill(r)
	n.start(r)
	n.await(3*time.Second, "it to serve", r.Serving)
	n.drop = nil
}

// F1788: a standby misses the first piece of what a new leader has inherited, and then succeeds that leader.
func TestWaitingChangesKeepTheirOrderThoughAPieceOfTheFeedIsLost(t *testing.T) {
	n := newNetwork(t, 3)
	first := n.leader()
	n.silenceWitnesses()
	n.Run(4 * time.Second) // no more statements are drafted
	for range 150 {
		n.must(n.submit(first, n.change("a")))
	}
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		piece, ok := m.(*wire.Taken)
		return ok && piece.First == 1 || !from.IsReplica() || !to.IsReplica()
	}
	n.kill(first)
	n.Run(time.Second)
	n.kill(n.leader())
	n.drop = nil
	n.start(first)
	n.recovers()
	n.publishes(5, 10*time.Second)
}
