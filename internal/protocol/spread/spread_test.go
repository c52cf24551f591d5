package spread

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testworld"
)

var leader = core.Replica("leader")

type machine struct{ *Spread }

func (m machine) Receive(from core.Peer, msg wire.Message) { m.Spread.Receive(from, msg) }

// A network is a leader that holds a batch, and witnesses that do not.
type network struct {
	*testworld.World
	data      []byte
	digest    cosign.Digest
	nodes     map[core.Peer]*Spread
	witnesses []core.Peer
	chunks    map[core.Peer]int // sent by each
	tamper    func(from core.Peer, m wire.Message) wire.Message
}

func newNetwork(witnesses int, config Config) *network {
	n := &network{World: testworld.New(1), data: make([]byte, 60*cosign.ChunkSize+1), nodes: map[core.Peer]*Spread{}, chunks: map[core.Peer]int{}}
	for i := range n.data {
		n.data[i] = byte(n.Rand.Uint32())
	}
	n.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Chunk); ok {
			n.chunks[from]++
		}
		if n.tamper != nil {
			m = n.tamper(from, m)
		}
		return m, time.Duration(20+n.Rand.IntN(20)) * time.Millisecond
	}
	for i := range witnesses {
		n.witnesses = append(n.witnesses, core.Peer(fmt.Sprint("w", i)))
	}
	for _, p := range append(slices.Clone(n.witnesses), leader) {
		n.Start(p, nil, func(env core.Env) core.Machine {
			n.nodes[p] = New(env, config)
			return machine{n.nodes[p]}
		})
	}
	n.digest = n.nodes[leader].Put(n.data)
	return n
}

// offer offers the batch every second, until so many hold it.
func (n *network) offer(holders, seconds int) bool {
	var routes Routes
	for _, p := range n.witnesses {
		routes.Witnesses = append(routes.Witnesses, wire.Contact{Name: string(p)})
	}
	for range seconds {
		n.nodes[leader].Offer(n.digest, routes)
		n.Wake(leader)
		if n.RunUntil(time.Second, func() bool { return n.nodes[leader].Holders(n.digest) >= holders }) {
			return true
		}
	}
	return false
}

func (n *network) holds(p core.Peer) bool { return bytes.Equal(n.nodes[p].Get(n.digest), n.data) }

func corrupt(liars ...core.Peer) func(core.Peer, wire.Message) wire.Message {
	return func(from core.Peer, m wire.Message) wire.Message {
		c, ok := m.(*wire.Chunk)
		if !ok || !slices.Contains(liars, from) {
			return m
		}
		bad := *c
		bad.Data = make([]byte, len(c.Data))
		return &bad
	}
}

func TestNoNodeSendsManyCopies(t *testing.T) {
	n := newNetwork(300, Config{})
	if !n.offer(300, 1) || !n.holds("w299") {
		t.Fatal("the witnesses do not hold the batch")
	}
	for p, chunks := range n.chunks {
		if copies := chunks / 61; p == leader && chunks != seeds*61 || p != leader && copies > 2*maxSupplied/suppliersEach {
			t.Errorf("%s sent %d chunks of 61", p, chunks)
		}
	}
}

func TestSpreadingOutlastsDeadSeedsAndLyingOnes(t *testing.T) {
	n := newNetwork(100, Config{})
	dead := append(slices.Clone(n.witnesses[:seeds/2]), "w50")
	for _, p := range dead {
		n.Kill(p)
	}
	n.tamper = corrupt(n.witnesses[seeds/2 : seeds]...)
	if !n.offer(100-len(dead), 6) {
		t.Fatalf("only %d hold the batch", n.nodes[leader].Holders(n.digest))
	}
	for _, p := range n.witnesses {
		if !slices.Contains(dead, p) && !n.holds(p) {
			t.Errorf("%s does not hold the batch", p)
		}
	}
}

// A quarter say at once that they hold the batch, and so are named as suppliers.
// Then they send just enough not to be given up.
func TestSpreadingOutlastsSuppliersThatTrickle(t *testing.T) {
	const witnesses = 900 // enough for most to be offered it after the liars have answered
	n := newNetwork(witnesses, Config{})
	liars, lastAt, honest := map[core.Peer]bool{}, map[[2]core.Peer]time.Time{}, n.Path
	for _, i := range n.Rand.Perm(witnesses)[:witnesses/4] {
		liars[n.witnesses[i]] = true
	}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, want := m.(*wire.Want); want && liars[from] {
			n.nodes[leader].Receive(from, &wire.Have{Digest: n.digest})
		}
		if _, chunk := m.(*wire.Chunk); chunk && liars[from] && !liars[to] {
			pair := [2]core.Peer{from, to}
			wait := max(0, lastAt[pair].Sub(n.Now())) + silentAfter/2
			lastAt[pair] = n.Now().Add(wait)
			return m, wait
		}
		return honest(from, to, m)
	}
	if !n.offer(len(liars)+witnesses*7/10, 3) {
		t.Fatalf("only %d honest witnesses hold the batch", n.nodes[leader].Holders(n.digest)-len(liars))
	}
}

func TestSpreadingOutlastsLostMessages(t *testing.T) {
	n := newNetwork(100, Config{})
	n.tamper = func(_ core.Peer, m wire.Message) wire.Message {
		if n.Rand.IntN(10) == 0 {
			return nil
		}
		return m
	}
	if !n.offer(100, 25) {
		t.Fatalf("only %d hold the batch", n.nodes[leader].Holders(n.digest))
	}
}

func TestOfferedBatchWaitsForALull(t *testing.T) {
	busyFor := 100 * time.Millisecond
	n := newNetwork(2, Config{BusyFor: func() time.Duration { return busyFor }})
	n.nodes["w1"].Fetch(n.digest, 7, []core.Peer{leader}) // a statement is waiting here
	if n.Wake("w1"); n.offer(1, 2) || n.holds("w0") || !n.holds("w1") {
		t.Fatal("the busy witnesses did the wrong work")
	}
	if busyFor = 0; !n.offer(2, 1) {
		t.Fatal("the lull went unused")
	}
}

func TestNotAHolderUntilItIsOnDisk(t *testing.T) {
	diskError := errors.New("the disk is full")
	n := newNetwork(3, Config{Keep: func(cosign.Digest, []byte) error { return diskError }})
	if n.offer(1, 5) {
		t.Fatal("a witness claimed a batch that it could not store")
	}
	if diskError = nil; !n.offer(3, 5) {
		t.Fatal("the witnesses did not recover")
	}
}

func TestFetchFindsTheOnePeerThatHelps(t *testing.T) {
	n := newNetwork(5, Config{})
	n.Kill("w1")
	n.nodes["w2"].Put(n.data)
	n.tamper = corrupt("w2")
	n.nodes["w4"].config.Find = func(number uint64, _ cosign.Digest) []byte { return map[uint64][]byte{7: n.data}[number] }
	n.nodes["w0"].Fetch(n.digest, 7, n.witnesses)
	n.Wake("w0")
	if !n.RunUntil(4*time.Second, func() bool { return n.holds("w0") }) {
		t.Fatal("the batch was not fetched")
	}
	if n.chunks["w2"] > window {
		t.Errorf("the liar was asked for %d chunks", n.chunks["w2"])
	}
}

func TestOnlyTheAuthorityOffers(t *testing.T) {
	n := newNetwork(2, Config{})
	n.nodes["w0"].Receive("w1", &wire.Offer{Digest: n.digest, Suppliers: []wire.Contact{{Name: "w1"}}})
	if len(n.nodes["w0"].batches) > 0 {
		t.Error("a witness's offer was taken up")
	}
}

func TestGreedyPeerGetsOnlyItsShare(t *testing.T) {
	n := newNetwork(1, Config{})
	for range 1000 {
		n.nodes[leader].Receive("w0", &wire.Want{Digest: n.digest, Chunks: []int{0, 1, 2, 1 << 30}})
	}
	if queued := len(n.nodes[leader].server.queue); queued > 2*window {
		t.Errorf("%d chunks are queued for one peer", queued)
	}
}

func TestBatchIsForgotten(t *testing.T) {
	n := newNetwork(1, Config{})
	n.Wake(leader)
	if n.Run(keptFor + time.Second); n.holds(leader) {
		t.Error("a batch that nobody wants is still in memory")
	}
}
