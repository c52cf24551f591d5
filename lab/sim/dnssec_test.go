package sim

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/history"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

func signedScenario(chain, changes, faults string) *scenario.Scenario {
	return testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"witnesses": 4, "duration_s": 15, "changes": {"signed": %q, %s}, "faults": [%s]}`, chain, changes, faults)))
}

func TestSignedChangesPassTheGateThroughAFailOver(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, chain := range []string{"nsec", "nsec3"} {
		t.Run(chain, func(t *testing.T) {
			t.Parallel()
			r, h := play(t, signedScenario(chain, `"delegations": 300, "per_s": 30, "zipf": 1.1, "bursts": [{"at_s": 3, "resign": true}]`,
				`{"at_s": 4.1, "for_s": 3, "do": "kill", "who": {"pick": "leader"}}`))
			if r.Failed() || r.Covered != r.Due || r.Change.Max == report.Infinite || *r.Batch == report.Infinite {
				t.Errorf("%d ticks covered, changes %+v, the re-signing %v, violations %v", r.Covered, r.Change, *r.Batch, r.Violations)
			}
			i := slices.IndexFunc(h.Submissions, func(s history.Submission) bool { return s.Burst })
			if s := h.Submissions[i]; !s.Held || *r.Batch <= report.Millis(s.Acked-s.Due) {
				t.Errorf("the re-signing was taken %d ms after it was due, and its wait is given as %v", s.Acked-s.Due, *r.Batch)
			}
		})
	}
}

// Each case makes one caller of the verifier check 2,000 names and 3,200 signatures.
func TestReplicasPayForSignatures(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, s := range map[string]*scenario.Scenario{
		"the gate":             signedScenario("nsec", `"delegations": 2000, "bursts": [{"at_s": 3, "resign": true}]`, ""),
		"the watch on a start": signedScenario("nsec", `"delegations": 2000`, `{"at_s": 2, "for_s": 1, "do": "kill", "who": {"pick": "leader"}}`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.Authorities = 1
			r, _ := play(t, s)
			if cpu, want := r.AuthorityCPU*float64(r.Published), float64(report.Of(verification{2000, 3200}.cost())); cpu < want || cpu > 2*want {
				t.Errorf("the replica worked for %.0f ms, and the check alone takes %.0f", cpu, want)
			}
		})
	}
}

// BenchmarkSignedCosts sets the processor time of the gate's checks of a signed zone beside the prices in dnssec.go.
func BenchmarkSignedCosts(b *testing.B) {
	used := func() time.Duration {
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	for name, changes := range map[string]string{"changes": `"per_s": 100`, "resign": `"bursts": [{"at_s": 1, "resign": true}]`} {
		s := signedScenario("nsec", `"delegations": 10000, `+changes, "")
		first, _, _ := s.FirstZone("")
		all, start := scenario.NewTraffic(s, first).Submissions(), testnet.Must((*zone.Verified)(nil).Recall(first))
		b.Run(name, func(b *testing.B) {
			var took, price time.Duration
			for b.Loop() {
				old, verified := first, start
				for _, change := range all {
					next, v, began := testnet.Must(old.Apply(change.Bytes())), verificationOf(change.Bytes()), used()
					verified = testnet.Must(verified.Next(next))
					if err := cmp.Or(zone.CheckForm(old, next), zone.CheckForKnot(old, next), zone.CheckEntryKept(old, next), zone.CheckSuccession(old, next, zone.RecentKeys{}, epoch)); err != nil || !zone.Vouches(old, next) {
						b.Fatal(change.Key, err)
					}
					took, old = took+used()-began, next
					price += examineCost + v.cost()
				}
			}
			b.ReportMetric(float64(took)/float64(price), "measured/charged")
		})
	}
}
