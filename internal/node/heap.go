package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"halden.example/halden/internal/ledger"
)

// keepHeapSmall trades a little time for memory. Most of a witness's heap is the
// snapshot and the roster, which stay, and a statement leaves little garbage. By
// default that garbage would pile up until it had doubled the heap. Catching up is
// different, so this waits until the log has moved a few times.
func keepHeapSmall(ctx context.Context, l *ledger.Ledger) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// Not the same number everywhere, for those that share a machine.
	for range 3 + rand.N(7) {
		select {
		case <-l.Changed():
		case <-ctx.Done():
			return
		}
	}
	debug.SetGCPercent(25)
	debug.FreeOSMemory()

	// A busy log makes so much garbage that time is dearer than memory. Going back
	// and forth would be dearest, for each time the pages are returned and fetched again.
	allocated := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var busyUntil time.Time
	for metrics.Read(allocated); ; {
		before, percent := allocated[0].Value.Uint64(), 25
		select {
		case <-time.After(4 * time.Second):
		case <-ctx.Done():
			return
		}
		if metrics.Read(allocated); allocated[0].Value.Uint64()-before > 1<<20 {
			busyUntil = time.Now().Add(time.Minute)
		}
		if time.Now().Before(busyUntil) {
			percent = 80
		}
		debug.SetGCPercent(percent)
	}
}
