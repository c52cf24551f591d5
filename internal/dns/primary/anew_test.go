package primary

import (
	"fmt"
	"slices"
	"testing"
)

// checkOldVersionBehind sends that many zones by hand after versions 8 and 9. Then the serials begin anew, and the primary offers 8.
func checkOldVersionBehind(t *testing.T, zones int, shared bool, pruned uint64) *site {
	s := newSite(t)
	s.look(t, s.replica(), "8 bad", "8 bad")
	s.look(t, s.replica(), "9 worse", "9 worse")
	s.pruned = pruned
	for i := range zones {
		if must(0, s.publish(fmt.Sprint(100+2*i, " hand"), true)); shared {
			s.byHandAtOnce(addY)
		}
	}
	must(0, s.publish("5 a", false))
	s.look(t, s.replica(), "5 a", "5 a")
	s.byHand(addX)
	s.look(t, s.replica(), "8 bad", "6 a x")
	return s
}

func TestZonesByHandPushNoOldVersionOutOfATag(t *testing.T) {
	for name, shared := range map[string]bool{"shared": true, "alone": false} {
		t.Run(name, func(t *testing.T) {
			s := checkOldVersionBehind(t, keptVersions+8, shared, 0)
			s.look(t, s.replica(), "8 new", "8 new")
		})
	}
	t.Run("unknown", func(t *testing.T) {
		s := checkOldVersionBehind(t, keptVersions+8, true, 1)
		f := s.replica()
		if s.look(t, f, "8 bad", "6 a x"); !slices.ContainsFunc(f.last.sent, func(z sentZone) bool { return z.root == zoneOf("8 bad").Root() }) {
			t.Error("the tag lacks version 8")
		}
		s.checkDoubt(t, "8 new", "9 next") // any of the unknown zones may be that version
	})
}

// The tag is full, and version 8 is its lowest zone. So only the log tells a new version 8 from it.
func TestAVersionBehindAFullTagUndoesNothingOnceSerialsHaveBegunAnew(t *testing.T) {
	t.Run("the log is whole", func(t *testing.T) {
		s := checkOldVersionBehind(t, maxSent, true, 0)
		s.look(t, s.replica(), "8 new", "8 new")
	})
	t.Run("it is pruned", func(t *testing.T) { checkOldVersionBehind(t, maxSent, true, 1).checkDoubt(t, "8 new", "9 next") })
}

func TestTheSerialsOfASignedZoneBeginAnewInTheLog(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "7 a signed", "7 a signed")
	must(0, s.publish("7000000 b signed", true))
	s.byHandAtOnce(addX)
	must(0, s.publish("7 a signed", false))
	s.look(t, f, "7 a signed", "7 a signed")
	s.look(t, s.replica(), "8 c signed", "8 c signed")
}

// Another serial would break its signatures, and the gate may be off.
func TestASignedVersionIsGivenNoOtherSerial(t *testing.T) {
	s := newSite(t)
	s.policy.Off = true
	s.look(t, s.replica(), "7 a signed", "7 a signed")
	must(0, s.publish("8 b signed", true))
	s.look(t, s.replica(), "8 c signed", "8 b signed")
	s.look(t, s.replica(), "9 c signed", "9 c signed")
}

func TestAnUnknownZoneStaysTakenBackThoughThePublishedSerialHasReachedIt(t *testing.T) {
	for name, old := range map[string]bool{"it is in the tally": false, "it is before the tag": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.look(t, s.replica(), "7 a", "7 a")
			must(0, s.publish("11 b", true))
			if s.byHandAtOnce(addX); old {
				s.look(t, s.replica(), "20 c", "20 c")
			}
			must(0, s.publish("7 a", false))
			for range 4 {
				s.byHand(addX)
			}
			s.look(t, s.replica(), "7 a", "11 a x")
			s.look(t, s.replica(), "8 d", "12 d")
			s.byHand(addX)
			s.look(t, s.replica(), "11 b", "13 d x")
		})
	}
}

// The replica looks only once while the primary has the repaired zone.
func TestAZoneThatWasRepairedUnderTheTagsSerialIsFetched(t *testing.T) {
	for name, c := range map[string]struct{ before, changed string }{
		"at once":                              {},
		"after an unknown zone":                {before: "7000000 b"},
		"between an unknown zone and a change": {"7000000 b", "9 fixed x"},
		"between a lower serial and a change":  {"5 b", "9 fixed x"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f, want, next := s.replica(), "8 fixed", "9 next"
			if s.look(t, f, "8 bad", "8 bad"); c.before != "" {
				must(0, s.publish(c.before, false))
				s.byHandAtOnce(addY)
			}
			if must(0, s.publish(want, false)); c.changed != "" {
				s.byHand(addX)
				want, next = c.changed, "10 next"
			}
			if s.look(t, f, "8 fixed", want); f.found != zoneOf("8 fixed").Root() {
				t.Error("the repaired zone was not found")
			}
			s.look(t, f, "9 next", next)
		})
	}
}

func TestAChangeByHandCausesNoWholeTransfer(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "8 a", "8 a")
	held := f.copy
	s.byHand(addX)
	if s.look(t, f, "8 a", "9 a x"); f.copy != held {
		t.Error("the copy was not kept")
	}
}
