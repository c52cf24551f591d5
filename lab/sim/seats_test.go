package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// knownWorld is that of [Play], for a test that chooses the victims itself.
func knownWorld(s *scenario.Scenario) *world {
	names, _, err := s.FirstZone("")
	first, handedOut := zone.FirstChanges(testnet.Must(names, err)), new(disk.Memory)
	testnet.Must(0, disk.WriteFile(handedOut, payload.BatchFile(cosign.DigestOf(first)), first))
	return newWorld(plan{
		scenario: s, places: testnet.Must(scenario.NewWorld(s, "")), keys: fakebls.NewNetwork(s.Witnesses, s.Threshold),
		zone: first, handedOut: handedOut, names: names, warmUp: 10,
	})
}

// A seating says whether witness i lies, of so many in so many groups. It is in group i mod groups.
type seating func(i, witnesses, groups int) bool

// In both, a quarter of the roster have most of the seats in three eighths of the stream's groups.
func twoThirds(i, _, groups int) bool { return i%groups < groups*3/8 && i/groups%3 != 0 }

func threeQuarters(i, witnesses, groups int) bool {
	return i%groups < groups*3/8 && i/groups%4 != 3 && i < witnesses*7/8
}

func TestBugLiarsWhoChooseTheirSeatsMakeTicksLate(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	t.Run("any", func(t *testing.T) { t.Parallel(); playSeated(t, 2000, 1, 50, nil) })
	t.Run("chosen", func(t *testing.T) { t.Parallel(); playSeated(t, 2000, 1, 50, twoThirds) })
}

// At 40 changes a second, every segment is named by the clock.
func TestAThousandOutlastLiarsWhoChooseTheirSeatsInAQuietZone(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs a thousand witnesses: run with -large")
	}
	playSeated(t, 1024, 4, 40, threeQuarters)
}

func TestBugTwoThousandAreLateWithLiarsWhoChooseTheirSeats(t *testing.T) {
	if t.Parallel(); !large(t) {
		t.Skip("it needs thousands of witnesses: run with -large")
	}
	playSeated(t, 2000, 4, 40, threeQuarters)
}

// playSeated demands that no tick is late while a quarter lie, in any seats if lies is nil, and the rest are barely able.
func playSeated(t *testing.T, witnesses, seed, changes int, lies seating) {
	s := testnet.Must(scenario.Parse(fmt.Appendf(nil, `{"seed": %d, "witnesses": %d, "duration_s": 10, "changes": {"per_s": %d},
		"network": {"rtt": "cities", "continents": {"EU": 30, "NA": 25, "AS": 25, "SA": 8, "OC": 6, "AF": 6},
			"authority_sites": ["Amsterdam", "London", "Frankfurt"], "loss_percent": 1, "jitter_ms": 10, "witness_mbit_s": 100, "authority_mbit_s": 1000},
		"faults": [
			{"at_s": 0.5, "do": "lie", "how": "scheme", "tactics": "drop Symbol; drop Chunk; drop Held; drop Piece; drop Report", "who": {"pick": "random", "count": %d}},
			{"at_s": 0.5, "do": "degrade", "delay_ms": 300, "loss_percent": 10, "who": {"pick": "random", "count": %d}}]}`,
		seed, witnesses, changes, witnesses/4, witnesses-witnesses/4)))
	w := knownWorld(s)
	if lies != nil {
		knownReseat(w, func(i int) bool { return lies(i, witnesses, (witnesses+127)/128) })
	}
	w.play()
	h, ticks, found, err := w.check()
	if r := report.Measure(s, ticks, h, testnet.Must(found, err)); r.Late > 0 {
		t.Errorf("%d of %d ticks are late: %+v", r.Late, r.Covered, r.Publish)
	} else {
		t.Logf("%+v", r.Publish)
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
