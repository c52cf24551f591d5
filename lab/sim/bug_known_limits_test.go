package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// knownWorld is that of [Play], for a test that chooses the victims itself.
func knownWorld(s *scenario.Scenario) *world {
	names, _, err := s.FirstZone("")
	first, handedOut := zone.FirstChanges(testnet.Must(names, err)), new(disk.Memory)
	testnet.Must(0, disk.WriteFile(handedOut, witness.BatchFile(cosign.DigestOf(first)), first))
	return newWorld(plan{
		scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: fakebls.NewNetwork(s.Witnesses, s.Threshold),
		zone: first, handedOut: handedOut, names: names, warmUp: 10,
	})
}

// A quarter lie, and the rest are barely able. The liars have either any seats, or two thirds
// of the seats in three eighths of the stream's groups: witness i is in group i mod the number of groups.
func TestBugLiarsWhoChooseTheirSeatsMakeTicksLate(t *testing.T) {
	if knownbug.Open(t, "F88") {
		return
	}
	witnesses := 1024
	if *large {
		witnesses = 2000
	}
	groups := (witnesses + 127) / 128
	for _, seats := range []string{"any", "chosen"} {
		t.Run(seats, func(t *testing.T) {
			t.Parallel()
			s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"seed": 1, "witnesses": %d, "duration_s": 10, "changes": {"per_s": 50},
				"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
					"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 1000},
				"faults": [
					{"at_s": 0.5, "do": "lie", "how": "scheme", "tactics": "drop Symbol; drop Chunk; drop Held; drop Piece; drop Report", "who": {"pick": "random", "count": %d}},
					{"at_s": 0.5, "do": "degrade", "delay_ms": 300, "loss_percent": 10, "who": {"pick": "random", "count": %d}}]}`,
				witnesses, witnesses/4, witnesses-witnesses/4)))
			w := knownWorld(s)
			if seats == "chosen" {
				knownReseat(w, func(i int) bool { return i%groups < groups*3/8 && i/groups%3 != 0 })
			}
			w.play()
			h, ticks, found, err := w.check()
			if r := report.Measure(s, ticks, h, testnet.Must(found, err)); r.Late > 0 {
				t.Errorf("%d of %d ticks are late: %+v", r.Late, r.Covered, r.Publish)
			} else {
				t.Logf("%+v", r.Publish)
			}
		})
	}
}

// knownReseat swaps the victims of the scenario's two faults as soon as they have been drawn, so that
// the liars are those whom lies names.
func knownReseat(w *world, lies func(i int) bool) {
	w.every(0, 10*time.Millisecond, func() bool {
		if len(w.director.Strikes) < 2 {
			return true
		}
		lie, degrade := w.director.Strikes[0], w.director.Strikes[1]
		lie.Victims, degrade.Victims = nil, nil
		for _, n := range w.nodes[:w.scenario.Witnesses] {
			s := degrade
			if lies(n.id) {
				s = lie
			}
			s.Victims, n.strikes = append(slices.Clip(s.Victims), n.id), []*scenario.Strike{s}
			n.reckon()
		}
		w.brief()
		return false
	})
}
