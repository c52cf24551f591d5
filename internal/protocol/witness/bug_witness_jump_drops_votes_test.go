package witness

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
)

// A witness signs statements, loses power before its ledger is synced, and comes back so late that
// it jumps. The statements are in its record, and nowhere else on its disk. It does not put them in
// the hole that the jump leaves, and settle drops their votes, because the head has passed them.
func TestBugAJumpDropsWhatTheWitnessSigned(t *testing.T) {
	if knownbug.Open(t, "F28") {
		return
	}
	for name, far := range map[string]int{"control, which replays": 512, "jumps": 20} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, others := n.nodes[0], n.nodes[1:]
			w.config.Far = far
			signed := n.advance(n.genesis, 5, n.nodes...)
			if len(w.released) != 5 {
				t.Fatalf("it has signed %v", w.released)
			}
			n.Kill(w.name)
			head := n.advance(signed, 40, others...)

			// Its peers are gone as soon as it has their head.
			n.lose = func(from, to core.Peer, _ wire.Message) bool {
				return (from == w.name || to == w.name) && w.Ledger().Head().Number == head.Number
			}
			w.disk = w.disk.Clone()
			w.disk.Crash(nil)
			n.start(w)
			if !n.RunUntil(10*time.Second, func() bool { return w.Ledger().Head().Number == head.Number }) {
				t.Fatalf("it has not caught up: %+v", w.Status())
			}
			w.settleAt = 0
			n.Run(time.Minute)

			n.restart(w, w.disk)
			for number := uint64(1); number <= signed.Number; number++ {
				if _, err := w.Ledger().Payload(number); err != nil {
					t.Fatalf("it signed statement %d, has %d votes left and %d holes, and its ledger says: %v",
						number, len(w.record.votes), w.Ledger().Holes(ledger.Statements), err)
				}
			}
		})
	}
}
