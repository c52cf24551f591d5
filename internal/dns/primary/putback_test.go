package primary

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestTheLastVersionUndoesNoZoneWithALowerSerial(t *testing.T) {
	for _, kind := range []string{"", " signed"} {
		s := newSite(t)
		f, bad, good := s.replica(), "8 bad"+kind, "7 a"+kind
		s.look(t, f, bad, bad)
		must(0, s.publish(good, false))
		s.look(t, f, bad, good)
		s.outage(t)
		s.look(t, s.replica(), bad, good)
		s.look(t, s.replica(), good, good)
		s.look(t, s.replica(), bad, good)
		s.look(t, s.replica(), "9 bad"+kind, "9 bad"+kind)
	}
}

func TestAVersionIsJudgedAgainIfTheZoneMovesOnBeforeItsChange(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	s.before = func() {
		must(0, s.publish("8 b", true))
		must(0, s.publish("7 c", false))
	}
	s.look(t, s.replica(), "8 b", "7 c")
}

func TestAVoidTagGivesWayThoughThePublishedSerialHasPassedIt(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "8 b", "8 b")
	must(0, s.publish("6 c", false))
	s.byHand(addX)
	s.byHand(addY)
	s.outage(t)
	s.look(t, s.replica(), "7 old", "8 c x y") // nothing has shown yet that the primary's serials have begun anew
	s.look(t, s.replica(), "6 c", "8 c x y")
	s.look(t, s.replica(), "7 d", "9 d")
}

// putBack returns a site at which version 8 was published and 9 was sent by hand. After version 10, the serial was put back to 7.
func putBack(t *testing.T) *site {
	s := newSite(t)
	s.look(t, s.replica(), "8 b", "8 b")
	must(0, s.publish("9 c", true))
	s.look(t, s.replica(), "10 d", "10 d")
	must(0, s.publish("7 a", false))
	return s
}

func TestAnOlderVersionUndoesNoZoneWithALowerSerial(t *testing.T) {
	s := putBack(t)
	f := s.replica()
	for _, version := range []string{"8 b", "9 c", "10 d", "8 b"} {
		s.look(t, f, version, "7 a")
	}
	s.look(t, f, "9 e", "9 e")
}

func TestSerialsBeginAnewInAPrunedLogOnceAVersionIsSentByHand(t *testing.T) {
	s := putBack(t)
	s.outage(t)
	f, reads := s.replica(), 0
	s.look(t, f, "8 b", "7 a")
	s.look(t, f, "8 e", "7 a")
	changes := f.config.Authority.Changes
	f.config.Authority.Changes = func(number uint64) ([]byte, error) {
		reads++
		return changes(number)
	}
	if err := f.refresh(t.Context()); err == nil || !strings.Contains(err.Error(), "submit --zone") || reads > 1 {
		t.Errorf("after %d reads: %v", reads, err)
	}
	must(0, s.publish("8 e", true))
	s.look(t, f, "8 e", "8 e")
	s.look(t, s.replica(), "9 f", "9 f")
}

func TestAnOlderVersionUndoesNothingOnceSerialsHaveBegunAnew(t *testing.T) {
	s := putBack(t)
	s.look(t, s.replica(), "7 a", "7 a")
	s.byHand(addX)
	s.outage(t)
	for _, version := range []string{"8 b", "9 c", "10 d"} {
		s.look(t, s.replica(), version, "8 a x")
	}
	s.look(t, s.replica(), "9 e", "9 e")
}

func TestSerialsThatBeginAnewForgetOnlyTheOldUnknownZones(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "20 a", "20 a")
	must(0, s.publish("21 b", true))
	s.byHandAtOnce(addX)
	must(0, s.publish("2 c", false))
	must(0, s.publish("3 d", true))
	s.byHandAtOnce(addX)
	s.look(t, s.replica(), "2 c", "4 d x")
	s.look(t, s.replica(), "3 d", "4 d x")
	s.look(t, s.replica(), "4 e", "5 e")
}

// Nothing is left of version 8, and the tag says so.
func TestAPrunedVersionUndoesNothingOnceSerialsHaveBegunAnew(t *testing.T) {
	s := putBack(t)
	s.outage(t)
	s.look(t, s.replica(), "7 a", "7 a")
	s.byHand(addX)
	s.look(t, s.replica(), "8 b", "8 a x")
}

// Serials are put back, and the primary shows any version that it has had, or a new one with any serial.
func TestNoVersionUndoesAChangeByHandThoughSerialsArePutBack(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		f, published, changed, made := s.replica(), []string{"1 a"}, false, 0
		f.refresh(t.Context())
		fresh := func(r *rapid.T) string {
			made++
			return fmt.Sprint(rapid.IntRange(1, 12).Draw(r, "serial"), " v", made)
		}
		show := func(version string) bool {
			was := s.head().Root()
			s.version.Store(version)
			f.copy = nil // or a serial that is used again might go unseen
			f.refresh(t.Context())
			return s.head().Root() != was
		}
		r.Repeat(map[string]func(*rapid.T){
			"by hand": func(*rapid.T) { s.byHand(addX); changed = true },
			"restart": func(*rapid.T) { f = s.replica() },
			"version by hand": func(r *rapid.T) {
				if len(published) < keptVersions {
					published, changed = append(published, fresh(r)), true
					must(0, s.publish(published[len(published)-1], false))
				}
			},
			"version": func(r *rapid.T) {
				if version := fresh(r); len(published) < keptVersions && show(version) {
					published, changed = append(published, version), false
				}
			},
			"look": func(r *rapid.T) {
				if version := rapid.SampledFrom(published).Draw(r, "version"); show(version) && changed {
					r.Fatalf("%q was published again", version)
				}
			},
		})
	})
}
