package sim

import (
	"slices"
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

// The witnesses' processors are four fifths busy. One slow statement must not set off a swing between empty ones and double ones.
func TestABusyZonesStatementsAreOfOneSize(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := resized("../scenarios/harder/busy.json", 160)
	s.Duration = 12
	r, h, err := Play(t.Context(), s, Options{Cores: 2})
	if err != nil {
		t.Fatal(err)
	}
	var sizes []int
	for _, tick := range r.Ticks[2:] {
		sizes = append(sizes, len(h.Entries[tick.Number-1].Payload))
	}
	if r.Failed() || slices.Max(sizes) > 3*slices.Min(sizes) || r.Publish.P50 > 2*r.Floor {
		t.Errorf("sizes %v, waits %+v over a floor of %v, violations %v", sizes, r.Publish, r.Floor, r.Violations)
	}
}
