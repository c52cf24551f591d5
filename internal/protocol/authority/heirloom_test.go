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
