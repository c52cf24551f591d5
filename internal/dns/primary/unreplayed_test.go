package primary

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// In these tests the start of the log is pruned, and no replica has the zone from before a shared statement. So its root stays unknown.

// sendUnknown sends a zone by hand that shares its statement.
func (s *site) sendUnknown(text string, running ...*Follower) {
	s.pruned = 1
	must(0, s.publish(text, false))
	s.byHandAtOnce(addX)
	for _, f := range running {
		f.base = base{}
	}
}

func TestAnUnknownZoneThatWasTakenBackHoldsUpNoNewSerialsWithoutAReplay(t *testing.T) {
	begin := func(t *testing.T) *site {
		s := newSite(t)
		s.look(t, s.replica(), "7 a", "7 a")
		s.sendUnknown("7000000 a")
		must(0, s.publish("7 a", false))
		return s
	}
	t.Run("the primary has the published zone", func(t *testing.T) {
		s := begin(t)
		s.look(t, s.replica(), "7 a", "7 a")
		s.outage(t)
		s.look(t, s.replica(), "100 b", "100 b")
		s.byHand(addX)
		s.checkDoubt(t, "101 c", "102 d")
	})
	t.Run("a change came before the look", func(t *testing.T) {
		s := begin(t)
		s.byHand(addX)
		s.look(t, s.replica(), "7 a", "8 a x")
		s.outage(t)
		s.checkDoubt(t, "100 b", "101 c")
	})
}

func TestAnUnknownZoneStaysTakenBackWithoutAReplay(t *testing.T) {
	for name, old := range map[string]bool{"it is in the tally": false, "it is before the tag": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.look(t, s.replica(), "7 a", "7 a")
			if s.sendUnknown("11 b"); old {
				s.look(t, s.replica(), "20 c", "20 c")
			}
			must(0, s.publish("7 a", false))
			for range 4 {
				s.byHand(addX)
			}
			s.look(t, s.replica(), "7 a", "11 a x")
			s.checkDoubt(t, "8 d", "9 e")
			s.byHand(addX)
			s.look(t, s.replica(), "11 b", "14 e x")
		})
	}
}

// The replica looks only once while the primary has the repaired zone.
func TestAZoneThatWasRepairedUnderTheTagsSerialIsFetchedWithoutAReplay(t *testing.T) {
	for name, c := range map[string]struct{ before, sent, changed, next string }{
		"after an unknown zone":                {"7000000 b", "8 fixed", "", "9 next"},
		"and sent under the next serial":       {"7000000 b", "9 fixed", "", "10 next"},
		"between an unknown zone and a change": {"7000000 b", "8 fixed", "9 fixed x", ""},
		"between a lower serial and a change":  {"5 b", "8 fixed", "9 fixed x", "10 next"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f, want := s.replica(), c.sent
			s.look(t, f, "8 bad", "8 bad")
			s.sendUnknown(c.before, f)
			if must(0, s.publish(want, false)); c.changed != "" {
				s.byHand(addX)
				want = c.changed
			}
			if s.look(t, f, "8 fixed", want); f.found != zoneOf("8 fixed").Root() {
				t.Error("the repaired zone was not found")
			}
			if c.next == "" {
				s.checkDoubt(t, "9 next", "10 on")
			} else {
				s.look(t, f, "9 next", c.next)
			}
		})
	}
}

func TestSerialsThatBeginAnewForgetOnlyTheOldUnknownZonesWithoutAReplay(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "20 a", "20 a")
	s.sendUnknown("21 b")
	must(0, s.publish("2 c", false))
	s.sendUnknown("3 d")
	s.look(t, s.replica(), "2 c", "4 d x")
	s.look(t, s.replica(), "3 d", "4 d x")
	s.checkDoubt(t, "4 e", "5 f")
}

// As [TestNoVersionUndoesAChangeByHandHoweverItWasSent], but the version after a change by hand may have to be sent.
// And a zone that the primary has had is not protected.
func TestNoVersionUndoesAChangeByHandHoweverItWasSentWithoutAReplay(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		s.pruned = 0
		f, published, changed, made := s.replica(), []string{"1 a"}, false, 0
		f.refresh(t.Context())
		s.pruned = 1
		serials := rapid.IntRange(1, 12)
		fresh := func(serial int) string {
			made++
			return fmt.Sprint(serial, " v", made)
		}
		show := func(text string) (bool, error) {
			was := s.head().Root()
			s.version.Store(text)
			f.copy = nil // or a serial that is used again might go unseen
			err := f.refresh(t.Context())
			return s.head().Root() != was, err
		}
		look := func(r *rapid.T) {
			v := rapid.SampledFrom(published).Draw(r, "version")
			if again, _ := show(v); again && changed {
				r.Fatalf("%q was published again", v)
			}
			changed = changed && !isVersion(s.head(), zoneOf(v), "\x00")
		}
		r.Repeat(map[string]func(*rapid.T){
			"by hand":      func(*rapid.T) { made++; s.byHand(fmt.Sprintf("add h%d. 60 TXT x", made)); changed = true },
			"restart":      func(*rapid.T) { f = s.replica() },
			"look":         look,
			"another look": look,
			"version by hand": func(r *rapid.T) {
				own, step := serials.Draw(r, "serial"), rapid.IntRange(0, 2).Draw(r, "step")
				published, changed = append(published, fresh(own)), true
				if text := fmt.Sprint(own+step, " v", made); rapid.Bool().Draw(r, "shares") {
					s.sendUnknown(text, f)
				} else {
					must(0, s.publish(text, false))
				}
			},
			"version": func(r *rapid.T) {
				text := fresh(serials.Draw(r, "serial"))
				if ok, _ := show(text); ok {
					published, changed = append(published, text), false
				}
			},
			"begin anew": func(r *rapid.T) {
				own := serials.Draw(r, "serial")
				first, next := fresh(own), fresh(own+1)
				must(0, s.publish(first, false))
				show(first)
				s.byHand(addX)
				if ok, refusal := show(next); !ok {
					if err := s.sendAsTold(next, refusal); err != nil {
						r.Fatal(err)
					}
					show(next)
				}
				published, changed = append(published, first, next), false
			},
		})
	})
}

func TestAZoneThatWasRepairedBelowAVoidTagIsFetched(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "5 a", "5 a")
	s.look(t, s.replica(), "8 bad", "8 bad")
	must(0, s.publish("5 fixed", false))
	s.byHand(addX)
	if s.look(t, f, "5 fixed", "6 fixed x"); f.found != zoneOf("5 fixed").Root() {
		t.Error("the repaired zone was not found")
	}
}

func TestKnownZonesByHandPushNoOldVersionOutOfATagInAPrunedLog(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "8 bad", "8 bad")
	s.look(t, s.replica(), "9 worse", "9 worse")
	for i := range keptVersions + 8 {
		must(0, s.publish(fmt.Sprint(100+2*i, " hand"), true))
	}
	must(0, s.publish("5 a", false))
	s.look(t, s.replica(), "5 a", "5 a")
	s.outage(t)
	s.look(t, s.replica(), "8 bad", "5 a")
}
