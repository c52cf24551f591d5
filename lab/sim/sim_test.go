package sim

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func requireSound(t *testing.T, o Outcome) {
	t.Helper()
	for _, v := range o.Violations {
		t.Errorf("seed %d: %v", o.Seed, v)
	}
}

func TestSeeds(t *testing.T) {
	count := uint64(200)
	if testing.Short() {
		count = 20
	}
	TryMany(t.Context(), 1, count, "", func(o Outcome) { requireSound(t, o) })
}

// Each of these once exposed a bug: see journal/simulator.md.
func TestSeedsThatFailed(t *testing.T) {
	for _, seed := range []uint64{68, 175, 508, 583, 853} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireSound(t, Try(seed, nil))
		})
	}
}

func TestSeedReplays(t *testing.T) {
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

func TestSmoke(t *testing.T) {
	t.Parallel()
	r, h := play(t, testnet.Must(scenario.Load("../scenarios/smoke.json")))
	if r.Failed() || r.Covered == 0 || r.Publish.P50 < r.Floor {
		t.Errorf("%d ticks covered, waits %+v, floor %v, violations %v", r.Covered, r.Publish, r.Floor, r.Violations)
	}
	if found := testnet.Must(history.Check(h)); len(found.Violations) > 0 {
		t.Errorf("the history alone: %v", found.Violations)
	}
}

// Two sets of 1,400 among 2,000 share 800 witnesses, so that is how many
// accomplices it takes. The second case shows that the first could fail.
func TestAccomplices(t *testing.T) {
	witnesses, needed := 2000, 800
	if testing.Short() {
		witnesses, needed = 100, 40
	}
	for _, accomplices := range []int{needed - 1, needed} {
		t.Run(fmt.Sprint(accomplices), func(t *testing.T) {
			t.Parallel()
			r, _ := play(t, testnet.Must(scenario.Parse(fmt.Appendf(nil, `{
				"name": "accomplices", "witnesses": %d, "threshold": %d, "authorities": 3,
				"duration_s": 2, "interval_ms": 250, "network": {"rtt": "none"},
				"faults": [
					{"at_s": 0, "do": "lie", "how": "sign_anything", "who": {"pick": "random", "count": %d}},
					{"at_s": 0.1, "do": "lie", "how": "equivocate", "who": {"pick": "authorities", "count": 3}}]}`,
				witnesses, witnesses*7/10, accomplices))))
			two := slices.ContainsFunc(r.Violations, func(v history.Violation) bool {
				return v.Promise == history.OneStatement && strings.Contains(v.Detail, "is valid, and conflicts")
			})
			if accomplices < needed && len(r.Violations) > 0 || accomplices == needed && !two {
				t.Errorf("got violations %v", r.Violations)
			}
		})
	}
}
