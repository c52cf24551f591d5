package phases

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/node/timeline"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

const (
	ms                = time.Millisecond
	witnesses, leader = 10, 10
	slowpoke          = 9
)

// madeUp is a run of three rounds. Each witness is 50 ms away, and has the proposal after 60, of which it waited 4 for a
// core. It computes for 2, syncs for 3 more, and is heard 57 later. But one witness's sync takes 100 longer.
func madeUp(clockAhead func(witness int) time.Duration) Run {
	run := Run{
		Scenario: &scenario.Scenario{Witnesses: witnesses, Threshold: 7, Authorities: 3},
		World:    &scenario.World{SiteOf: append(make([]int, witnesses), 1, 1, 1), Delays: [][]time.Duration{{0, 50 * ms}, {50 * ms, 4 * ms}}},
		History:  new(history.History), Start: time.Unix(1e9, 0), Timelines: make([][]timeline.Event, witnesses+3),
	}
	for w := range witnesses {
		run.History.Run.Witnesses = append(run.History.Run.Witnesses, fmt.Sprint("w", w))
	}
	for n := range uint64(3) {
		tick := Tick{At: time.Duration(n+1) * time.Second, Wait: time.Duration(140+n) * ms, Floor: 100 * ms, Number: n + 1}
		run.Ticks = append(run.Ticks, tick)
		add := func(node int, after time.Duration, e timeline.Event) {
			e.Number, e.At = tick.Number, run.Start.Add(tick.At+after)
			run.Timelines[node] = append(run.Timelines[node], e)
		}
		add(leader, 0, timeline.Event{Step: timeline.Stamped})
		for w := range witnesses {
			sync := 3 * ms
			if w == slowpoke {
				sync += 100 * ms
			}
			add(w, 60*ms+clockAhead(w), timeline.Event{Step: timeline.GotProposal, Waking: 4 * ms})
			add(w, 62*ms+sync+clockAhead(w), timeline.Event{Step: timeline.Signed, Spent: timeline.Spent{CPU: 2 * ms, Disk: sync + ms}})
			add(leader, 119*ms+sync, timeline.Event{Step: timeline.HeardSigned, Witnesses: []core.Peer{core.Peer(fmt.Sprint("w", w))}})
		}
		add(leader, 125*ms, timeline.Event{Step: timeline.Certified, Spent: timeline.Spent{CPU: 30 * ms, Sending: 10 * ms, Core: 5 * ms}})
		add(leader, 135*ms, timeline.Event{Step: timeline.Served})
		add(leader+1, 139*ms, timeline.Event{Step: timeline.Served})
	}
	return run
}

func sameClock(int) time.Duration { return 0 }

func (t *Table) phase(name string) Spread {
	return *t.Phases[slices.IndexFunc(t.Phases, func(p Phase) bool { return p.Name == name })].Typical
}

func (t *Table) answer(group string) Answer {
	return t.Answers[slices.IndexFunc(t.Answers, func(a Answer) bool { return a.Group == group })]
}

func TestTheTableOfAKnownRun(t *testing.T) {
	table := Measure(madeUp(sameClock))
	if table.Wait != 141 || table.Limit.Total != 100+8+2.35 {
		t.Errorf("the wait is %v, and the limit %v", table.Wait, table.Limit)
	}
	if s := table.phase("reported"); s.Count != witnesses || s.Half != 122 || *s.Threshold != 122 || s.Ninety != 122 || s.Last != 222 {
		t.Errorf("reported: %+v", s)
	}
	want := map[Use]float64{Computing: 2, Sending: 0, Disk: 3, Core: 4, Waiting: 0, Distance: 100, WayOut: 6, WayBack: 7}
	if a := table.answer(First); a.Total != 122 || !maps.Equal(a.Uses, want) {
		t.Errorf("the first 90%%: %+v", a)
	}
	if causes := table.answer(Last).Causes; causes[Disk] != 100 {
		t.Errorf("the last were last for %v", causes)
	}
	if u := table.Leader[0].Uses; u[Computing] != 20 || u[Sending] != 10 || u[Core] != 5 || u[Waiting] != 90 {
		t.Errorf("the leader: %v", u)
	}
	if story := "The tick at 3 s took 142 ms: 0 r0 stamped N, 125 r0 certified N, 135 r0 served N."; !strings.Contains(table.String(), story) {
		t.Errorf("no %q in\n%v", story, table)
	}
}

func TestAFaultIsTheCause(t *testing.T) {
	run := madeUp(sameClock)
	run.Strikes = []*scenario.Strike{{Until: scenario.Forever, Victims: []int{slowpoke}}}
	if causes := Measure(run).answer(Last).Causes; causes[Fault] != 100 {
		t.Errorf("the last were last for %v", causes)
	}
}

func TestClocksOfOtherMachinesAreAligned(t *testing.T) {
	run := madeUp(func(w int) time.Duration { return time.Duration(w) * 20 * ms })
	run.OwnClocks = true
	// The way out is 3 ms longer than the way back, which no clock can show.
	if s := Measure(run).phase("proposal received"); s.Half != 58.5 || s.Ninety != 58.5 {
		t.Errorf("proposal received: %+v", s)
	}
}

func TestNoTimelinesGiveNoTable(t *testing.T) {
	run := madeUp(sameClock)
	clear(run.Timelines)
	if table := Measure(run); table != nil {
		t.Error(table)
	}
}

func TestAnAnswerThatARelayMadeUpIsNoTrip(t *testing.T) {
	run := madeUp(sameClock)
	for i, e := range run.Timelines[leader] {
		if slices.Contains(e.Witnesses, "w0") {
			run.Timelines[leader][i].At = e.At.Add(-100 * ms)
		}
	}
	if back := Measure(run).answer(First).Uses[WayBack]; back != 7 {
		t.Errorf("the way back is %v", back)
	}
}
