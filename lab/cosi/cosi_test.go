package cosi_test

import (
	"testing"

	"halden.example/halden/internal/protocol/tree"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/cosi"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
	"halden.example/halden/lab/sim"
)

// play runs a tree of two levels: sixteen witnesses, and 64 under the first four.
func play(t *testing.T, name, fault string) *report.Report {
	s := testnet.Must(scenario.Parse([]byte(`{"name": "cosi", "witnesses": 80, "threshold": 56, "authorities": 3,
		"duration_s": 20, "interval_ms": 1000, "network": {"rtt": "cities"}, "faults": [` + fault + `]}`)))
	shape := testnet.Must(tree.ParseShape(cosi.Inside(name)))
	r, _, err := sim.Play(t.Context(), s, sim.Options{Shape: shape, CoSi: name == cosi.Name})
	if err != nil {
		t.Fatal(err)
	}
	// A yardstick may be late, but not wrong.
	for _, v := range r.Violations {
		if v.Promise != history.OnTime {
			t.Error(v)
		}
	}
	return r
}

func TestPiecesComeUpTheTree(t *testing.T) {
	t.Parallel()
	r := play(t, cosi.Name, "")
	if r.Late > 0 || r.Publish.Max > 1000 {
		t.Errorf("with nobody missing, no level should wait its second: %+v", r.Publish)
	}
	if got, star := r.LeaderMessages.Received, play(t, "star", "").LeaderMessages.Received; got > star-50 {
		t.Errorf("the leader received %d messages a statement, and %d in a star", got, star)
	}
}

func TestTheDeadAreWaitedForAndThenLeftOut(t *testing.T) {
	t.Parallel()
	r := play(t, cosi.Name, `{"at_s": 0.5, "do": "kill", "who": {"pick": "random", "count": 16}}`)
	if r.Publish.Max < 1000 {
		t.Errorf("nobody waited for the dead: %+v", r.Publish)
	}
	if last := r.Ticks[len(r.Ticks)-1].Wait; last > 1000 {
		t.Errorf("the last tick still waited %v", last)
	}
}

func TestWrongPiecesAreLeftOut(t *testing.T) {
	t.Parallel()
	r := play(t, cosi.Name, `{"at_s": 0.5, "do": "lie", "how": "bad_signature", "who": {"pick": "random", "count": 8}}`)
	if r.Publish.Max == report.Infinite {
		t.Errorf("%d statements were published in %d ticks", r.Published, r.Due)
	}
}
