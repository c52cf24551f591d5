package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// The simulator has no detours. So this puts on the leader's link 77 Mbit/s of packets from 500 liars, and
// passes on those that a real replica would: see TestBugDetoursTakeTheLeadersLink in package transport.
// When it passed on all of them, the ticks were late.
func TestBugDetoursMakeTicksLate(t *testing.T) {
	long(t)
	t.Parallel()
	for name, passedOn := range map[string]bool{"control, dropped": false, "passed on": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := testnet.Must(scenario.Parse([]byte(`{"name": "detours", "seed": 1, "witnesses": 2000, "threshold": 1400, "authorities": 3,
				"duration_s": 12, "interval_ms": 1000,
				"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
					"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 100},
				"changes": {"per_s": 10, "zipf": 1.1},
				"faults": [
					{"at_s": 0.5, "do": "lie", "who": {"pick": "nearest", "count": 500}, "how": "scheme", "tactics": "ignore Proposal"},
					{"at_s": 0.5, "do": "degrade", "who": {"pick": "random", "count": 1500}, "delay_ms": 300, "loss_percent": 10}]}`)))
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
			const perSecond, packet = 5000 + 500*5, 1280
			shares, sent := map[*node]*budget.Detours{}, 0
			for _, n := range w.nodes[len(w.nodes)-3:] {
				shares[n] = budget.NewDetours(rand.New(rand.NewPCG(1, uint64(len(shares)))))
			}
			w.every(0, time.Second/perSecond, func() bool {
				sent++
				for _, n := range w.nodes[len(w.nodes)-3:] {
					if !n.isReplica() {
						panic("the replicas are the last nodes")
					}
					if w.zero > 0 && w.now > w.zero {
						if _, ok := n.downlink.pass(w.now, packet); ok && passedOn {
							if shares[n].Pass(core.Peer(fmt.Sprint("liar", sent%500)), packet, time.Unix(0, 0).Add(w.now)) {
								n.uplink.pass(w.now, packet)
							}
						}
					}
				}
				return true
			})
			w.play()
			h, ticks, found, err := w.check()
			if err != nil {
				t.Fatal(err)
			}
			r := report.Measure(s, ticks, h, found)
			fmt.Fprintf(t.Output(), "waits %+v; %d changes of leader\n", r.Publish, len(w.leaders)-1)
			if r.Late > 0 || r.Covered < r.Due {
				t.Errorf("%d of %d ticks were covered, and %d were late, the worst at %v", r.Covered, r.Due, r.Late, r.Publish.Max)
			}
		})
	}
}
