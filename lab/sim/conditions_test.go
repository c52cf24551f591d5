package sim

import (
	"testing"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func playSmall(t *testing.T, fields string) *report.Report {
	s := testnet.Must(scenario.Parse([]byte(`{"witnesses": 30, "duration_s": 5, ` + fields + `}`)))
	r, _, err := Play(t.Context(), s, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if r.Failed() || r.Covered < r.Due {
		t.Fatalf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
	}
	return r
}

func TestSlowDisksLengthenTheWait(t *testing.T) {
	usual := playSmall(t, `"seed": 1`)
	slow := playSmall(t, `"seed": 1, "faults": [{"do": "slow_disk", "delay_ms": 40, "who": {"pick": "random", "count": 30}}]`)
	if slow.Publish.P50 < usual.Publish.P50+30 {
		t.Errorf("the wait is %v with slow disks, and %v without", slow.Publish.P50, usual.Publish.P50)
	}
}

func TestWitnessesBehindNATCostTheLeaderMore(t *testing.T) {
	usual := playSmall(t, `"seed": 1`)
	hidden := playSmall(t, `"seed": 1, "network": {"nat_percent": 100}`)
	if hidden.LeaderMessages.Received <= usual.LeaderMessages.Received {
		t.Errorf("the leader gets %d messages with NAT, and %d without", hidden.LeaderMessages.Received, usual.LeaderMessages.Received)
	}
}
