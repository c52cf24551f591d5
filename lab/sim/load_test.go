package sim

import (
	"testing"

	"halden.example/halden/internal/testkit/prereq"
)

// Each has as few witnesses as still show the point: the first is about the leader's
// thread, and the second needs two groups.
func TestTicksDoNotWaitForChanges(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, witnesses := range map[string]int{"overload": 10, "busy-at-the-edge": 200} {
		t.Run(name, func(t *testing.T) {
			if t.Parallel(); brief() {
				t.Skip("it takes tens of thousands of changes")
			}
			s := resized("../scenarios/load/"+name+".json", witnesses)
			s.Duration = 6
			if r, _ := play(t, s); r.Failed() || r.Covered < r.Due {
				t.Errorf("%d of %d ticks covered, waits %+v, violations %v", r.Covered, r.Due, r.Publish, r.Violations)
			}
		})
	}
}
