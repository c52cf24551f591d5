package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// F1500: one standby lacks the waiting changes, and leaders are deposed one after another.
func TestRepeatedChangesArePublishedOnceThroughManyHandDowns(t *testing.T) {
	t.Parallel()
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

// Its sender may have sent a later change to the same names since.
func TestAQueueEndsWithItsLeader(t *testing.T) {
	t.Parallel()
	for name, all := range map[string]bool{"the leader dies": false, "all restart": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			n.holdBatch()
			old, c := n.leader(), n.change("a7")
			n.must(n.offerWith(old, nil, c))
			n.Run(time.Second)
			n.kill(old)
			if all {
				n.kill(n.running()...)
				n.start(n.replicas...)
			}
			n.drop = nil
			n.publishes(5, 10*time.Second)
			for _, r := range n.running() {
				n.must(n.call(r, r.CatchUp))
				if err := r.Lacks(c.ID); err != nil {
					t.Errorf("%s does not say that the change is gone: %v", r.peer, err)
				}
			}
		})
	}
}

// No leader takes it meanwhile, and then its sender hangs up.
func TestARequestEndsWithItsSender(t *testing.T) {
	n := newNetwork(t, 3)
	r, c := n.followers()[0], n.change("a")
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Forward); return is }
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	err := n.call(r, func(done func(error)) {
		r.Take(s, done)
		n.Run(time.Second)
		r.Abandon(s)
		r.Abandon(s)
		n.drop = nil
	})
	if n.publishes(5, 10*time.Second); !errors.Is(err, authority.ErrUnavailable) || n.numberOf(c) != 0 {
		t.Errorf("it has ended with %v, and is in statement %d", err, n.numberOf(c))
	}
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

// F1788: a standby misses the first piece of a new leader's feed, and then succeeds that leader.
func TestRepeatedChangesKeepTheirOrderThoughAPieceOfTheFeedIsLost(t *testing.T) {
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
