// Package sim runs Halden's real witnesses and replicas in one goroutine, on
// virtual time, with disks in memory and a model of the network.
//
// [Play] takes a scenario file to the same report as real processes do. [Try]
// draws a small network and a storm of faults from a seed. Either way the run
// is recorded from outside and held against the promises by package history,
// and each piece that a witness releases is held against the signing rules as
// the design words them (rules.go). A run is a function of its seed: it replays
// exactly, and can be traced.
//
// What is not real: sockets and packets (net.go models them), HTTP (clients.go
// reads the ledgers), BLS (package fakebls), and the time that work takes
// (costs.go charges measured prices for it, and share.go has it done only once). A large zone is
// loaded before the nodes start (founding.go), and they share it in place of their pages (pages.go).
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/liar"
	"halden.example/halden/lab/nat"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/snapshot"
)

// What a run can break besides the promises.
const (
	Rules  history.Promise = "signing_rules" // a witness released a piece that the design forbids
	Broken history.Promise = "broken_node"   // a node panicked, spun, or would not start
)

// epoch is the date at which every world begins. It is on a tick of any
// interval that divides a day.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A plan is all that decides a run.
type plan struct {
	scenario  *scenario.Scenario
	places    *scenario.World
	keys      *testnet.Network
	zone      []byte             // the first changes
	handedOut *disk.Memory       // what each witness's folder starts with, or nil
	large     int                // the size above which real nodes keep a zone on disk
	paged     bool               // the first zone is over that: see pages.go
	names     *snapshot.Snapshot // from which the traffic is drawn
	traffic   *scenario.Traffic  // nil unless it has been drawn already
	trace     io.Writer
	cores     []time.Duration // if witnesses share processors: until when each is taken

	mirrors    bool // witnesses keep mirrors of their signing records
	noSeats    bool // no request for a seat arrives, so sit-outs end by the clock, as under a leader of cb358474
	tuning     tuning
	succession *succession // nil unless the roster changes

	warmUp uint64 // statements before time 0
	storm  *storm // nil for a scenario file
}

// tuning brings what nodes do every few minutes, or after a day away, within
// reach of a short run. Zeros are the defaults.
type tuning struct{ saveEvery, far, logSize, large int }

// witnesses lists those of every roster.
func (p *plan) witnesses() []cosign.Witness {
	if p.succession != nil {
		return p.succession.everyone
	}
	return p.keys.Roster.Witnesses
}

// A world is one run.
type world struct {
	plan
	timeline
	rand      *rand.Rand
	crypto    fakebls.Crypto
	recorder  *history.Recorder
	director  *scenario.Director
	observer  observer
	custodian custodian
	clients   clients
	weather   weather
	shared    shared
	passes    func(from, to int, now time.Duration) bool // see [Options]
	operate   func(*world)                               // likewise

	first     *ledger.Tip                          // nil unless the log was begun by [world.found]
	snapshots map[snapshot.Hash]*snapshot.Snapshot // every head's, if the zone is paged
	verified  *zone.Verified                       // the last published zone that has passed, or nil

	nodes    []*node // as a scenario numbers them
	byName   map[core.Peer]*node
	replicas []core.Peer

	zero      time.Duration // the scenario's time 0
	leaders   []leadership
	backups   map[*scenario.Strike][]backup
	gangs     map[lie]*liar.Gang
	comebacks []*comeback
	failures  []history.Violation

	packets, overCap int // since time 0: sent, and dropped at a full queue

	steps       int
	fingerprint uint64 // of every delivery so far
}

func newWorld(p plan) *world {
	w := emptyWorld(p)
	w.populate()
	return w
}

func emptyWorld(p plan) *world {
	s := p.scenario
	var joiners []string
	for _, joiner := range p.witnesses()[len(p.keys.Roster.Witnesses):] {
		joiners = append(joiners, joiner.Name)
	}
	w := &world{
		plan:      p,
		rand:      rand.New(rand.NewPCG(uint64(s.Seed), 0x68616c64656e)),
		recorder:  history.NewRecorder(p.keys.Roster, s.Authorities, s.Interval.D().Milliseconds(), joiners...),
		director:  scenario.NewDirector(s, p.places),
		snapshots: map[snapshot.Hash]*snapshot.Snapshot{},
		byName:    map[core.Peer]*node{},
		gangs:     map[lie]*liar.Gang{},
		backups:   map[*scenario.Strike][]backup{},
	}
	w.mirrors = s.RestoresWithinABoot()
	w.observer = observer{world: w, stamped: map[stampKey]bool{}}
	w.custodian = newCustodian(w)
	w.clients = clients{world: w, roots: []cosign.Hash{{}}}
	return w
}

func (w *world) populate() {
	for id, hidden := range w.scenario.BehindNAT() {
		n := newNode(w, id)
		if hidden {
			n.router = nat.NewRouter()
		}
		w.nodes, w.byName[n.name] = append(w.nodes, n), n
		if n.isReplica() {
			w.replicas = append(w.replicas, n.name)
		}
	}
}

// warmUpLimit is how long a network without faults may take to get going.
const warmUpLimit = 2 * time.Minute

// play runs the plan to its end, or until a node is broken.
func (w *world) play() {
	for _, n := range w.nodes {
		w.at(w.jitter(time.Second), n.start)
	}
	w.every(forgetAfter, forgetAfter, w.shared.age)
	interval := w.scenario.Interval.D()
	w.run(time.Second)
	for w.clients.probed < w.warmUp && w.sound() {
		if w.run(w.now + interval); w.now > warmUpLimit+time.Duration(w.warmUp)*interval {
			w.fail(history.Stalled, "only %d statements were published before any fault", w.clients.probed)
			return
		}
	}
	w.zero = w.now + interval - time.Duration(epoch.Add(w.now).UnixNano())%interval
	w.run(w.zero)
	w.note("TIME 0")
	for _, n := range w.nodes {
		n.meter = meter{}
	}
	w.packets, w.overCap = 0, 0
	w.scheduleFaults()
	w.clients.schedule()
	if w.operate != nil {
		w.operate(w)
	}
	for w.now < w.zero+w.scenario.Duration.D() && w.sound() {
		w.run(min(w.now+time.Second, w.zero+w.scenario.Duration.D())) // a storm may bring its end forward
	}
	for _, n := range w.nodes {
		n.used = n.meter
	}
	w.run(w.zero + w.scenario.End())
	w.clients.fetchAll()
}

func (w *world) run(until time.Duration) {
	for w.sound() {
		e, ok := w.pop(until)
		switch {
		case !ok:
			return
		case e.node != nil && e.node.boot != e.boot:
		case e.do != nil:
			e.do()
		case e.parcel != nil:
			e.node.arrive(e)
		default:
			e.node.alarm()
		}
	}
}

// sound reports whether it is worth going on.
func (w *world) sound() bool {
	return len(w.failures) == 0 || w.failures[len(w.failures)-1].Promise != Broken
}

func (w *world) fail(p history.Promise, format string, args ...any) {
	v := history.Violation{Promise: p, Detail: fmt.Sprintf("at %.3f s, ", (w.now-w.zero).Seconds()) + fmt.Sprintf(format, args...)}
	w.note("VIOLATION %s", v)
	if len(w.failures) < 20 || p == Broken {
		w.failures = append(w.failures, v)
	}
}

// check completes the history, and holds it against the promises.
func (w *world) check() (*history.History, []scenario.Tick, *history.Findings, error) {
	strikes := w.director.Strikes
	ticks := scenario.Ticks(w.scenario, w.places, strikes, w.leaderAt)
	if w.storm != nil {
		strikes = w.storm.settle(w, strikes, ticks)
	}
	h := w.recorder.History()
	h.Run.FakeBLS = true
	report.Annotate(h, w.scenario, epoch.Add(w.zero), strikes, ticks)
	found, err := history.CheckWith(h, w.keys.Roster, &w.crypto)
	if err != nil {
		return nil, nil, nil, err
	}
	if !w.sound() {
		found.Violations = nil // they only say that the run was cut short
	}
	found.Violations = append(w.failures, found.Violations...)
	return h, ticks, found, nil
}

// unix returns the true date of a moment, in milliseconds.
func unix(at time.Duration) int64 { return epoch.UnixMilli() + at.Milliseconds() }

// jitter returns a random duration below limit.
func (w *world) jitter(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(w.rand.Int64N(int64(limit)))
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }
