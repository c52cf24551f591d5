package transport

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/knownbug"
)

// A leader's pacer fills 90 of the 100 Mbit/s that promise 5 asks for, and leaves a tenth for all that is
// not paced. Detours are not paced, and liars who send each other full packets that way take most of the link.
func TestBugDetoursTakeTheLeadersLink(t *testing.T) {
	if knownbug.Open(t, "F80") {
		return
	}
	for _, liars := range []int{25, 500} {
		t.Run(fmt.Sprint(liars, " liars"), func(t *testing.T) {
			_, b, r := apart(t)
			r.with(b.self, func(p *peer) { p.proven = true }) // a liar answers pings
			frame := make([]byte, packetSize-overhead)
			frame[0] = detourFrame
			copy(frame[1:], b.id[:])
			const seconds, perSecond = 20, 8000
			start, before := time.Now(), uint64(0)
			for i := range seconds * perSecond {
				if i == seconds*perSecond/2 { // what was saved up has mostly been spent
					before = r.Stats().BytesSent
				}
				r.receiveDetour(core.Peer(fmt.Sprint("w", i%liars)), frame, start.Add(time.Duration(i)*time.Second/perSecond))
			}
			if mbit := float64(r.Stats().BytesSent-before) * 8 / 1e6 / (seconds / 2); mbit > 10 {
				t.Errorf("the replica sends %.0f Mbit/s for the liars, which its pacer knows nothing of", mbit)
			}
		})
	}
}
