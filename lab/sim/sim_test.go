package sim

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// underRace says that the race detector is on, which makes a seed ten times dearer.
var underRace bool

func brief() bool { return underRace || testing.Short() }

func TestMain(m *testing.M) {
	debug.SetGCPercent(300) // collecting was an eighth of the time
	debug.SetMemoryLimit(4 << 30)
	if flag.Parse(); *largeFlag { // a gigabyte for each run that is played at once
		debug.SetMemoryLimit(int64(min(max(4, runtime.GOMAXPROCS(0)), 16)) << 30)
	}
	m.Run()
}

func requireSound(t *testing.T, o Outcome) {
	t.Helper()
	for _, v := range o.Violations {
		t.Errorf("seed %d: %v", o.Seed, v)
	}
}

func TestSeeds(t *testing.T) {
	count := uint64(200)
	if brief() {
		count = 20
	}
	TryMany(t.Context(), 1, prereq.Seeds(4, count), "", func(o Outcome) { requireSound(t, o) })
	TryMany(t.Context(), BusySeeds, count/4, "", func(o Outcome) { requireSound(t, o) })
	TryMany(t.Context(), SchemeSeeds, count/4, "", func(o Outcome) { requireSound(t, o) })
}

// With its mirror a witness is held to all that it has signed, and is excused only after a loss of power.
func TestSeedsWithRestoresWithinABoot(t *testing.T) {
	prereq.Long(t)
	count := uint64(200)
	if brief() {
		count = 40
	}
	TryMany(t.Context(), 1, count, WithinABoot, func(o Outcome) { requireSound(t, o) })
}

func TestSeedsWithALastReplica(t *testing.T) {
	prereq.Long(t)
	count := uint64(120)
	if brief() {
		count = 12
	}
	TryMany(t.Context(), 1, count, LastReplica, func(o Outcome) { requireSound(t, o) })
}

func TestSeedsWithStories(t *testing.T) {
	long(t)
	TryMany(t.Context(), 1, 60, Stories, func(o Outcome) { requireSound(t, o) })
}

func TestSeedsWithRelayedDrafts(t *testing.T) {
	long(t)
	TryMany(t.Context(), 1, 10, Relayed, func(o Outcome) { requireSound(t, o) })
}

func TestSeedsWithSnapshotsInPages(t *testing.T) {
	prereq.Long(t)
	count := uint64(40)
	if brief() {
		count = 8
	}
	TryMany(t.Context(), 1, count, Paged, func(o Outcome) { requireSound(t, o) })
	TryMany(t.Context(), BusySeeds, count/8, Paged, func(o Outcome) { requireSound(t, o) })
}

// Each of these once exposed a bug: see journal/simulator.md. They keep their faults, but those now meet another protocol,
// so they are only a sample of hard storms. What guards each bug is in journal/storms-behind-the-losses.md.
func TestSeedsThatFailed(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, seed := range []uint64{68, 175, 508, 583, 853, 867, 2921, 4402, 6597, 7176, 10962, 14241, 16942, 23698, 27616, 30231, 42996, 59015, 65382, 80683, 91169, 310099, 1001717, 1002387, 7002743, 7004559, 7006173, 9207860, 9210279, 9217287, 9219743, 9480909, 9500828, 9664270, 393001000142, 393001000297} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireSound(t, Try(seed, nil))
		})
	}
}

func TestSeedReplays(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			if a, b := Try(seed, &first), Try(seed, nil); !reflect.DeepEqual(a, b) {
				t.Errorf("with a trace %+v, without %+v", a, b)
			}
			Try(seed, &second)
			a, b := strings.Split(first.String(), "\n"), strings.Split(second.String(), "\n")
			for i := range min(len(a), len(b)) {
				if a[i] != b[i] {
					t.Fatalf("the traces part at line %d:\n%s\n%s", i+1, a[i], b[i])
				}
			}
		})
	}
}

func play(t *testing.T, s *scenario.Scenario) (*report.Report, *history.History) {
	t.Helper()
	r, h, err := Play(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return r, h
}

// A lie that changed nothing would pass every test, so each must leave its mark.
func TestLiesHaveEffect(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	blamed := func(_ *report.Report, h *history.History) bool { return len(h.Blames) > 0 }
	proved := func(_ *report.Report, h *history.History) bool { return len(h.Polls[len(h.Polls)-1].Evidence) > 0 }
	stopped := func(r *report.Report, _ *history.History) bool { return r.Ticks[2].Wait > 2000 }
	busier := func(r *report.Report, _ *history.History) bool {
		return r.LeaderMessages.Received > honestRun().LeaderMessages.Received
	}
	slower := func(r *report.Report, _ *history.History) bool { return r.Publish.Max > honestRun().Publish.Max }
	for _, c := range []struct {
		how, who string
		shows    func(*report.Report, *history.History) bool
	}{
		{"bad_signature", "relays", blamed}, {"false_signers", "relays", blamed}, {"flood", "relays", busier},
		{"misreport", "relays", busier}, {"pester", "relays", busier},
		{"swallow", "relays", slower}, {"stall", "relays", slower}, {"garbage", "relays", slower},
		{"fork", "authorities", proved}, {"hidden_change", "authorities", proved},
		{"equivocate", "authorities", proved}, {"backdate", "authorities", stopped},
	} {
		t.Run(c.how, func(t *testing.T) {
			t.Parallel()
			r, h := play(t, sixty(fmt.Sprintf(`{"at_s": 1.5, "for_s": 6, "do": "lie", "how": %q, "who": {"pick": %q, "count": %d}}`,
				c.how, c.who, map[string]int{"relays": 15, "authorities": 3}[c.who])))
			if r.Failed() || !c.shows(r, h) {
				t.Errorf("waits %+v, blames %v, violations %v", r.Publish, h.Blames, r.Violations)
			}
		})
	}
}

func sixty(fault string) *scenario.Scenario {
	return testnet.Must(scenario.Parse([]byte(`{"name": "sixty", "witnesses": 60, "threshold": 42, "authorities": 3,
		"duration_s": 12, "interval_ms": 1000, "network": {"rtt": "cities"}, "faults": [` + fault + `]}`)))
}

var honestRun = sync.OnceValue(func() *report.Report {
	r, _, err := Play(context.Background(), sixty(""), Options{})
	return testnet.Must(r, err)
})

func TestSmoke(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	r, h := play(t, testnet.Must(scenario.Load("../scenarios/smoke.json")))
	if r.Failed() || r.Covered == 0 || r.Publish.P50 < r.Floor {
		t.Errorf("%d ticks covered, waits %+v, floor %v, violations %v", r.Covered, r.Publish, r.Floor, r.Violations)
	}
	if found := testnet.Must(history.Check(h)); len(found.Violations) > 0 {
		t.Errorf("the history alone: %v", found.Violations)
	}
}

// long is [prereq.Long]. It also leaves a test out with -short, and so under the race detector, which has nothing to find in one thread.
func long(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it is long")
	}
}
