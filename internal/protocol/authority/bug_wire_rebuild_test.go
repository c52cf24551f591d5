package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// While liars hold its room, a node's transport takes no message of over 32 KiB from any witness: see
// TestBugFiveLiarsShutOutEveryLargeMessage. Three statements of 11 KB make such a run, and replay never asks
// for less. With these 7 witnesses its open questions also fill every window of the jump, so a rebuild never
// ends. With 40 or 200 it takes 17 s in place of 1.5. A cure in the transport makes this test moot.
func TestBugLiarsWhoHoldTheRoomHoldUpARebuild(t *testing.T) {
	if knownbug.Open(t, "F72") {
		return
	}
	for name, room := range map[string]int{"control": wire.MaxSize, "32 KiB": 32 << 10} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			var names []string
			for i := range 48 {
				names = append(names, fmt.Sprint("n", i))
			}
			for range 60 { // about 11 KB a statement
				n.untilPhase(100 * time.Millisecond)
				n.insist(n.change(names...))
			}
			n.publishes(3, 5*time.Second)
			head, began, refused := n.head(), n.Now(), map[string]int{}
			n.wipe(n.replicas...)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				if from.IsReplica() || !to.IsReplica() || wire.KindOf(m) == nil || len(wire.Encode(m)) <= room {
					return false
				}
				refused[wire.KindOf(m).Name]++
				return true
			}
			n.config.Rebuild = true
			n.start(n.replicas...)
			if !n.RunUntil(10*time.Minute, func() bool { return n.head() > head }) {
				t.Errorf("after ten minutes the replicas are at statement %d of %d; refused: %v", n.head(), head, refused)
			}
			t.Logf("it took %v", n.Now().Sub(began))
			n.drop = nil
			n.Run(30 * time.Second)
		})
	}
}
