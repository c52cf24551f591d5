package check

import (
	"strings"
	"testing"
)

func TestOnlyViolationsOfTimeAreCutShort(t *testing.T) {
	var r Result
	for range 20 {
		r.Violations = append(r.Violations, Violation{OnTime, "late"}, Violation{Durable, "lost"})
	}
	var out strings.Builder
	r.Print(&out)
	if late, lost := strings.Count(out.String(), ": late"), strings.Count(out.String(), ": lost"); late != 8 || lost != 20 {
		t.Errorf("%d violations of time and %d of durability are printed, want 8 and 20", late, lost)
	}
}
