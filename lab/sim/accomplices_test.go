package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/scenario"
)

// Two sets of 1,400 among 2,000 share 800 witnesses, so that is how many
// accomplices it takes. The cases with 800 show that those with 799 could fail.
func TestAccomplices(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	cases := []conspiracy{{100, 39, 250}, {100, 40, 250}}
	if large(t) {
		cases = []conspiracy{{2000, 799, 250}, {2000, 800, 250}}
	}
	for _, c := range cases {
		t.Run(fmt.Sprintf("%d at %d ms", c.accomplices, c.intervalMS), func(t *testing.T) {
			t.Parallel()
			c.check(t)
		})
	}
}

// F3260: the leader asked again and again those whose answers it had yet to read.
func TestBugALeaderOfTwoThousandIsOverloadedAtFourTicksASecond(t *testing.T) {
	if !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	t.Parallel()
	r, _ := play(t, testnet.Must(scenario.Parse([]byte(`{
		"witnesses": 2000, "threshold": 1400, "authorities": 3, "duration_s": 2, "interval_ms": 250, "network": {"rtt": "none"}}`))))
	if r.Failed() || r.Publish.Max > 250 {
		t.Errorf("a tick has waited for %v: %v", r.Publish.Max, r.Violations)
	}
}

// A conspiracy is eight ticks of an authority that equivocates, with accomplices that sign anything.
type conspiracy struct{ witnesses, accomplices, intervalMS int }

// check demands two valid certificates for one number if the accomplices suffice, and otherwise no violation.
func (c conspiracy) check(t *testing.T) {
	threshold := c.witnesses * 7 / 10
	r, _ := play(t, testnet.Must(scenario.Parse(fmt.Appendf(nil, `{
		"name": "accomplices", "witnesses": %d, "threshold": %d, "authorities": 3,
		"duration_s": %d, "interval_ms": %d, "network": {"rtt": "none"},
		"faults": [
			{"at_s": 0, "do": "lie", "how": "sign_anything", "who": {"pick": "random", "count": %d}},
			{"at_s": 0.1, "do": "lie", "how": "equivocate", "who": {"pick": "authorities", "count": 3}}]}`,
		c.witnesses, threshold, 8*c.intervalMS/1000, c.intervalMS, c.accomplices))))
	two := slices.ContainsFunc(r.Violations, func(v history.Violation) bool {
		return v.Promise == history.OneStatement && strings.Contains(v.Detail, "is valid, and conflicts")
	})
	suffice := c.accomplices >= 2*threshold-c.witnesses
	if suffice && !two || !suffice && len(r.Violations) > 0 {
		t.Errorf("got violations %v", r.Violations)
	}
}
