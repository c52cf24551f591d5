package search

import (
	"slices"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/sim"
	"halden.example/halden/lab/strategy"
)

var small = Arena{Witnesses: 40, Duration: 6, Changes: 5}

func harm(name string) Harm {
	return Harms[slices.IndexFunc(Harms, func(h Harm) bool { return h.Name == name })]
}

func given(tactics string) Attack {
	return Attack{"given", 1, allSeats[0], testnet.Must(strategy.Parse(tactics))}
}

func TestSearchKeepsTheWorst(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	var played []Result
	s := Search{Arena: small, First: 1, Count: 6, More: func() bool { return len(played) < 16 }}
	s.Played = func(r Result) { played = append(played, r) }
	worst := testnet.Must(s.Run(t.Context(), 1))
	for _, r := range played {
		if r.Late > 0 || r.Violation != "" {
			t.Error(r)
		}
		for _, h := range Harms {
			if h.Measure(r) > h.Measure(worst[h.Name]) {
				t.Errorf("for %s it kept\n%v\nand not\n%v", h, worst[h.Name], r)
			}
		}
	}
	final := played[len(played)-1]
	again := testnet.Must(small.Play(t.Context(), final.Attack))
	if again.Took = final.Took; len(played) != 16 || again.String() != final.String() {
		t.Errorf("the last of %d was\n%v\nand replays as\n%v", len(played), final, again)
	}
}

func TestShrinkKeepsOnlyWhatHarms(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const flood = "send AskPending rate=100 to=leader"
	r := testnet.Must(small.Play(t.Context(), given("drop Evidence; "+flood+"; delay Anchor hold=1s")))
	if r = testnet.Must(small.Shrink(t.Context(), r, harm("replica-cpu"), func(Result) {})); r.Strategy.String() != flood {
		t.Errorf("got %v", r)
	}
}

// A pesterer is not told what to ask for, and must find something that draws more than it sends.
// It tries requests at random, and one seed in three is unlucky for ten seconds, so the median of seven is judged.
func TestPesterersLearn(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	small := Arena{Witnesses: 100, Duration: 10, Changes: 5}
	idle := testnet.Must(small.Play(t.Context(), given("drop Evidence")))
	var drawn []float64
	for attack := given("pester * to=leader rate=20"); len(drawn) < 7; attack.Seed++ {
		drawn = append(drawn, testnet.Must(small.Play(t.Context(), attack)).ReplicaKiB)
	}
	if slices.Sort(drawn); drawn[len(drawn)/2] < 2*idle.ReplicaKiB {
		t.Errorf("idle: %v\npestered: %.0f KiB", idle, drawn)
	}
}

// Liars that keep no draft slow a lodging, and those that do not answer prolong a claim. The first costs
// a tick some 25 ms, and chance moves a restart by up to a second. So it is judged by the ticks before that.
func TestASoleReplicaExposesItsLodgingAndItsClaim(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	sole := Arena{Witnesses: 40, Duration: 10, Changes: 5, Sole: true}
	play := func(tactics string) (beforeTheRestart, all report.Millis) {
		r, _, err := sim.Play(t.Context(), sole.Scenario(given(tactics)), sim.Options{})
		if err != nil {
			t.Fatal(err)
		} else if r.Late > 0 || len(r.Violations) > 0 {
			t.Errorf("%s: %d ticks are late, and it breaks %v", tactics, r.Late, r.Violations)
		}
		for i, tick := range r.Ticks {
			if all += min(tick.Wait, longestWait); i < 4 {
				beforeTheRestart = all
			}
		}
		return beforeTheRestart, all
	}
	lodgings, all := play("drop Evidence")
	if attacked, _ := play("ignore Lodge"); attacked <= lodgings {
		t.Errorf("four ticks wait %v in all, and %v without the attack", attacked, lodgings)
	}
	if _, attacked := play("drop Promise"); attacked <= all {
		t.Errorf("the ticks wait %v in all, and %v without the attack", attacked, all)
	}
}

func TestBugASoleReplicaIsOnTimeAfterARestartOnTheWorstPaths(t *testing.T) {
	if knownbug.Open(t, "F443", `^ *[3-5]\d{3} ms worst, .* [1-5] late, .* "on_time: the tick at [\d.]+ s was served after [3-5]\d{3} ms"$`) {
		return
	}
	arena := Arena{Witnesses: 40, Duration: 20, Changes: 5, Sole: true, Edge: true}
	if r := testnet.Must(arena.Play(t.Context(), given("drop *"))); r.Late > 0 {
		t.Error(r)
	}
}

// What it has adopted is overdue from the start, and that is no reason to draft nothing behind it.
func TestASoleReplicaDraftsAtOnceAfterARestartOnTheWorstPaths(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	arena := Arena{Witnesses: 40, Duration: 20, Changes: 5, Sole: true, Edge: true}
	r, _, err := sim.Play(t.Context(), arena.Scenario(given("drop *")), sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if first, second := r.Ticks[15].Wait, r.Ticks[16].Wait; first > 3900 || second > 3000 {
		t.Errorf("the first two ticks that count wait %v and %v ms", first, second)
	}
}
