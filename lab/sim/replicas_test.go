package sim

import (
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

// Each of these once made ticks late: see journal/independent-review.md.
func TestReplicasOnPoorLinks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, rest := range map[string]string{
		"a slow leader hands over": `"duration_s": 18,
			"network": {"rtt": "cities", "authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10},
			"faults": [{"at_s": 2.1, "do": "degrade", "delay_ms": 300, "loss_percent": 10, "who": {"pick": "leader"}}]`,
		"a far replica catches up before it is needed": `"duration_s": 38, "interval_ms": 437.5,
			"network": {"rtt": "clouds", "authority_sites": ["us-east-1", "eu-west-1", "ap-northeast-1"], "loss_percent": 2, "jitter_ms": 20},
			"faults": [{"at_s": 1.1, "for_s": 5, "every_s": 11.3, "do": "kill", "who": {"pick": "leader"}}]`,
		"the only majority has a slow follower": `"duration_s": 25,
			"network": {"rtt": "cities", "authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10},
			"faults": [{"at_s": 1, "do": "degrade", "delay_ms": 300, "loss_percent": 10, "who": {"pick": "leader"}},
				{"at_s": 8.1, "do": "kill", "who": {"pick": "leader"}}]`,
		"the only majority has a slow leader": `"duration_s": 25,
			"network": {"rtt": "cities", "authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10},
			"faults": [{"at_s": 1, "do": "kill", "who": {"pick": "leader"}},
				{"at_s": 6.1, "do": "degrade", "delay_ms": 300, "loss_percent": 10, "who": {"pick": "leader"}}]`,
		"five far replicas die and return two at a time": `"duration_s": 30, "authorities": 5,
			"network": {"rtt": "cities", "authority_sites": ["Amsterdam", "NewYork", "Tokyo", "London", "Sydney"], "loss_percent": 1, "jitter_ms": 10},
			"faults": [{"at_s": 3.4, "for_s": 4, "every_s": 9.37, "do": "kill", "who": {"pick": "authorities", "count": 2}}]`,
	} {
		for seed := range 4 {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				if t.Parallel(); brief() && seed > 0 {
					t.Skip("one seed is enough for a brief run")
				}
				text := fmt.Sprintf(`{"seed": %d, "witnesses": 20, "changes": {"per_s": 5}, %s}`, seed, rest)
				if r, _ := play(t, testnet.Must(scenario.Parse([]byte(text)))); r.Failed() {
					t.Errorf("%d ticks were late, by up to %v: %v", r.Late, r.Publish.Max, r.Violations)
				}
			})
		}
	}
}

// No replica can catch up while the witnesses are away, but the read API serves by number what it has.
func TestAStrandedReplicaAnswersTheLastFetch(t *testing.T) {
	t.Parallel()
	r, _ := play(t, testnet.Must(scenario.Parse([]byte(`{"witnesses": 7, "duration_s": 25, "faults": [
		{"at_s": 3.5, "do": "kill", "who": {"pick": "random", "count": 4}},
		{"at_s": 5, "for_s": 1, "do": "kill", "who": {"pick": "authorities", "count": 3}}]}`))))
	if r.Failed() || r.Reads.Fetched < 9 {
		t.Errorf("%d fetches were answered: %v", r.Reads.Fetched, r.Violations)
	}
}
