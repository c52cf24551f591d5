package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The leader's link loses 60%, but by luck none of the beats to one standby, or of its answers. The other two
// replicas are sound, so every tick is covered.
func TestALossyLeaderWithLuckyBeatsIsNotLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		n := newSeeded(t, seed, 3)
		leader, lucky := n.leader().peer, n.followers()[0].peer
		n.untilPhase(100 * time.Millisecond)
		n.drop = func(from, to core.Peer, m wire.Message) bool {
			switch m.(type) {
			case *wire.Beat, *wire.Copied:
				if from == lucky || to == lucky {
					return false
				}
			}
			return (from == leader || to == leader) && n.Rand.IntN(100) < 60
		}
		var longest time.Duration
		for range 6 {
			since := n.Now()
			n.publishes(1, time.Minute)
			longest = max(longest, n.Now().Sub(since))
		}
		if n.drop = nil; longest > n.config.Interval+3*time.Second {
			t.Fatalf("with seed %d, nothing was published for %v", seed, longest)
		}
	}
}
