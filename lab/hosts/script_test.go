package hosts

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

func scripted(faults string) (*script, error) {
	s := testnet.Must(scenario.Parse([]byte(`{"name": "s", "witnesses": 8, "threshold": 6, "authorities": 1, "duration_s": 30,
		"interval_ms": 1000, "network": {"rtt": "none"}, "faults": [` + faults + `]}`)))
	list := testnet.Must(parseList([]byte(`{"hosts": [{"name": "a", "site": "eu", "role": "authority"},
		{"name": "far", "site": "us", "role": "witness"}, {"name": "near", "site": "eu", "role": "witness"}],
		"round_trips": [{"between": ["eu", "us"], "ms": 80}]}`)))
	return (&Layout{Scenario: s, list: list, places: list.deal(s)}).script()
}

func TestHostsAgreeOnWhoIsHitAndWhen(t *testing.T) {
	s := testnet.Must(scripted(`{"at_s": 1, "for_s": 2, "do": "kill", "who": {"pick": "relays", "count": 4}},
		{"at_s": 2, "for_s": 5, "do": "lie", "how": "swallow", "who": {"pick": "random", "count": 4}}`))
	for node := range 8 {
		near := node%2 == 1
		if until, dead := s.deadUntil(node, 2*time.Second); dead != near || dead && until != 3*time.Second || s.lies(node) == near {
			t.Errorf("witness %d: dead %v until %v, with the cues %+v", node, dead, until, s.cues[node])
		}
		if cues := s.cues[node]; !near && cues[len(cues)-1].orders.How != "" {
			t.Errorf("witness %d never stops lying", node)
		}
	}
	if _, err := scripted(`{"at_s": 1, "do": "cut", "who": {"pick": "random", "count": 1}}`); err == nil {
		t.Error("a cut was accepted, which no host can cause")
	}
}
