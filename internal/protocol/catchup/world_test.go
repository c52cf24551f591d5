package catchup

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

const (
	witnesses = 12
	far       = 100
	replica   = core.Peer("@replica")
	self      = core.Peer("w0") // the one that is behind
	trip      = 100 * time.Millisecond
)

// sample has 240 statements: batches at 1 and 61, and handovers at 120 and 150.
var sample = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Batch(3000)
	g.Grow(59)
	g.Batch(300)
	g.Grow(58)
	g.Handover()
	g.Grow(29)
	g.Handover()
	g.Grow(90)
	return g
})

// A node is the least machine that can hold a Catchup.
type node struct {
	*Catchup
	disk    *disk.Memory
	fetcher *fetch.Fetcher
}

func (n *node) Receive(from core.Peer, m wire.Message) {
	_ = n.fetcher.Receive(from, m) || n.Catchup.Receive(from, m)
}

func (n *node) Wake() time.Time { return core.Earliest(n.fetcher.Wake(), n.Catchup.Wake()) }

func (n *node) number() uint64 { return n.ledger.Head().Number }

// A world is a replica and witnesses, of which w1 and w2 are near to everyone.
type world struct {
	*testworld.World
	t     testing.TB
	log   *ledgertest.Log
	nodes map[core.Peer]*node
	// tamper sees each message after it has been through the codec.
	tamper  func(from, to core.Peer, m wire.Message) wire.Message
	asked   map[core.Peer]int // by self
	ledgers ledger.Config     // of the nodes that are started from now on
}

func witness(i int) core.Peer { return core.Peer(fmt.Sprint("w", i)) }

// newWorld puts self at one number, and all others at another.
func newWorld(t testing.TB, own, others uint64) *world { return worldOf(t, sample(), own, others) }

func worldOf(t testing.TB, log *ledgertest.Log, own, others uint64) *world {
	w := &world{World: testworld.New(1), t: t, log: log, nodes: map[core.Peer]*node{}, asked: map[core.Peer]int{}}
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m = testnet.Must(wire.Decode(wire.Encode(m)))
		if from == self {
			w.asked[to]++
		}
		if w.tamper != nil {
			m = w.tamper(from, to, m)
		}
		return m, trip / 2
	}
	w.start(self, log.Tips[0].Roster, own)
	w.start(replica, log.Tips[0].Roster, others)
	for i := 1; i < witnesses; i++ {
		w.start(witness(i), log.Tips[0].Roster, others)
	}
	return w
}

func (w *world) start(p core.Peer, pinned *cosign.Roster, head uint64) *node {
	return w.startOn(new(disk.Memory), p, pinned, head)
}

func (w *world) startOn(folder *disk.Memory, p core.Peer, pinned *cosign.Roster, head uint64) *node {
	n := &node{disk: folder}
	config := w.ledgers
	config.Trail = p.IsReplica() // as package authority has it
	l := testnet.Must(ledger.Open(n.disk, pinned, config))
	testnet.Must(0, w.log.Publish(l, head))
	w.Start(p, new(core.BLS), func(env core.Env) core.Machine {
		var located, visited []core.Peer
		n.fetcher = fetch.New(env, fetch.Config{Find: l.Find, Ledger: l, FS: n.disk})
		n.Catchup = New(env, Config{
			Ledger: l, Fetcher: n.fetcher, Replicas: []core.Peer{replica}, Far: far,
			Near:     func() []core.Peer { return []core.Peer{"w1", "w2"} },
			Locate:   func(peers ...core.Peer) { located = append(located, peers...) },
			Known:    func(p core.Peer) bool { return slices.Contains(located, p) },
			Visit:    func(peers ...core.Peer) { visited = append(visited, peers...) },
			CanVisit: func(p core.Peer) bool { return slices.Contains(visited, p) },
		})
		return n
	})
	w.nodes[p] = n
	return n
}

// reach has self catch up, and fails unless it gets there within a virtual time.
func (w *world) reach(number uint64, within time.Duration) {
	w.t.Helper()
	w.nodes[self].Reach(number, "")
	w.await(number, within)
}

func (w *world) await(number uint64, within time.Duration) {
	w.t.Helper()
	n, start := w.nodes[self], w.Now()
	w.Wake(self)
	if !w.RunUntil(within, func() bool { return n.number() >= number }) {
		w.t.Fatalf("at %d of %d after %v: %+v", n.number(), number, within, n.Status())
	}
	w.t.Logf("at %d after %v: %+v", n.number(), w.Now().Sub(start), n.Status())
	w.check()
}

// check fails if self holds anything wrong, and counts what it lacks.
func (w *world) check() int {
	w.t.Helper()
	incomplete, err := w.log.Check(w.nodes[self].ledger)
	if err != nil {
		w.t.Fatal(err)
	}
	return incomplete
}

// mend lets self fill its holes, and then expects it to fall silent.
func (w *world) mend() {
	w.t.Helper()
	w.Run(2 * time.Minute)
	s := w.nodes[self].Status()
	if n := w.check(); n > 0 || s.MissingStatements+s.MissingCertificates > 0 {
		w.t.Fatalf("%d numbers are incomplete: %+v", n, s)
	}
	if at := w.nodes[self].Wake(); !at.Equal(core.Never) {
		w.t.Errorf("it has something to do in %v", at.Sub(w.Now()))
	}
}

func (w *world) questions() (n int) {
	for _, count := range w.asked {
		n += count
	}
	return n
}
