package intake

import (
	"testing"

	"halden.example/halden/cosign"
)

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

// F2073: the leader scanned 253 MiB for signatures on its own goroutine, and was replaced meanwhile.
func TestAQueueDoesNotReadABatchToSeeWhetherItSigns(t *testing.T) {
	c := change("a", 1, "a.")
	c.Survey, c.Stored, c.Data = SurveyOf(c.Data), cosign.DigestOf(c.Data), nil
	q := Queue{Changes: []*Change{c}, Load: func(cosign.Digest) []byte { t.Error("it is read"); return nil }}
	if q.Signs() {
		t.Error("it is said to sign")
	}
}
