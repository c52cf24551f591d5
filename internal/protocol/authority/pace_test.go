package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The leader turns deaf, so it goes on drafting, and the replica that takes over has no plan with those drafts.
func TestALeaderWithoutThePlanServesNoTickTwice(t *testing.T) {
	t.Parallel()
	for phase := 150 * time.Millisecond; phase < time.Second; phase += 200 * time.Millisecond {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.untilPhase(500 * time.Millisecond)
			far, head, tick := n.followers()[0], n.head(), n.Now().Truncate(time.Second)
			n.untilPhase(phase)
			deaf := func(p core.Peer) bool { return p.IsReplica() && p != far.peer }
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return !deaf(from) && deaf(to) || deaf(from) && to == far.peer
			}
			n.await(15*time.Second, "eight statements", func() bool {
				if due := head + uint64(n.Now().Sub(tick)/time.Second); uint64(len(n.stamped)) > due {
					t.Fatalf("%d statements are due, and %d are stamped", due, len(n.stamped))
				}
				return far.head() >= head+8
			})
		})
	}
}
