package witness

import (
	"runtime"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// An offerer is a replica that serves its batches, but says that it lacks the last chunk of each.
type offerer struct {
	env     core.Env
	batches map[cosign.Digest]*fetch.Fetcher
}

func (o *offerer) Receive(from core.Peer, m wire.Message) {
	if want, ok := m.(*wire.Want); ok {
		if o.batches[want.Digest].Receive(from, m); len(want.Chunks) == 1 {
			o.env.Net.Send(&wire.Lack{Digest: want.Digest}, from)
		}
	}
}

func (o *offerer) Wake() time.Time {
	next := core.Never
	for _, f := range o.batches {
		next = core.Earliest(next, f.Wake())
	}
	return next
}

func heapInUseMiB() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc >> 20)
}

// An offer needs no stamp, and nothing bounds the bytes of all that are offered. So whoever has a
// replica's transport key, as a removed replica has for a week, makes a witness hold 32 batches of
// up to 256 MiB for as long as it likes: 8 GiB. Here they are of 32 MiB, to spare the test's machine.
func TestBugOffersFillAWitnesssMemory(t *testing.T) {
	if knownbug.Open(t, "F61") {
		return
	}
	const size = 32 << 20
	for name, batches := range map[string]int{"control, one batch": 1, "32 batches": 32} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, removed := n.nodes[0], core.Replica("removed")
			n.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if c, ok := m.(*wire.Chunk); ok {
					if c.Index == size/cosign.ChunkSize-1 {
						return nil, 0
					}
					m, _ = wire.Decode(wire.Encode(m)) // the witness gets bytes of its own
				}
				return m, time.Millisecond
			}
			thief := &offerer{batches: map[cosign.Digest]*fetch.Fetcher{}} // it has no key of the authority's
			n.Start(removed, nil, func(env core.Env) core.Machine { thief.env = env; return thief })
			junk := make([]byte, size+batches)
			for i := range junk {
				junk[i] = byte(i * i >> 9)
			}
			before := heapInUseMiB()
			for i := range batches + 60 {
				if i < batches { // one more each second
					f := fetch.New(thief.env, fetch.Config{})
					thief.batches[f.Put(junk[i:][:size])] = f
				}
				for d := range thief.batches {
					thief.env.Net.Send(&wire.Offer{Batch: d, Sent: 1}, w.name)
				}
				n.Run(time.Second)
			}
			have, _ := w.fetcher.Progress()
			grown := heapInUseMiB() - before
			if t.Logf("%d MiB are held", have>>20); have > 2*cosign.MaxBatch {
				t.Errorf("the witness holds %d MiB that no statement names, and the heap has grown by %d MiB", have>>20, grown)
			}
			runtime.KeepAlive(n)
		})
	}
}
