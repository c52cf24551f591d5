package fetch

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testworld"
)

var leader = core.Replica("leader")

type machine struct{ *Fetcher }

func (m machine) Receive(from core.Peer, msg wire.Message) { m.Fetcher.Receive(from, msg) }

// A network is a leader that holds a blob, and witnesses that do not.
type network struct {
	*testworld.World
	data      []byte
	digest    cosign.Digest
	nodes     map[core.Peer]*Fetcher
	witnesses []core.Peer
	chunks    map[core.Peer]int // sent by each
	tamper    func(from core.Peer, m wire.Message) wire.Message
}

func newNetwork(witnesses int, config Config) *network {
	n := &network{World: testworld.New(1), data: make([]byte, 60*cosign.ChunkSize+1), nodes: map[core.Peer]*Fetcher{}, chunks: map[core.Peer]int{}}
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

func TestFetchFindsTheOnePeerThatHelps(t *testing.T) {
	n := newNetwork(5, Config{})
	n.Kill("w1")
	n.nodes["w2"].Put(n.data)
	n.tamper = corrupt("w2")
	n.nodes["w4"].config.Find = func(number uint64, _ cosign.Digest) []byte { return map[uint64][]byte{7: n.data}[number] }
	n.nodes["w0"].Fetch(n.digest, 7, n.witnesses)
	n.Wake("w0")
	if !n.RunUntil(4*time.Second, func() bool { return n.holds("w0") }) {
		t.Fatal("the blob was not fetched")
	}
	if n.chunks["w2"] > window {
		t.Errorf("the liar was asked for %d chunks", n.chunks["w2"])
	}
}

func TestGreedyPeerGetsOnlyItsShare(t *testing.T) {
	n := newNetwork(1, Config{})
	for range 1000 {
		n.nodes[leader].Receive("w0", &wire.Want{Digest: n.digest, Chunks: []int{0, 1, 2, 1 << 30}})
	}
	if queued := len(n.nodes[leader].server.waiting["w0"]); queued > 2*window {
		t.Errorf("%d chunks are queued for one peer", queued)
	}
}

func TestGreedyPeersCannotUseUpTheReads(t *testing.T) {
	n := newNetwork(8, Config{})
	server, reads := n.nodes["w0"], map[uint64]int{}
	server.config.Find = func(number uint64, _ cosign.Digest) []byte { reads[number]++; return nil }
	for range 1000 {
		for _, liar := range n.witnesses[2:] {
			server.Receive(liar, &wire.Want{Number: 1})
		}
	}
	server.Receive("w1", &wire.Want{Number: 2})
	server.Receive(leader, &wire.Want{Number: 2})
	if reads[1]*cosign.ChunkSize > readRate || reads[2] != 2 {
		t.Errorf("the liars got %d reads, and the two others %d", reads[1], reads[2])
	}
}

func TestABlobIsForgotten(t *testing.T) {
	n := newNetwork(1, Config{})
	n.Wake(leader)
	if n.Run(keptFor + time.Second); n.holds(leader) {
		t.Error("a blob that nobody wants is still in memory")
	}
}

func TestFetchOutlastsLostMessages(t *testing.T) {
	n := newNetwork(1, Config{})
	n.tamper = func(_ core.Peer, m wire.Message) wire.Message {
		if n.Rand.IntN(5) == 0 {
			return nil
		}
		return m
	}
	n.nodes["w0"].Fetch(n.digest, 0, []core.Peer{leader})
	if n.Wake("w0"); !n.RunUntil(20*time.Second, func() bool { return n.holds("w0") }) {
		t.Error("the blob was not fetched")
	}
}

func TestChunksWaitForTheLink(t *testing.T) {
	n := newNetwork(1, Config{})
	link := pacer.New(n.nodes[leader].env)
	n.nodes[leader].server.pacer = link
	for range 1000 { // three quarters of a second of the slowest link
		link.Send(&wire.Chunk{Data: make([]byte, cosign.ChunkSize)}, "elsewhere")
	}
	n.nodes["w0"].Fetch(n.digest, 0, []core.Peer{leader})
	n.Wake("w0")
	if n.Run(500 * time.Millisecond); n.chunks[leader] != 1000 {
		t.Fatalf("%d chunks were sent on a full link", n.chunks[leader]-1000)
	}
	if !n.RunUntil(3*time.Second, func() bool { return n.holds("w0") }) {
		t.Error("they did not follow")
	}
}

// A large change is acknowledged only when the other replicas have it.
func TestAReplicaFetchesQuicklyOverALossyPath(t *testing.T) {
	n, sent := newNetwork(0, Config{}), 0
	n.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if sent++; sent%50 == 0 {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	other := core.Replica("other")
	n.Start(other, nil, func(env core.Env) core.Machine {
		n.nodes[other] = New(env, Config{})
		return machine{n.nodes[other]}
	})
	n.data = bytes.Repeat(n.data, 20)
	n.digest = n.nodes[leader].Put(n.data)
	n.nodes[other].Fetch(n.digest, 0, []core.Peer{leader})
	n.Wake(other)
	if !n.RunUntil(2*time.Second, func() bool { return n.holds(other) }) {
		have, all := n.nodes[other].Progress()
		t.Errorf("after 2 s it has %d of %d bytes", have, all)
	}
}

// To have a large blob ready takes a peer's whole share of the reads for seconds.
func TestSmallBlobsDoNotPushOutALargeOne(t *testing.T) {
	n := newNetwork(3, Config{})
	server, loads := n.nodes["w0"], 0
	server.config.Find = func(number uint64, _ cosign.Digest) []byte {
		if number > 0 {
			return fmt.Append(nil, number)
		}
		loads++
		return n.data
	}
	for range 5 {
		server.Receive("w1", &wire.Want{Digest: n.digest})
		for number := uint64(1); number <= maxBlobs; number++ {
			server.Receive("w2", &wire.Want{Number: number, Digest: cosign.DigestOf(fmt.Append(nil, number))})
		}
		n.Run(time.Second)
	}
	if loads != 1 {
		t.Errorf("the large blob was read %d times", loads)
	}
}

// The other replica never gets the 40 smallest, which must not keep the rest from their turn.
func TestManyDownloadsWaitTheirTurn(t *testing.T) {
	n, other, blobs := newNetwork(0, Config{}), core.Replica("other"), map[cosign.Digest][]byte{}
	n.Start(other, nil, func(env core.Env) core.Machine {
		n.nodes[other] = New(env, Config{})
		return machine{n.nodes[other]}
	})
	var missing []cosign.Digest
	for i := range 3 * maxBlobs {
		data := n.data[i:]
		if i < 40 {
			data = n.data[i:][:len(n.data)/2]
		} else {
			blobs[cosign.DigestOf(data)] = data
		}
		missing = append(missing, cosign.DigestOf(data))
	}
	n.nodes[leader].config.Find = func(_ uint64, d cosign.Digest) []byte { return blobs[d] }
	for range 300 {
		for _, d := range missing {
			n.nodes[other].Fetch(d, 0, []core.Peer{leader})
		}
		n.Wake(other)
		n.Run(100 * time.Millisecond)
		missing = slices.DeleteFunc(missing, func(d cosign.Digest) bool { return n.nodes[other].Get(d) != nil })
	}
	if len(missing) != 40 || n.chunks[leader] > len(blobs)*61*11/10 {
		t.Errorf("%d of %d blobs are missing, after %d chunks", len(missing)-40, len(blobs), n.chunks[leader])
	}
}

func TestAWitnessThatAsksAgainIsQueuedOnce(t *testing.T) {
	n := newNetwork(1, Config{})
	for range 3 {
		n.nodes[leader].Receive("w0", &wire.Want{Digest: n.digest, Chunks: []int{0, 1}})
	}
	if queued := n.nodes[leader].server.queued; queued != 2 {
		t.Errorf("%d chunks are queued", queued)
	}
}

func TestABlobThatIsHashedInTheBackgroundIsFetchedInPlace(t *testing.T) {
	n := newNetwork(0, Config{FS: new(disk.Memory)})
	standby, data := core.Replica("standby"), bytes.Repeat(n.data, 2+core.InPlace/len(n.data))
	n.Start(standby, nil, func(env core.Env) core.Machine {
		n.nodes[standby] = New(env, Config{})
		return machine{n.nodes[standby]}
	})
	d := n.nodes[leader].Put(data)
	for i := 0; i < 200 && n.nodes[standby].Get(d) == nil; i++ {
		n.nodes[standby].Fetch(d, 0, []core.Peer{leader})
		n.Wake(standby)
		n.Run(time.Second)
	}
	if !bytes.Equal(n.nodes[standby].Get(d), data) {
		t.Errorf("%d of %d bytes have come", n.nodes[standby].ProgressOf(d), d.Size)
	}
}

// F1793: each retry went to the first source, and came before the fetcher would have asked another.
func TestRetriesGoToEachSourceInTurn(t *testing.T) {
	n := newNetwork(3, Config{})
	d := n.nodes[leader].Put([]byte("one chunk"))
	n.Kill("w1")
	n.Kill("w2")
	for range 3 {
		n.nodes["w0"].Fetch(d, 0, []core.Peer{"w1", "w2", leader})
		n.nodes["w0"].Retry(d, 300*time.Millisecond)
		n.Wake("w0")
		n.Run(300 * time.Millisecond)
	}
	if n.nodes["w0"].Get(d) == nil {
		t.Error("three tries have not found the third source")
	}
}

func TestSilentSourcesCannotKeepOneThatHasFailedOnceFromBeingAsked(t *testing.T) {
	n := newNetwork(17, Config{})
	n.data = n.data[:cosign.ChunkSize]
	n.digest = n.nodes[leader].Put(n.data)
	n.tamper = func(from core.Peer, m wire.Message) wire.Message {
		if from == "w0" || from == leader && n.chunks[leader] > 1 {
			return m
		}
		return nil
	}
	n.nodes["w0"].Fetch(n.digest, 0, append(slices.Clone(n.witnesses), leader))
	n.Wake("w0")
	if !n.RunUntil(25*time.Second, func() bool { return n.holds("w0") }) {
		t.Errorf("the holder was asked %d times", n.chunks[leader])
	}
}
