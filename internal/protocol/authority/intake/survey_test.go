package intake

import "testing"

// After a forced change, the zone that the gate saw says nothing of the one before.
func TestInASignedZoneNothingOvertakesAForcedChange(t *testing.T) {
	for _, force := range []bool{false, true} {
		first, second := change("first", 1, "a"), change("second", 1, "b")
		first.Force, second.Aloof = force, true
		if q := (Queue{Changes: backlogOf(first, second).Waiting(), InOrder: true}); q.MayGoFirst([]*Change{second}) == force {
			t.Errorf("forced: %v, and overtaken: %v", force, force)
		}
	}
}
