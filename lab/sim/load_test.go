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

// Three segments a tick would carry 3,500 changes a second at the very most.
func TestARushIsCutAllThroughTheSecond(t *testing.T) {
	prereq.Long(t)
	if t.Parallel(); brief() {
		t.Skip("it takes tens of thousands of changes")
	}
	s := resized("../scenarios/load/overload.json", 10)
	s.Duration, s.Changes.PerSecond = 7, 4500
	r, h := play(t, s)
	largest := 0
	for _, tick := range r.Ticks {
		largest = max(largest, len(h.Entries[tick.Number-1].Payload))
	}
	if r.Failed() || largest < 1_400_000 || r.Publish.Max > 2*r.Floor {
		t.Errorf("the largest statement has %d bytes; waits %+v over a floor of %v, violations %v", largest, r.Publish, r.Floor, r.Violations)
	}
}

// The stream can carry more changes than these witnesses' processors can take. The changes must wait, and the ticks must not.
func TestAnOverloadOfTheWitnessesDelaysNoTick(t *testing.T) {
	prereq.Long(t)
	if t.Parallel(); brief() {
		t.Skip("it takes tens of thousands of changes")
	}
	s := resized("../scenarios/load/overload.json", 16)
	s.Duration = 12
	r, _, err := Play(t.Context(), s, Options{Cores: 1})
	if err != nil {
		t.Fatal(err)
	}
	if r.Failed() || r.Publish.Max > 1000 {
		t.Errorf("waits %+v, violations %v", r.Publish, r.Violations)
	}
}

// F3640: a short change that came half a second before its tick went in a segment that misses the tick.
func TestShortChangesRideInABusySignedZone(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	s := resized("../scenarios/harder/busy.json", 20)
	s.Duration, s.Faults = 8, nil
	s.Changes.Delegations, s.Changes.Signed, s.Changes.Zipf = 5000, "nsec", 0.5
	if r, _ := play(t, s); r.Failed() || r.Publish.Max > 700 {
		t.Errorf("waits %+v, violations %v", r.Publish, r.Violations)
	}
}
