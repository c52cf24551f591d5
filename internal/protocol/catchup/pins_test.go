package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// F5088: peers ask for the snapshot of each statement, and no two of those share any memory.
func TestPinsAreBoundedByTheirMemory(t *testing.T) {
	const zone = 13 << 20
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.RewriteLargeNames(zone, 11)
	w := worldOf(t, g, 0, 0)
	server := w.nodes["w1"]
	for head := uint64(1); head <= g.Head().Number; head++ {
		testnet.Must(0, g.Publish(server.ledger, head))
		if server.server.pin(w.Now(), head) == nil || server.server.pin(w.Now(), 1) == nil {
			t.Fatalf("at %d, the head or the first pin is not served", head)
		}
	}
	if held := len(server.server.pins) * zone; held > pinnedBytes+zone {
		t.Errorf("the pins hold %d MiB", held>>20)
	}
	server.server.wake(w.Now().Add(pinnedFor + time.Second))
	server.server.pin(w.Now(), g.Head().Number)
	if len(server.server.pins) != 1 {
		t.Errorf("%d pins, once the earlier ones have ended", len(server.server.pins))
	}
}
