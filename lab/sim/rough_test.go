package sim

import (
	"fmt"
	"path/filepath"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func resized(path string, witnesses int) *scenario.Scenario {
	s := testnet.Must(scenario.Load(path))
	s.Resize(witnesses)
	return s
}

// Each of these stays just inside the promise of three seconds.
func TestRoughNetworks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	paths := testnet.Must(filepath.Glob("../scenarios/rough/*.json"))
	if brief() {
		paths = paths[:2]
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			if r, _ := play(t, resized(path, 120)); r.Failed() || r.Covered < r.Due/2 {
				t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
			}
		})
	}
}

// Witnesses that stall must not slow every statement by being nearest, and so
// the first that are asked to hold its certificate.
func TestStallingNeighboursAreOutrun(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	r, _ := play(t, sixty(`{"at_s": 0.5, "do": "lie", "how": "stall", "who": {"pick": "nearest", "count": 8}}`))
	if honest := honestRun().Publish.P50; r.Failed() || r.Publish.P50 > honest+120 {
		t.Errorf("waits %+v, against a median of %v without liars", r.Publish, honest)
	}
}

// All the witnesses send malformed messages, and are repaired. They count as able 3 s later.
func TestRepairedWitnessesAreHeardInTime(t *testing.T) {
	t.Parallel()
	s := sixty(`{"at_s": 0.5, "for_s": 2.4, "do": "lie", "how": "garbage", "who": {"pick": "random", "count": 60}}`)
	s.Resize(5)
	if r, _ := play(t, s); r.Failed() || r.Covered < r.Due/2 {
		t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
	}
}

const (
	dying      = `"do": "kill"`
	swallowing = `"do": "lie", "how": "swallow"`

	// calmWait is a quarter over the 550 ms of a tick with no backlog. The first tick is no measure of that, for it may still have the start's.
	calmWait = 687
)

// On one processor, 400 witnesses are busy for five sixths of the time. A fault
// then leaves a backlog, and whatever the leader does about it adds to that.
func TestOverloadPasses(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		fault       string
		delegations int
		lastWait    report.Millis
	}{
		"restarts, twenty names": {dying, 20, 2000}, "swallowers, twenty names": {swallowing, 20, calmWait}, "swallowers, the root": {swallowing, 0, calmWait},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			overload(t, c.fault, c.delegations, c.lastWait)
		})
	}
}

// A hundred witnesses that load the root zone at once take the processor for 2 s.
func TestOverloadPassesWhenWitnessesRestartWithTheRoot(t *testing.T) {
	prereq.Long(t)
	if brief() {
		t.Skip("it needs hundreds of witnesses")
	}
	if knownbug.Open(t, "F91", `violations \[(on_time: the tick at [\d.]+ s was served after [3-8]\d{3} ms ?)+\]$`) {
		return
	}
	overload(t, dying, 0, calmWait)
}

// overload plays a fault of 100 relays, in a zone of so many delegations, or with 0 in one like the root.
func overload(t *testing.T, fault string, delegations int, lastWait report.Millis) {
	if brief() {
		t.Skip("it needs hundreds of witnesses")
	}
	s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"name": "crowded", "witnesses": 400, "threshold": 280, "authorities": 3,
		"duration_s": 24, "interval_ms": 1000, "network": {"rtt": "cities", "loss_percent": 1, "jitter_ms": 10},
		"changes": {"delegations": %d},
		"faults": [{"at_s": 2.05, "for_s": 4, %s, "who": {"pick": "relays", "count": 100}}]}`, delegations, fault)))
	r, _, err := Play(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if last := r.Ticks[len(r.Ticks)-1].Wait; r.Failed() || last > lastWait {
		t.Errorf("the last wait is %v; violations %v", last, r.Violations)
	}
}

// The whole of a busy zone's proposal cannot go down a thin link to 2,000, as asks or as chunks.
func TestABusyZoneDoesNotFillAThinLink(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	if r, _ := play(t, testnet.Must(scenario.Load("../scenarios/rough/thin-and-busy.json"))); r.Failed() || r.Covered < r.Due {
		t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
	}
}

// A star of 2,000 takes a thin link longer than the other replicas wait for a heartbeat.
func TestAStarDoesNotFillAThinLink(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	s := testnet.Must(scenario.Load("../scenarios/rough/thin-links.json"))
	s.Duration = 9
	if r, _ := play(t, s); r.Failed() || r.Covered < r.Due {
		t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
	}
}

// Rounds are slow, so the stream carries half of what it is given, and the other submitters are
// told to wait. When it has caught up, they must not all be let in at once.
func TestASlowStreamTakesNoMoreThanItCanSoonPublish(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := testnet.Must(scenario.Load("../scenarios/load/busy-at-the-edge.json"))
	s.Resize(40)
	s.Duration = 60
	if r, _ := play(t, s); r.Failed() {
		t.Errorf("waits %+v, violations %v", r.Publish, r.Violations)
	}
}
