package sim

import (
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/scenario"
)

// Storms seldom slow the clock of a witness that sits out, and then set it right
// in time for it to sign too early.
func TestClocksGoSlowDuringASitOut(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range 3 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			text := fmt.Sprintf(`{"seed": %d, "witnesses": 20, "threshold": 11, "duration_s": 35, "faults": [
				{"at_s": 1, "for_s": 1, "do": "wipe", "who": {"pick": "random", "count": 5}},
				{"at_s": 2.1, "for_s": 4, "do": "skew", "offset_s": -120, "who": {"pick": "random", "count": 7}}]}`, seed)
			for _, noSeats := range []bool{true, false} {
				r, _, err := Play(t.Context(), testnet.Must(scenario.Parse([]byte(text))), Options{noSeats: noSeats})
				if err != nil {
					t.Fatal(err)
				}
				if r.Failed() {
					t.Errorf("without seats: %v; %v", noSeats, r.Violations)
				}
			}
		})
	}
}
