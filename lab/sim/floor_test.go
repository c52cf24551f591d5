package sim

import (
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

// It takes a lodging that ends before the tick, the nearest holders, and direct asks at the edge of the round.
func TestAnOrdinaryDayWaitsLittleLongerThanItsFloor(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	s := testnet.Must(scenario.Load("../scenarios/steady.json"))
	s.Duration = 15
	if r, _ := play(t, s); r.Failed() || r.Publish.P50 > 1.6*r.Floor {
		t.Errorf("waits %+v over a floor of %v, violations %v", r.Publish, r.Floor, r.Violations)
	}
}
