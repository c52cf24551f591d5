package sim

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/report"
)

// playWorld returns the world after a run that has kept every promise.
func playWorld(t *testing.T, w *world) *world {
	t.Helper()
	w.play()
	_, _, found, err := w.check()
	if err != nil || len(found.Violations) > 0 {
		t.Fatal(err, found.Violations)
	}
	return w
}

func TestAZoneThatBelongsOnDiskIsSharedAndPaidFor(t *testing.T) {
	t.Parallel()
	cpu := map[bool]time.Duration{}
	for _, large := range []int{0, 100 << 10} {
		s := signedScenario("nsec", `"delegations": 1000, "per_s": 30`, `
			{"at_s": 3, "for_s": 4, "do": "kill", "who": {"pick": "random", "count": 1}},
			{"at_s": 8.1, "for_s": 2, "do": "kill", "who": {"pick": "leader"}}`)
		w, _, err := worldFor(s, Options{large: large})
		playWorld(t, testnet.Must(w, err))
		for _, n := range w.nodes[:s.Witnesses] {
			cpu[w.paged] += n.used.cpu
			if state, err := disk.ReadFile(n.disk, "ledger.state"); w.paged && (err != nil || len(state) > len(w.zone)/10) {
				t.Errorf("%s has a state of %d bytes, with a zone of %d: %v", n, len(state), len(w.zone), err)
			}
		}
		if c := w.comebacks; len(c) != 1 || c[0].caughtUp > c[0].signed || c[0].signed > 3*time.Second {
			t.Errorf("paged %v: %s", w.paged, w.describeComebacks())
		}
	}
	// Each of 450 changes has at least one name with 4 levels to itself.
	if more := cpu[true] - cpu[false]; more < 4*450*4*pagedLevelCost {
		t.Errorf("pages cost the witnesses %v ms", report.Of(more))
	}
}
