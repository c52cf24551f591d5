// Package testworld runs a few machines on virtual time, for tests of one package.
// The lab's simulator does the same for the whole system, with far more faults.
package testworld

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

var start = time.Unix(1_800_000_000, 0)

// A World is a clock, and a network between machines.
type World struct {
	// Path decides the fate of each message. It may return another in its place,
	// or nil to lose it. By default every message takes 10 ms.
	Path func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration)
	Rand *rand.Rand
	// Trace, if not nil, gets the time, the ends and the bytes of every message that is sent.
	Trace io.Writer

	now    atomic.Int64 // the time since start. A server's goroutines may read the clock while the world runs
	nodes  map[core.Peer]*node
	bursts map[arrival][]letter
	events events
	count  int
}

// New returns an empty world, at the start of a second.
func New(seed uint64) *World {
	return &World{
		Path:   func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) { return m, 10 * time.Millisecond },
		Rand:   rand.New(rand.NewPCG(seed, 0)),
		nodes:  map[core.Peer]*node{},
		bursts: map[arrival][]letter{},
	}
}

// Now implements [core.Clock].
func (w *World) Now() time.Time { return start.Add(time.Duration(w.now.Load())) }

// Wall implements [core.Clock].
func (w *World) Wall() time.Time { return w.Now() }

// Start runs the machine that build returns as p, in place of any earlier one.
func (w *World) Start(p core.Peer, crypto core.Crypto, build func(core.Env) core.Machine) {
	n := &node{world: w, self: p, wakeAt: core.Never}
	w.nodes[p] = n
	n.machine = build(core.Env{Self: p, Clock: w, Net: n, Crypto: crypto, Rand: w.Rand, Log: slog.New(slog.DiscardHandler)})
	w.Wake(p)
}

// Kill ends the machine p.
func (w *World) Kill(p core.Peer) { delete(w.nodes, p) }

// Wake wakes p, as a test must after it has called the machine itself.
func (w *World) Wake(p core.Peer) {
	n := w.nodes[p]
	if at := n.machine.Wake(); at.Before(n.wakeAt) {
		n.wakeAt = at
		w.after(at.Sub(w.Now()), func() {
			if w.nodes[p] == n && n.wakeAt.Equal(at) {
				n.wakeAt = core.Never
				w.Wake(p)
			}
		})
	}
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil lets time pass until done, or for d at most, and reports which.
func (w *World) RunUntil(d time.Duration, done func() bool) bool {
	end := w.Now().Add(d)
	for !done() {
		if len(w.events) == 0 || w.events[0].at.After(end) {
			w.now.Store(int64(end.Sub(start)))
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now.Store(int64(e.at.Sub(start)))
		e.do()
	}
	return true
}

func (w *World) after(d time.Duration, do func()) {
	w.count++
	heap.Push(&w.events, event{w.Now().Add(max(d, 0)), w.count, do})
}

// A node is a machine and its [core.Net], in which everyone can reach everyone.
type node struct {
	world    *World
	self     core.Peer
	machine  core.Machine
	wakeAt   time.Time
	admitted []*cosign.Roster
	written  int64 // counted only for a replica, whose pacer asks
}

func (n *node) Send(m wire.Message, to ...core.Peer) {
	data, err := wire.Append(nil, m)
	if err != nil {
		panic(fmt.Sprintf("%s sent a message that nobody can read: %v", n.self, err))
	}
	if n.world.Trace != nil {
		fmt.Fprintf(n.world.Trace, "%d %s %v %s\n", n.world.now.Load(), n.self, to, data)
	}
	if n.self.IsReplica() {
		n.written += int64(wire.LaneOf(m).Cost(len(data)) * len(to))
	}
	for _, p := range to {
		read, err := wire.Decode(data) // a copy for each, so that nobody sees what another does to it
		if err != nil {
			panic(fmt.Sprintf("%s cannot read a message from %s: %v", p, n.self, err))
		}
		if m, delay := n.world.Path(n.self, p, read); m != nil {
			n.world.deliver(n.self, p, m, delay)
		}
	}
}

func (n *node) Probe(p core.Peer) {
	out, there := n.world.Path(n.self, p, new(wire.Echo))
	in, back := n.world.Path(p, n.self, new(wire.Echo))
	if out != nil && in != nil && n.world.nodes[p] != nil {
		n.world.deliver(p, n.self, &wire.Echo{Left: n.world.Now(), RoundTrip: there + back}, there+back)
	}
}

func (*node) Locate(core.Peer, string) {}
func (*node) Keep([]core.Peer)         {}
func (*node) Unpaced() int64           { return 0 }
func (n *node) Written() int64         { return n.written }

func (n *node) Admit(rosters ...*cosign.Roster) { n.admitted = rosters }

// Admitted returns the rosters that p admits, or none if it is dead. The world does not enforce that.
func (w *World) Admitted(p core.Peer) []*cosign.Roster {
	if n := w.nodes[p]; n != nil {
		return n.admitted
	}
	return nil
}

// An arrival is a moment at one machine.
type arrival struct {
	to core.Peer
	at time.Time
}

type letter struct {
	from core.Peer
	m    wire.Message
}

// deliver hands over all that arrives at one moment before it wakes the machine, as a node's driver does with a burst.
func (w *World) deliver(from, to core.Peer, m wire.Message, delay time.Duration) {
	key := arrival{to, w.Now().Add(max(delay, 0))}
	if w.bursts[key] = append(w.bursts[key], letter{from, m}); len(w.bursts[key]) > 1 {
		return
	}
	w.after(delay, func() {
		burst := w.bursts[key]
		delete(w.bursts, key)
		n := w.nodes[to]
		for _, l := range burst {
			if n == nil || n.machine == nil || w.nodes[to] != n { // a test's Path may kill it meanwhile
				return
			}
			n.machine.Receive(l.from, l.m)
		}
		if w.nodes[to] == n {
			w.Wake(to)
		}
	})
}

type event struct {
	at    time.Time
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
