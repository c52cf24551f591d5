package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// A stage has replica 1 leading, and witnesses 7, 3 and 9 relaying.
type stage struct{}

func (stage) Leader() int   { return 101 }
func (stage) Relays() []int { return []int{7, 3, 9, 7} }

func play(t *testing.T, faults ...string) (*World, []*Strike, []Tick) {
	t.Helper()
	return direct(t, mustParse(t, `"network": {"rtt": "cities"}, "faults": [{`+strings.Join(faults, "}, {")+`}]`))
}

func direct(t *testing.T, s *Scenario) (*World, []*Strike, []Tick) {
	t.Helper()
	w, err := NewWorld(s, "")
	if err != nil {
		t.Fatal(err)
	}
	d := NewDirector(s, w)
	for _, e := range s.Timeline() {
		if e.Undo {
			d.Undo(e.Strike)
		} else {
			d.Begin(e.Strike, stage{})
		}
	}
	return w, d.Strikes, Ticks(s, w, d.Strikes, func(time.Duration) int { return 101 })
}

// fault writes a fault that lasts from one time to another, or for good if that is 0.
func fault(from, until float64, do, pick string, count int, options ...string) string {
	if until != 0 {
		options = append(options, fmt.Sprintf(`"for_s": %g`, until-from))
	}
	return strings.Join(append(options, fmt.Sprintf(`"at_s": %g, "do": %q, "who": {"pick": %q, "count": %d}`, from, do, pick, count)), ", ")
}

func TestVictims(t *testing.T) {
	w, strikes, _ := play(t,
		fault(1, 2, "pause", "relays", 1),
		fault(1, 2, "kill", "relays", 4),
		fault(2, 3, "cut", "relays", 2),
		fault(4, 5, "kill", "authorities", 2),
		fault(4, 5, "pause", "leader", 1),
		fault(6, 7, "kill", "nearest", 10),
		`"at_s": 8, "for_s": 1, "do": "cut", "who": {"pick": "continent", "name": "OC"}`,
		fault(10, 0, "kill", "random", 30, `"every_s": 0.1`, `"until_s": 10.4`))
	for i, want := range [][]int{{7}, {3, 9}, {7, 3}, {101, 100}} {
		if got := strikes[i].Victims; !slices.Equal(got[:len(want)], want) || len(got) != *strikes[i].Fault.Who.Count {
			t.Errorf("strike %d hit %v, want %v first", i, got, want)
		}
	}
	if got := strikes[4].Victims; len(got) != 0 {
		t.Errorf("a second fault hit the leader: %v", got)
	}
	farthest := w.RoundTrip(101, strikes[5].Victims[9])
	for node := range 100 {
		if w.RoundTrip(101, node) < farthest && !slices.Contains(strikes[5].Victims, node) {
			t.Errorf("witness %d is among the nearest, and was spared", node)
		}
		if (w.Site(node).Continent == "OC") != slices.Contains(strikes[6].Victims, node) {
			t.Errorf("witness %d is in %s", node, w.Site(node).Continent)
		}
	}
	var counts []int
	for _, strike := range strikes[7:] {
		counts = append(counts, len(strike.Victims))
	}
	if !slices.Equal(counts, []int{30, 30, 30, 10}) {
		t.Errorf("the repetitions hit %v", counts)
	}
}

func TestCoverage(t *testing.T) {
	quarter := fault(0, 0, "kill", "random", 25)
	for _, c := range []struct {
		name        string
		faults      []string
		first, last int // the ticks that are not covered
	}{
		{"a quarter", []string{quarter}, 0, 0},
		{"one more", []string{quarter, fault(10.5, 20.5, "pause", "random", 1)}, 8, 23},
		{"whole seconds", []string{quarter, fault(10, 20, "cut", "random", 1)}, 8, 22},
		{"a crowd starts", []string{fault(10, 20, "kill", "random", 13), fault(10, 20, "rollback", "random", 13)}, 8, 29},
		{"a crowd wakes", []string{fault(10, 20, "pause", "random", 26)}, 8, 22},
		{"mild", []string{fault(1, 0, "degrade", "random", 50, `"delay_ms": 300, "loss_percent": 10`), fault(1, 0, "skew", "random", 50, `"offset_s": -2`)}, 0, 0},
		{"lossy", []string{fault(10, 20, "degrade", "random", 50, `"loss_percent": 10.5`)}, 8, 22},
		{"behind", []string{fault(10, 20, "skew", "random", 50, `"offset_s": -2.5`)}, 8, 22},
		{"full", []string{fault(10, 20, "disk_full", "authorities", 2)}, 8, 22},
		{"one replica after another", []string{fault(10, 20, "kill", "leader", 1), fault(23, 30, "kill", "authorities", 1)}, 0, 0},
		{"a wiped witness is back after 35 s", []string{fault(10, 20, "wipe", "random", 20), fault(58, 65, "pause", "random", 25)}, 0, 0},
		{"and no sooner", []string{fault(10, 20, "wipe", "random", 20), fault(54, 65, "pause", "random", 25)}, 52, 67},
		{"one with an old disk is back after 3 s", []string{fault(10, 20, "rollback", "random", 20), fault(23, 30, "pause", "random", 25)}, 0, 0},
		{"but not if time is not covered", []string{fault(10, 20, "wipe", "random", 26)}, 8, 100},
		{"a wiped replica owes 10 s", []string{fault(10, 20, "wipe", "leader", 1), fault(19, 0, "kill", "authorities", 1)}, 17, 100},
		{"one replica lies", []string{fault(10, 20, "lie", "leader", 1, `"how": "fork"`)}, 8, 19},
		{"equivocation", []string{fault(10, 20, "lie", "authorities", 3, `"how": "equivocate"`)}, 8, 100},
	} {
		_, _, ticks := play(t, c.faults...)
		for i, tick := range ticks {
			if want := i+1 < c.first || i+1 > c.last; tick.Covered != want {
				t.Errorf("%s: the tick at %v is covered: %v, want %v", c.name, tick.At, tick.Covered, want)
				break
			}
		}
	}
}

func TestFloor(t *testing.T) {
	w, _, ticks := play(t, fault(50, 0, "kill", "nearest", 25))
	var trips []time.Duration
	for node := range 100 {
		trips = append(trips, w.RoundTrip(101, node))
	}
	slices.Sort(trips)
	if before, after := ticks[48].Floor, ticks[49].Floor; before != trips[69] || after != trips[94] {
		t.Errorf("the floor went from %v to %v, want from %v to %v", before, after, trips[69], trips[94])
	}
}

func TestCoverageWithOneReplicaNeeded(t *testing.T) {
	for _, c := range []struct {
		name    string
		faults  []string
		outages [][2]int // the first and last ticks of each
	}{
		{"one dies", []string{fault(10, 0, "kill", "leader", 1)}, nil},
		{"two die", []string{fault(10.1, 40, "kill", "authorities", 2)}, [][2]int{{8, 15}}},
		{"on a tick", []string{fault(10, 40, "kill", "authorities", 2)}, [][2]int{{8, 14}}},
		{"at time 0", []string{fault(0, 0, "kill", "authorities", 2)}, [][2]int{{1, 4}}},
		{"in turn", []string{fault(10, 0, "kill", "leader", 1), fault(20, 0, "cut", "authorities", 1)}, [][2]int{{18, 24}}},
		{"a majority is back sooner", []string{fault(10, 10.5, "pause", "authorities", 2)}, [][2]int{{8, 13}}},
		{"twice", []string{fault(10, 20, "kill", "authorities", 2), fault(30, 40, "kill", "authorities", 2)}, [][2]int{{8, 14}, {28, 34}}},
		{"again before they count", []string{fault(10, 20, "kill", "authorities", 2), fault(22, 40, "kill", "authorities", 2)}, [][2]int{{8, 14}}},
		{"the last goes too", []string{fault(10, 0, "kill", "authorities", 2), fault(30, 31, "kill", "authorities", 1)}, [][2]int{{8, 14}, {28, 33}}},
		{"two are wiped", []string{fault(10, 20, "wipe", "authorities", 2)}, [][2]int{{8, 14}}},
	} {
		s := mustParse(t, `"replicas_needed": 1, "faults": [{`+strings.Join(c.faults, "}, {")+`}]`)
		if s.MayRebuild() {
			t.Errorf("%s: the lab would allow a rebuild", c.name)
		}
		_, _, ticks := direct(t, s)
		for i, tick := range ticks {
			if out := slices.ContainsFunc(c.outages, func(o [2]int) bool { return o[0] <= i+1 && i+1 <= o[1] }); tick.Covered == out {
				t.Errorf("%s: the tick at %v is covered: %v", c.name, tick.At, tick.Covered)
			}
		}
	}
}
