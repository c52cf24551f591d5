package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// A rush is what came of a handover whose approvals all came at once.
type rush struct {
	*report.Report
	took    time.Duration // from the last approval until the leader had the handover; 0 if it never had
	refused int           // approvals
	leaders int
}

// playRush has one witness replace another in the scenario steady. The approvals come to each replica in turn, one in each gap.
func playRush(witnesses int, gap time.Duration, changesPerSecond float64) (r rush) {
	const proposedAt, approvedFrom = 500 * time.Millisecond, 4 * time.Second
	s := resized("../scenarios/steady.json", witnesses)
	s.Changes.PerSecond = changesPerSecond
	lastAt := approvedFrom + time.Duration(s.Threshold-1)*gap
	s.Duration, s.Faults = scenario.Seconds((lastAt + 12*time.Second).Seconds()), nil
	next := successionFor(s.Witnesses, s.Threshold)
	tell := func(w *world, i int, do func(*authority.Replica)) {
		n := w.byName[w.replicas[i%len(w.replicas)]]
		n.call(func() { do(n.server.(*authority.Replica)) })
	}
	var played *world
	operate := func(w *world) {
		played = w
		w.at(w.zero+proposedAt, func() { tell(w, 0, func(a *authority.Replica) { a.ProposeRoster(next.next, func(error) {}) }) })
		for i, approval := range next.approvals {
			w.at(w.zero+approvedFrom+time.Duration(i)*gap, func() {
				tell(w, i, func(a *authority.Replica) {
					a.Approve(next.everyone[i].Name, approval, func(err error) {
						if err != nil {
							r.refused++
						}
					})
				})
			})
		}
		w.every(w.zero+lastAt, 10*time.Millisecond, func() bool {
			if w.byName[w.replicas[0]].server.(*authority.Replica).Ledger().Head().Roster.ID() == next.next.ID() {
				r.took = w.now - w.zero - lastAt
			}
			return r.took == 0
		})
	}
	measured, _, err := Play(context.Background(), s, Options{succession: next, operate: operate})
	r.Report, r.leaders = testnet.Must(measured, err), len(played.leaders)
	return r
}

// BenchmarkRushOfApprovals takes one to five minutes, and 3 GB, for each case. Its figures are in simulated time.
// It fails if the handover takes over 4 s, or a tick over 1 s.
func BenchmarkRushOfApprovals(b *testing.B) {
	for _, c := range []struct{ approvals, changes int }{{200, 5}, {1000, 5}, {200, 1000}} {
		b.Run(fmt.Sprintf("%d approvals and %d changes a second", c.approvals, c.changes), func(b *testing.B) {
			var r rush
			for b.Loop() {
				r = playRush(2000, time.Second/time.Duration(c.approvals), float64(c.changes))
			}
			if r.Failed() || r.Publish.Max > 1000 || r.took == 0 || r.took > 4*time.Second || r.refused > 0 || r.leaders > 1 {
				b.Errorf("it took %v and %d leaders, %d approvals were refused, the worst tick took %v, violations %v", r.took, r.leaders, r.refused, r.Publish.Max, r.Violations)
			}
			b.ReportMetric(r.took.Seconds(), "s/handover")
			b.ReportMetric(float64(r.Publish.Max), "ms/worst-tick")
			b.ReportMetric(r.WitnessKiB*float64(r.Published), "KiB/witness")
		})
	}
}
