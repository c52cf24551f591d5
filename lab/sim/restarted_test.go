package sim

import (
	"context"
	"fmt"
	"testing"

	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/scenario"
)

// F3702: the leader is restarted, and its successor dies before the witnesses have greeted it again.
func TestAReplicaThatHasJustStartedLeavesTheClaimToAnother(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed, c := range []struct{ down, gap scenario.Seconds }{{0.2, 1}, {0.5, 0.6}, {0.8, 0.6}, {0.8, 0.8}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			s, leader := resized("../scenarios/steady.json", 120), scenario.Who{Pick: "leader"}
			s.Seed, s.Duration = int64(seed), 8
			s.Faults = []scenario.Fault{{At: 3.05, For: &c.down, Do: "kill", Who: leader}, {At: 3.05 + c.gap, For: new(scenario.Seconds(4)), Do: "kill", Who: leader}}
			r, _, err := Play(context.Background(), s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			for _, tick := range r.Ticks {
				if tick.Wait > 2000 {
					t.Errorf("the tick at %v s took %v", tick.At, tick.Wait)
				}
			}
		})
	}
}
