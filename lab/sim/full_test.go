package sim

import (
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

func worldWide(faults string) *scenario.Scenario {
	return testnet.Must(scenario.Parse([]byte(`{"name": "world-wide", "witnesses": 200, "threshold": 140, "authorities": 3,
		"seed": 1, "duration_s": 20, "interval_ms": 1000, "changes": {"per_s": 5, "zipf": 1.1},
		"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
			"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10},
		"faults": [` + faults + `]}`)))
}

// Of the 190 that are up, 1% lose their piece: two on average, and over ten in fewer
// than one statement of 100,000.
func TestFullCertificatesHaveNearlyEveryone(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	r, _ := play(t, worldWide(`{"at_s": 0, "do": "kill", "who": {"pick": "random", "count": 10}}`))
	if r.Failed() || r.FullSigners.Min < 180 || r.FullSigners.P50 < 185 || r.Full.Max > 2000 {
		t.Errorf("signers %+v, waits %+v, violations %v", r.FullSigners, r.Full, r.Violations)
	}
}

func TestALyingRelayCannotKeepAWitnessOut(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const few = 5
	hows := []string{"swallow", "misreport", "bad_signature", "false_signers", "stall", "garbage"}
	if brief() {
		hows = hows[:2]
	}
	for _, how := range hows {
		// A few liars do not endanger the threshold, so nothing else makes the leader look for their members.
		for _, liars := range []int{4, 50} {
			t.Run(fmt.Sprint(how, liars), func(t *testing.T) {
				t.Parallel()
				r, _ := play(t, worldWide(fmt.Sprintf(`{"at_s": 2.5, "do": "lie", "how": %q, "who": {"pick": "relays", "count": %d}}`, how, liars)))
				if r.Failed() || r.FullMissing > 0 || r.FullLeftOut > few {
					t.Errorf("%d missing, a witness left out of %d in a row; violations %v", r.FullMissing, r.FullLeftOut, r.Violations)
				}
			})
		}
	}
}

// F3562: these relays pass on every proposal, and so keep their posts.
func TestARelayThatWithholdsOnlyDraftsCannotKeepAWitnessOut(t *testing.T) {
	long(t)
	t.Parallel()
	r, _ := play(t, worldWide(`{"at_s": 2.5, "do": "lie", "how": "scheme", "tactics": "drop Lodge", "who": {"pick": "relays", "count": 4}}`))
	if r.Failed() || r.FullMissing > 0 || r.FullLeftOut > 5 {
		t.Errorf("%d missing, a witness left out of %d in a row; violations %v", r.FullMissing, r.FullLeftOut, r.Violations)
	}
}

func TestAChangeOfLeaderCostsFewFullCertificates(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	r, _ := play(t, worldWide(`{"at_s": 5.5, "for_s": 5, "do": "kill", "who": {"pick": "leader"}}`))
	if r.Failed() || r.FullMissing > 2 {
		t.Errorf("%d missing; violations %v", r.FullMissing, r.Violations)
	}
}
