// Package phases says where a run's time went. It puts the timelines of all nodes beside the
// clients' history, and makes one table of them: lab/README.md explains its rows.
//
// Begin at [Measure]. spread.go finds when each phase ended, shares.go what its time was spent on,
// and slowest.go what happened in the slowest ticks.
package phases

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// A Run is what is known of one run with real processes.
type Run struct {
	Scenario  *scenario.Scenario
	World     *scenario.World
	History   *history.History
	Start     time.Time // time 0
	Strikes   []*scenario.Strike
	Ticks     []Tick             // those that are covered, and were served
	Timelines [][]timeline.Event // by node
	// OwnClocks is set if the nodes had machines of their own. Each witness's times are then moved to its leader's clock.
	OwnClocks bool
}

// A Tick is one that the probe has timed.
type Tick struct {
	At          time.Duration // since time 0
	Wait, Floor time.Duration
	Number      uint64 // of the statement that served it
}

// A Table says where the time went. All times are milliseconds.
type Table struct {
	Ticks   int      `json:"ticks"`
	Slow    int      `json:"slow_ticks"` // how many are the slowest 1%
	Wait    float64  `json:"wait_ms"`    // of the typical tick
	Limit   Limit    `json:"limit"`
	Phases  []Phase  `json:"phases"`
	Answers []Answer `json:"answers"`
	Leader  []Stint  `json:"leader"`
	Slowest []Story  `json:"slowest"`
}

// A Limit is the least wait that the run's network and a signature allow.
type Limit struct {
	Total     float64 `json:"total_ms"`
	Witnesses float64 `json:"witnesses_ms"` // the round trip to the threshold-th nearest that is able
	Replicas  float64 `json:"replicas_ms"`  // the round trip to a majority, which must have the certificate
	Work      float64 `json:"work_ms"`
}

// leastWork is what must happen in a row: one signature (160 µs), a sync at a witness and one at
// a replica (143 each), and a verification at the leader and one at the client (950 each).
const leastWork = 2346 * time.Microsecond

// Measure returns nil if no leader has kept a timeline, as programs before 0.8.0 do not.
func Measure(run Run) *Table {
	r := index(run)
	ticks := r.ledTicks()
	if len(ticks) == 0 {
		return nil
	}
	if run.OwnClocks {
		r.alignClocks(ticks)
	}
	slices.SortStableFunc(ticks, func(a, b ledTick) int { return cmp.Compare(b.Wait, a.Wait) })
	slow := ticks[:(len(ticks)+99)/100]
	t := &Table{
		Ticks: len(ticks), Slow: len(slow), Wait: median(ticks, func(t ledTick) time.Duration { return t.Wait }),
		Limit: r.limit(ticks), Phases: r.phases(ticks, slow), Slowest: r.stories(ticks),
	}
	for _, x := range exchanges {
		t.Answers = append(t.Answers, r.answers(x, ticks, slow)...)
		t.Leader = append(t.Leader, r.stints(x, ticks, slow)...)
	}
	return t
}

// An exchange is one question of the leader's to the witnesses, and their answers.
type exchange struct {
	name                               string
	asked, got, answered, heard, ended timeline.Step
}

var (
	lodging   = exchange{"lodging", timeline.Drafted, timeline.GotDraft, timeline.Kept, timeline.HeardKept, timeline.Stamped}
	round     = exchange{"round", timeline.Stamped, timeline.GotProposal, timeline.Signed, timeline.HeardSigned, timeline.Certified}
	hold      = exchange{"hold", timeline.Certified, timeline.GotCertificate, timeline.Held, timeline.HeardHeld, timeline.Served}
	exchanges = []exchange{lodging, round, hold}
)

// A record is a run with its events indexed.
type record struct {
	Run
	events   map[place]*timeline.Event
	heard    map[place]map[int]time.Time // by witness
	followed map[uint64][]time.Time      // when each follower had verified a statement
	ahead    map[pair]time.Duration      // how far a witness's clock is ahead of a replica's
}

type place struct {
	node   int
	step   timeline.Step
	number uint64
}

type pair struct{ witness, replica int }

func index(run Run) *record {
	r := &record{Run: run, events: map[place]*timeline.Event{}, heard: map[place]map[int]time.Time{}, followed: map[uint64][]time.Time{}}
	nodes := map[string]int{}
	for node, name := range run.History.Run.Witnesses[:run.Scenario.Witnesses] {
		nodes[name] = node
	}
	for node, events := range run.Timelines {
		for i, e := range slices.Backward(events) { // so that the first of a node's lives counts
			p := place{node, e.Step, e.Number}
			r.events[p] = &events[i]
			for _, name := range e.Witnesses {
				if r.heard[p] == nil {
					r.heard[p] = map[int]time.Time{}
				}
				if witness, known := nodes[string(name)]; known {
					r.heard[p][witness] = e.At
				}
			}
		}
	}
	for _, read := range run.History.Reads {
		if read.Kind == history.Follow && read.Error == "" && read.Client != history.Probe {
			r.followed[read.Number] = append(r.followed[read.Number], time.UnixMilli(read.At))
		}
	}
	return r
}

// A ledTick is a tick with the replica that was first to serve its statement.
type ledTick struct {
	Tick
	time   time.Time
	leader int
}

func (r *record) ledTicks() (ticks []ledTick) {
	for _, t := range r.Ticks {
		if leader, found := r.firstTo(timeline.Served, t.Number); found {
			ticks = append(ticks, ledTick{t, r.Start.Add(t.At), leader})
		}
	}
	return ticks
}

// firstTo returns the replica that reached a step first, of those that sent the statement's certificate out.
func (r *record) firstTo(step timeline.Step, number uint64) (first int, found bool) {
	for node := r.Scenario.Witnesses; node < r.Scenario.Nodes(); node++ {
		e := r.events[place{node, step, number}]
		if e == nil || r.events[place{node, timeline.Certified, number}] == nil {
			continue
		}
		if !found || e.At.Before(r.events[place{first, step, number}].At) {
			first, found = node, true
		}
	}
	return first, found
}

// event returns nil if the node did not reach that step of the tick's statement.
func (r *record) event(t ledTick, node int, step timeline.Step) *timeline.Event {
	return r.events[place{node, step, t.Number}]
}

// timeOf returns the time of a node's event by the clock of the tick's leader.
func (r *record) timeOf(t ledTick, node int, e *timeline.Event) time.Time {
	return e.At.Add(-r.ahead[pair{node, t.leader}])
}

// alignClocks takes the way out to be as long as the way back, in the quickest quarter of a witness's trips.
func (r *record) alignClocks(ticks []ledTick) {
	all := map[pair][]ways{}
	for _, t := range ticks {
		for _, x := range exchanges {
			for _, trip := range r.trips(x, t) {
				p := pair{trip.witness, t.leader}
				all[p] = append(all[p], trip.ways)
			}
		}
	}
	r.ahead = map[pair]time.Duration{}
	for p, trips := range all {
		slices.SortFunc(trips, func(a, b ways) int { return cmp.Compare(a.out+a.back, b.out+b.back) })
		quickest := trips[:(len(trips)+3)/4]
		slices.SortFunc(quickest, func(a, b ways) int { return cmp.Compare(a.out-a.back, b.out-b.back) })
		middle := rank(quickest, 0.5)
		r.ahead[p] = (middle.out - middle.back) / 2
	}
}

func (r *record) limit(ticks []ledTick) Limit {
	toMajority := func(t ledTick) time.Duration {
		var trips []time.Duration
		for node := r.Scenario.Witnesses; node < r.Scenario.Nodes(); node++ {
			if node != t.leader {
				trips = append(trips, r.World.RoundTrip(t.leader, node))
			}
		}
		slices.Sort(trips)
		return append([]time.Duration{0}, trips...)[r.Scenario.Authorities/2]
	}
	l := Limit{Witnesses: median(ticks, func(t ledTick) time.Duration { return t.Floor }), Replicas: median(ticks, toMajority), Work: millis(leastWork)}
	l.Total = l.Witnesses + l.Replicas + l.Work
	return l
}

func millis(d time.Duration) float64 { return math.Round(d.Seconds()*1e5) / 100 }

// rank returns the value by which a share of the sorted ones have come.
func rank[T any](sorted []T, share float64) T {
	return sorted[max(int(math.Ceil(share*float64(len(sorted))-1e-9)), 1)-1]
}

// median returns that of a time of each item, in milliseconds. There must be an item.
func median[T any](items []T, timeOf func(T) time.Duration) float64 {
	var times []time.Duration
	for _, item := range items {
		times = append(times, timeOf(item))
	}
	slices.Sort(times)
	return millis(rank(times, 0.5))
}
