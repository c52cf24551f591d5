package node

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// Every one to two times this long, a witness looks at its garbage, and collects it
	// if it has come to a fifth of what is live, and to leastGarbage. A quiet log makes that in half a minute.
	lookEvery    = 2 * time.Second
	leastGarbage = 2 << 20
	// A collection costs the same however little it frees: 4 ms on a busy log, which makes a
	// fifth in a second. So garbage alone starts none sooner than this after the last.
	leastGap = 5 * time.Second
	// It waits for a certificate to do so, but no longer than this.
	stalled = 5 * time.Second
	// Go's own trigger is left for what cannot wait. It is far enough away for a batch
	// to be applied, which makes almost no garbage, without a collection in the middle.
	// But Go keeps that much memory, so on a large heap it is only so many bytes away.
	mostPercent, leastPercent = 150, 25
	headroom                  = 48 << 20
)

// gcPercent is the collector's setting for a heap with so many live bytes.
func gcPercent(live uint64) int {
	return int(max(leastPercent, min(100*headroom/max(live, 1), mostPercent)))
}

// keepHeapSmall collects garbage early, and between rounds. Most of a witness's heap is
// the snapshot and the roster, which stay. By default garbage would pile up until it had
// doubled the heap, and be collected when the next was made: while a proposal waits.
// Just after a certificate, nothing does.
//
// Witnesses that share a machine all make the same garbage, so every wait is partly random.
func keepHeapSmall(ctx context.Context, l *ledger.Ledger) {
	if os.Getenv("GOGC") != "" {
		return
	}
	// Catching up is different, so this waits until the log has moved a few times.
	for moves := 3 + rand.N(7); moves > 0; {
		select {
		case <-l.Changed():
			moves--
		case <-bulk.Grown():
			whileMapped(ctx, 100, headroom/2)
		case <-ctx.Done():
			return
		}
	}
	percent := mostPercent
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()

	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	for next, collected := time.Now(), time.Now(); ; {
		select {
		case <-l.Changed():
		case <-time.After(stalled):
		case <-bulk.Grown():
			whileMapped(ctx, percent, headroom/2)
		case <-ctx.Done():
			return
		}
		if time.Now().Before(next) {
			continue
		}
		next = time.Now().Add(lookEvery + rand.N(lookEvery))
		metrics.Read(heap)
		live, all, free := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		if p := gcPercent(live); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
		// What a large batch leaves behind, Go would take minutes to give back. And one
		// that has died since the last collection still counts as live.
		bloated := free > headroom || live > headroom && time.Since(collected) > 5*lookEvery
		littered := all > live+max(live/5, leastGarbage) && time.Since(collected) > leastGap
		// The pause lets the certificate be passed on first.
		if !bloated && !littered || !await(ctx, time.After(20*time.Millisecond+rand.N(200*time.Millisecond))) {
			continue
		}
		if collected = time.Now(); free > headroom {
			debug.FreeOSMemory()
		} else {
			runtime.GC()
		}
	}
}

// LimitGarbage is for a replica or a resolver, and runs until ctx ends. By default garbage may come to as much as is live, and while a version of a large
// zone passes that is gigabytes. Those have few pointers, so more collections cost little. It allows ample bytes, or an eighth of what is live.
func LimitGarbage(ctx context.Context, ample uint64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent := 100; os.Getenv("GOGC") == ""; {
		select {
		case <-time.After(time.Second):
		case <-bulk.Grown():
			whileMapped(ctx, percent, int64(min(ample, 2*headroom)))
		case <-ctx.Done():
			return
		}
		metrics.Read(live)
		if p := int(max(leastPercent/2, min(100*ample/max(live[0].Value.Uint64(), 1), 100))); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
	}
}

// whileMapped paces the collector until no [bulk] memory is left, and then sets it to after. Go takes that
// memory for live, and would allow garbage in proportion.
func whileMapped(ctx context.Context, after int, ample int64) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, collected := after, time.Now(); bulk.Mapped() > 0 && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		metrics.Read(heap)
		if p := mappedPercent(int64(heap[0].Value.Uint64()), bulk.Mapped(), ample); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
		if time.Since(collected) > leastGap { // only a collection frees a file
			runtime.GC()
			collected = time.Now()
		}
	}
	debug.SetGCPercent(after)
	debug.FreeOSMemory()
}

// mappedPercent allows garbage of ample bytes, or an eighth of what is live in plain memory.
func mappedPercent(live, mapped, ample int64) int {
	return int(max(1, min(max(100*ample, leastPercent/2*(live-mapped))/max(live, mapped, 1), 100)))
}

// allocate is for [core.Work].
func allocate(size int) <-chan []byte {
	made := make(chan []byte, 1)
	go func() { made <- bulk.Make(size) }()
	return made
}

// await reports whether c had a value, or was closed, before ctx ended.
func await[T any](ctx context.Context, c <-chan T) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}
