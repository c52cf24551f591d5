package witness

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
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
	prereq.Long(t)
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

// A dishonest authority stamps a chain of statements, each with a large batch, and certifies none.
func TestThePoolHoldsFewLargeBatches(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip, tips := n.nodes[0], n.genesis, []*ledger.Tip{}
	for i := range 2 * cosign.Window {
		c := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i))}
		for name := range 40 {
			c.Edits = append(c.Edits, snapshot.Edit{
				Op: snapshot.Add, Name: testnet.Must(snapshot.ParseName(fmt.Sprintf("n%d.c%d.", name, i))), Type: 65280,
				Records: []snapshot.Record{{Type: 65280, TTL: 60, Data: make([]byte, 60_000)}},
			})
		}
		tip = must(tip.Next(snapshot.AppendChange(nil, c), nil, nil))
		tips = append(tips, tip)
		w.fetcher.Put(tip.Batch)
		n.propose(tip, w)
	}
	holders := slices.DeleteFunc(slices.Clone(w.candidates.All()), func(c *candidates.Candidate) bool { return c.Tip == nil })
	if len(holders) != cosign.Window {
		t.Errorf("%d candidates hold a batch of %d bytes", len(holders), len(tip.Batch))
	}
	n.send(n.certificate(tips[cosign.Window-1]), w)
	n.wantPiece(w, n.propose(tip, w))
}

// 500 liars ask what is pending twice a second, as their budget allows, while a whole window is.
func TestAnswersOfWhatIsPendingDoNotFillTheLink(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], n.genesis
	for i := range cosign.Window {
		tip = must(tip.Next(nil, snapshot.AppendChange(nil, snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i)), Edits: []snapshot.Edit{{
			Op: snapshot.Add, Name: testnet.Must(snapshot.ParseName(fmt.Sprintf("n%d.", i))), Type: 65280,
			Records: []snapshot.Record{{Type: 65280, TTL: 60, Data: make([]byte, payload.MaxEnclosed-100)}},
		}}}), nil))
		n.wantPiece(w, n.propose(tip, w))
	}
	sent := map[core.Peer]int{}
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.Pending); ok {
			sent[to] += wire.CostOf(m)
		}
		return false
	}
	for range 2 * 20 {
		for i := range 500 {
			w.Receive(core.Peer(fmt.Sprint("liar", i)), new(wire.AskPending))
		}
		n.Run(time.Second / 2)
	}
	w.Receive("honest", new(wire.AskPending))
	all := 0
	for _, bytes := range sent {
		all += bytes
	}
	if mbit := all * 8 / 20 / 1e6; mbit > 33 || sent["honest"] == 0 {
		t.Errorf("the liars drew %d Mbit/s, and an honest peer got %d bytes", mbit, sent["honest"])
	}
}
