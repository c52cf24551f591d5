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
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// playWithGreedyWitness is Play, but from time 0 one witness, a liar if there is one, also
// asks the leader for 16 chunks of the first zone, so many times a second. With short, it
// turns to a chunk of about 3 KB once the log has one. It returns how often the leader changed.
func playWithGreedyWitness(t *testing.T, s *scenario.Scenario, perSecond int, short bool) (*report.Report, int) {
	names, _, err := s.FirstZone("")
	if err != nil {
		t.Fatal(err)
	}
	first, handedOut := zone.FirstChanges(names), new(disk.Memory)
	want := &wire.Want{Digest: cosign.DigestOf(first), Number: 1}
	for i := range 16 {
		want.Chunks = append(want.Chunks, i)
	}
	if err := disk.WriteFile(handedOut, payload.BatchFile(want.Digest), first); err != nil {
		t.Fatal(err)
	}
	w := newWorld(plan{
		scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: fakebls.NewNetwork(s.Witnesses, s.Threshold),
		zone: first, handedOut: handedOut, names: names, warmUp: 10,
	})
	if perSecond > 0 {
		w.every(0, time.Second/time.Duration(perSecond), func() bool {
			if w.zero > 0 && w.now > w.zero {
				greedy := w.nodes[max(0, slices.IndexFunc(w.nodes, (*node).lying))]
				greedy.call(func() {
					if head := greedy.server.Ledger().Head(); short && want.Number == 1 {
						// The last chunk of these changes takes three packets, and a parity.
						if d := head.Statement.Changes; d.Size%cosign.ChunkSize > 2400 && d.Size%cosign.ChunkSize < 3300 {
							want = &wire.Want{Digest: d, Number: head.Number, Chunks: slices.Repeat([]int{d.Size / cosign.ChunkSize}, 16)}
						}
					}
					greedy.Send(want, w.nodes[w.Leader()].name)
				})
			}
			return true
		})
	}
	w.play()
	h, ticks, found, err := w.check()
	if err != nil {
		t.Fatal(err)
	}
	return report.Measure(s, ticks, h, found), len(w.leaders) - 1
}

// The chunks that a replica serves and the batch that it deals out share the pacer's lowest
// priority, and in every step the chunks go first. So one witness that keeps its 16 places in
// the queue filled, with 200 small packets a second that its budget allows, takes all of that
// room. The same traffic makes the leader look far, so it gives way every 5 s, and its successor
// begins anew. An acknowledged batch is then never published, nor is any change that waits behind it.
func TestBugOneGreedyWitnessStopsEveryBatch(t *testing.T) {
	long(t)
	t.Parallel()
	for _, c := range []struct {
		name                      string
		replicas, mbit, perSecond int
	}{
		{"control, three replicas at 100 Mbit", 3, 100, 0},
		{"control, one replica at 1000 Mbit", 1, 1000, 0},
		{"three replicas at 100 Mbit", 3, 100, 200},
		{"one replica at 1000 Mbit", 1, 1000, 200}, // its pacer has nobody to probe
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"name": "greedy", "seed": 1, "witnesses": 60, "threshold": 42, "authorities": %d,
				"duration_s": 45, "interval_ms": 1000,
				"network": {"rtt": "cities", "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": %d,
					"authority_sites": ["Amsterdam", "London", "Frankfurt"]},
				"changes": {"per_s": 5, "zipf": 1.1, "bursts": [{"at_s": 3, "delegations": 1000}]}}`, c.replicas, c.mbit)))
			r, leaders := playWithGreedyWitness(t, s, c.perSecond, false)
			t.Logf("the batch was published after %v; changes %+v; %d changes of leader", *r.Batch, r.Change, leaders)
			if *r.Batch > 20_000 || r.Failed() {
				t.Errorf("the batch took %v, and there are %d violations, such as %v", *r.Batch, len(r.Violations), r.Violations[:min(len(r.Violations), 1)])
			}
		})
	}
}

// The pacer charges a message its bytes and one packet's overhead. A chunk is up to nine packets,
// one of them a parity, and so takes 23% to 47% more of the link than it is charged. One witness
// that keeps asking for chunks thus overfills a leader's 100 Mbit/s for good, and asks, symbols and
// Raft all wait 100 ms and are dropped. The rest is the worst case of internal/protocol/README.md.
func TestBugChunksOverfillThePacedLink(t *testing.T) {
	long(t)
	if large(t) && knownbug.Open(t, "F330", `^the tick at \d+ s waited 3[0-4]\d\d ms; covered: true$`) {
		return
	}
	t.Parallel()
	for name, perSecond := range map[string]int{"control": 0, "one greedy witness": 400} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := testnet.Must(scenario.Parse([]byte(`{"name": "overfilled", "seed": 1, "witnesses": 2000, "threshold": 1400, "authorities": 3,
				"duration_s": 20, "interval_ms": 1000,
				"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
					"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 100},
				"changes": {"per_s": 10, "zipf": 1.1},
				"faults": [
					{"at_s": 0.5, "do": "lie", "who": {"pick": "nearest", "count": 500}, "how": "scheme", "tactics": "ignore Proposal"},
					{"at_s": 0.5, "do": "degrade", "who": {"pick": "random", "count": 1500}, "delay_ms": 300, "loss_percent": 10}]}`)))
			if large(t) {
				s.Changes.PerSecond = 60 // of the 70 that the promise allows on such paths
			} else {
				s.Resize(200)
			}
			r, _ := playWithGreedyWitness(t, s, perSecond, true)
			requireOnTimeAfterTheTurn(t, r)
		})
	}
}

// requireOnTimeAfterTheTurn is for the worst round of 2,000 witnesses, whose paths turn slow just before the first tick.
func requireOnTimeAfterTheTurn(t *testing.T, r *report.Report) {
	t.Helper()
	fmt.Fprintf(t.Output(), "waits %+v\n", r.Publish)
	for _, tick := range r.Ticks {
		if !tick.Covered || tick.Wait > report.Of(scenario.Deadline) {
			t.Errorf("the tick at %v s waited %v; covered: %v", tick.At, tick.Wait, tick.Covered)
		}
	}
}
