package sim

import (
	"bytes"
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

// transferCounter counts the transfers of leadership in a trace.
type transferCounter int

func (c *transferCounter) Write(p []byte) (int, error) {
	*c += transferCounter(bytes.Count(p, []byte("transfers its leadership, because its clock is wrong")))
	return len(p), nil
}

// A quarter of the witnesses sign nothing, so that rounds last over 500 ms and the replicas
// poll 21 witnesses for the time. The verdict is the median of the first 11 answers, and liars
// answer first: six of them can tell the leader that its clock is wrong. It hands over in the
// middle of the round, and its successor starts that round again. Every clock is right.
func TestBugLiarsDeposeTheLeaderWithAFalseTime(t *testing.T) {
	if knownbug.Open(t, "F79") {
		return
	}
	for name, tactics := range map[string]string{
		"control, true times": "ignore Proposal",
		"false times":         "ignore Proposal; alter Pending Wall=add:-10000 to=replicas",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"name": "false-clocks", "seed": 1, "witnesses": 200, "threshold": 140,
				"authorities": 3, "duration_s": 30, "interval_ms": 1000,
				"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
					"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 100},
				"changes": {"per_s": 20, "zipf": 1.1},
				"faults": [
					{"at_s": 0.5, "do": "lie", "who": {"pick": "nearest", "count": 15}, "how": "scheme", "tactics": %[1]q},
					{"at_s": 0.5, "do": "lie", "who": {"pick": "random", "count": 35}, "how": "scheme", "tactics": %[1]q},
					{"at_s": 0.5, "do": "degrade", "who": {"pick": "random", "count": 150}, "delay_ms": 300, "loss_percent": 10}]}`, tactics)))
			var transfers transferCounter
			r, _, err := Play(t.Context(), s, Options{Trace: &transfers})
			if err != nil {
				t.Fatal(err)
			}
			if r.Failed() || r.Covered < r.Due {
				t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
			}
			if transfers > 0 {
				t.Errorf("a leader with a right clock gave way %d times because its clock was wrong", transfers)
			}
		})
	}
}
