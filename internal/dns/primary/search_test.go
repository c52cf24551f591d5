package primary

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestAVersionThatOnlyTheLogStillHasUndoesNoPutBack(t *testing.T) {
	for name, publish := range map[string]func(*testing.T, *site){
		"a replica published it": func(t *testing.T, s *site) { s.look(t, s.replica(), "8 bad", "8 bad") },
		"it was sent by hand":    func(_ *testing.T, s *site) { must(0, s.publish("9 bad", true)) },
		"it shared a statement":  func(_ *testing.T, s *site) { must(0, s.publish("9 bad", true)); s.byHandAtOnce(addY) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			publish(t, s)
			for serial := 20; serial < 22+2*keptVersions; serial += 2 {
				version := fmt.Sprint(serial+1, " v", serial)
				must(0, s.publish(fmt.Sprint(serial, " hand"), true))
				s.look(t, s.replica(), version, version)
			}
			must(0, s.publish("2 a", false))
			s.look(t, s.replica(), "2 a", "2 a")
			s.look(t, s.replica(), "8 bad", "2 a")
			s.checkDoubt(t, "8 bad", "9 next")
		})
	}
}

func TestAWholeLogHoldsUpNoNewVersion(t *testing.T) {
	s := forgotten(t, "far back")
	f := s.replica()
	s.byHand(addX)
	s.look(t, f, "3 new", "4 new")
	s.byHand(addX)
	s.look(t, f, "8 bad", "5 new x")
	s.look(t, f, "8 new", "8 new")
}

func TestTheLogIsSearchedOnceForARefusedVersion(t *testing.T) {
	s := forgotten(t, "far back")
	f := s.replica()
	s.look(t, f, "8 bad", "2 a")
	f.config.Authority.Changes = func(number uint64) ([]byte, error) {
		t.Errorf("statement %d was read again", number)
		return s.api().Changes(number)
	}
	s.look(t, f, "8 bad", "2 a")
}

func TestAVersionThatWasSentAsToldIsFollowedThoughThePrimaryHasMovedOn(t *testing.T) {
	s := forgotten(t, "pruned")
	f := s.replica()
	s.byHand(addX)
	s.version.Store("3 new")
	if err := s.sendAsTold("3 new", f.refresh(t.Context())); err != nil {
		t.Fatal(err)
	}
	s.look(t, f, "4 next", "5 next")
	must(0, s.publish("6 new", true)) // now that is a change by hand like any other
	s.look(t, f, "8 bad", "6 new")
}

func TestTheSerialThatARefusalNamesIsHighEnough(t *testing.T) {
	s := putBack(t)
	s.sendUnknown("8 e")
	s.idle(renewTagAfter)
	s.replica().repeatTag(t.Context())
	s.pruned = uint64(len(s.history) - 1)
	s.version.Store("8 e")
	var own, enough int
	must(fmt.Sscanf(s.replica().refresh(t.Context()).Error(), "the version with serial %d may have been published before, and would undo a later change by hand: raise the serial above %d", &own, &enough))
	version := fmt.Sprint(enough+1, " e")
	s.look(t, s.replica(), version, version)
}

// The log is whole, and has more old versions than a tag can name. None undoes a change by hand, and every new one is published.
func TestAWholeLogTellsEveryOldVersionFromANewOne(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		f, serial := s.replica(), 10
		var old []string
		for range keptVersions + 4 {
			serial++
			version := fmt.Sprint(serial, " old", serial)
			if old = append(old, version); rapid.IntRange(0, 9).Draw(r, "way") > 0 {
				s.look(t, f, version, version)
			} else if must(0, s.publish(version, false)); rapid.Bool().Draw(r, "shares") {
				s.byHandAtOnce("add y. 60 TXT x")
				serial++
			}
		}
		must(0, s.publish("9 a", false))
		s.look(t, f, "9 a", "9 a")
		for serial = 10; serial < 15; serial++ {
			if rapid.Bool().Draw(r, "restart") {
				f = s.replica()
			}
			was := s.head().Root()
			s.version.Store(old[rapid.IntRange(0, 5).Draw(r, "old")])
			if f.copy = nil; f.refresh(t.Context()) == nil || s.head().Root() != was {
				r.Fatalf("%q was published again", s.version.Load())
			}
			s.byHand(addY)
			version := fmt.Sprint(serial, " new", serial)
			s.version.Store(version)
			if f.copy = nil; f.refresh(t.Context()) != nil || !isVersion(s.head(), zoneOf(version), "\x00") {
				r.Fatalf("%q was not published", version)
			}
			s.byHand(addX)
		}
	})
}
