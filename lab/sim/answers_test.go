package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// thinLink returns a scenario with replicas of 100 Mbit/s and 500 liars who do not sign.
func thinLink(seconds int, atTheEdge bool) *scenario.Scenario {
	s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"name": "thin", "seed": 1, "witnesses": 2000, "threshold": 1400, "authorities": 3,
		"duration_s": %d, "interval_ms": 1000,
		"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
			"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 100},
		"changes": {"per_s": 10, "zipf": 1.1},
		"faults": [
			{"at_s": 0.5, "do": "lie", "who": {"pick": "nearest", "count": 500}, "how": "scheme", "tactics": "ignore Proposal"},
			{"at_s": 0.5, "do": "degrade", "who": {"pick": "random", "count": 1500}, "delay_ms": 300, "loss_percent": 10}]}`, seconds)))
	if !atTheEdge {
		s.Faults = s.Faults[:1]
	}
	return s
}

// playWithLiars is Play, but from 1 s on the liars take turns at act, each once in that period.
// It also returns how many packets were dropped at full queues.
func playWithLiars(t *testing.T, s *scenario.Scenario, period time.Duration, act func(w *world, liar *node)) (_ *report.Report, dropped int) {
	if !large(t) {
		t.Skip("it takes a minute, and needs -large")
	}
	t.Parallel()
	names, _, err := s.FirstZone("")
	if err != nil {
		t.Fatal(err)
	}
	first, handedOut := zone.FirstChanges(names), new(disk.Memory)
	if err := disk.WriteFile(handedOut, payload.BatchFile(cosign.DigestOf(first)), first); err != nil {
		t.Fatal(err)
	}
	w := newWorld(plan{
		scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: fakebls.NewNetwork(s.Witnesses, s.Threshold),
		zone: first, handedOut: handedOut, names: names, warmUp: 10,
	})
	var liars []*node
	w.every(0, period/500, func() bool {
		if w.zero > 0 && w.now > w.zero+time.Second {
			if len(liars) == 0 {
				liars = slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.lying() })
			}
			act(w, liars[0])
			liars = liars[1:]
		}
		return true
	})
	w.play()
	h, ticks, found, err := w.check()
	if err != nil {
		t.Fatal(err)
	}
	r := report.Measure(s, ticks, h, found)
	t.Logf("waits %+v; batches %v; %d changes of leader", r.Publish, r.Bursts, len(w.leaders)-1)
	return r, w.overCap
}

// The pacer charges an answer when it is sent, but it leaves only as receipts open its window. So liars ask
// every replica for long answers and confirm nothing for 8 s. Then they confirm all that comes, and ask for more.
func TestAnswersThatLiarsHoldBackDoNotFillTheLink(t *testing.T) {
	s := thinLink(16, true)
	const period, heldFor = time.Second / 2, 8 * time.Second
	r, dropped := playWithLiars(t, s, period, func(w *world, liar *node) {
		for _, name := range w.replicas {
			replica := w.byName[name]
			l := replica.linkTo(liar.name)
			if l.outbox == nil {
				l.outbox = &outbox{stream: lane{window: firstWindow}}
			}
			q := &l.outbox.bulk
			if w.now < w.zero+time.Second+heldFor {
				if q.window = 0; len(q.waiting) > 0 {
					continue // a real transport keeps only one long answer for each liar
				}
			} else if q.window == 0 {
				q.window = narrowest
				replica.call(func() { l.pump(q) })
			}
			head := replica.server.Ledger().Head()
			liar.call(func() { liar.Send(&wire.AskPart{Number: head.Number, Parts: 16}, name) })
		}
	})
	if r.Failed() || r.Covered < r.Due || dropped > 0 {
		t.Errorf("%d of %d ticks were covered, and %d packets dropped; violations %v", r.Covered, r.Due, dropped, r.Violations)
	}
}

// Addresses, repairs, welcomes and refusals do not wait for a batch. Liars draw all of those that they may.
func TestAnswersThatGoBeforeABatchLeaveItRoom(t *testing.T) {
	s := thinLink(12, false)
	s.Changes.Bursts = []scenario.Burst{{At: 1, Delegations: 1000}}
	names, _, _ := s.FirstZone("")
	repair := new(wire.Repair)
	for _, c := range scenario.NewTraffic(s, names).Submissions() {
		if c.Burst {
			repair.Segment = cosign.DigestOf(c.Bytes())
		}
	}
	for i := range wire.MaxGaps {
		repair.Gaps = append(repair.Gaps, wire.Gap{Block: i})
	}
	r, _ := playWithLiars(t, s, time.Second/7, func(w *world, liar *node) {
		where, leader := new(wire.Where), w.nodes[w.leaderAt(w.now-w.zero)].name
		for _, n := range w.nodes[:wire.MaxWhere] {
			where.Names = append(where.Names, string(n.name))
		}
		liar.call(func() {
			for _, m := range []wire.Message{where, repair, &wire.AskEntries{First: 2, Count: 64}, new(wire.AskCertificates), new(wire.AskAnchor), new(wire.AskPart)} {
				liar.Send(m, leader)
			}
		})
	})
	if r.Failed() || r.Covered < r.Due || *r.Batch > 10_000 {
		t.Errorf("%d of %d ticks were covered, and the batch took %v; violations %v", r.Covered, r.Due, *r.Batch, r.Violations)
	}
}

// Shards heed no window, and questions for them may wait. Liars keep every replica's queue full of those.
func TestBugAnswersInShardsFillTheLink(t *testing.T) {
	s := thinLink(12, true)
	r, dropped := playWithLiars(t, s, time.Second/4, func(w *world, liar *node) {
		liar.call(func() { liar.Send(&wire.AskEntries{First: 2, Count: 64, Sharded: true}, w.replicas...) })
	})
	if r.Failed() || r.Covered < r.Due || dropped > 0 {
		t.Errorf("%d of %d ticks were covered, and %d packets dropped; violations %v", r.Covered, r.Due, dropped, r.Violations)
	}
}
