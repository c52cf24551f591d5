package primary

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// renew lets statements pass, with a replica that looks every 100, and then prunes all but 600.
func (s *site) renew(t *testing.T, f *Follower, statements int) {
	for range statements / 100 {
		s.idle(100)
		f.repeatTag(t.Context())
	}
	s.pruned = uint64(max(len(s.history)-600, 0))
}

func TestAZoneThatWasBrokenByForceKeepsItsTag(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "8 bad signed", "8 bad signed")
	must(0, s.publish("7 a signed x", false))
	s.renew(t, f, tagHorizon+100)
	s.look(t, s.replica(), "8 bad signed", "7 a signed x")
}

func TestAReplicaThatStartsJustAfterASignedZoneWasPutBackUndoesNothing(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "8 bad signed", "8 bad signed")
	s.renew(t, f, tagHorizon+100)
	must(0, s.publish("7 a signed", false))
	s.look(t, s.replica(), "8 bad signed", "7 a signed")
}

func TestAVersionThatWasSentByHandUndoesNoZoneWithALowerSerial(t *testing.T) {
	sendings := map[string]func(*site){
		"under a higher serial": func(s *site) { s.byHand(addX); must(0, s.publish("9 bad", true)) },
		"in a shared statement": func(s *site) { must(0, s.publish("8 bad", true)); s.byHandAtOnce(addX) },
	}
	for name, send := range sendings {
		for _, back := range []string{"7 a", "6 c"} {
			t.Run(name+", then "+back, func(t *testing.T) {
				s := newSite(t)
				s.look(t, s.replica(), "7 a", "7 a")
				send(s)
				must(0, s.publish(back, false))
				for _, version := range []string{"8 bad", back, "8 bad"} {
					s.look(t, s.replica(), version, back)
					s.outage(t)
				}
				if err := s.replica().refresh(t.Context()); !strings.Contains(fmt.Sprint(err), "submit --zone") {
					t.Errorf("no way out is named: %v", err)
				}
				s.look(t, s.replica(), "9 fixed", "9 fixed")
			})
		}
	}
}

func TestAnUnknownZoneThatWasTakenBackHoldsUpNoNewSerials(t *testing.T) {
	for name, changed := range map[string]bool{"the primary has the published zone": false, "a change came before the look": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f, want := s.replica(), "7 a"
			s.look(t, f, "7 a", "7 a")
			must(0, s.publish("7000000 a", true))
			s.byHandAtOnce(addX)
			if must(0, s.publish("7 a", false)); changed {
				s.byHand(addX)
				want = "8 a x"
			}
			s.look(t, f, "7 a", want)
			s.outage(t)
			s.look(t, s.replica(), "100 b", "100 b")
			s.byHand(addX)
			s.look(t, s.replica(), "101 c", "102 c")
		})
	}
}

// The primary has only shown what it had before, and the operator has not sent that.
func TestSerialsDoNotBeginAnewByThemselves(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "7 a", "7 a")
	s.look(t, f, "7 a", "7 a")
	must(0, s.publish("20 bad", true))
	s.byHandAtOnce(addX)
	must(0, s.publish("7 c", false))
	s.look(t, f, "7 a", "7 c")
	s.look(t, f, "8 bad", "7 c")
}

func TestAVersionThatWasTakenBackGetsNoTag(t *testing.T) {
	for name, publish := range map[string]func(*testing.T, *site, *Follower){
		"a replica published it": func(t *testing.T, s *site, f *Follower) {
			s.look(t, f, "8 bad", "8 bad")
			s.look(t, f, "8 bad", "8 bad")
		},
		"it was sent by hand": func(_ *testing.T, s *site, _ *Follower) { must(0, s.publish("8 bad", true)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f := s.replica()
			s.look(t, f, "7 a", "7 a")
			publish(t, s, f)
			must(0, s.publish("7 a", false))
			s.byHand(addX)
			s.look(t, f, "8 bad", "8 a x")
			s.outage(t)
			s.look(t, s.replica(), "8 bad", "8 a x")
			s.look(t, f, "7 a", "8 a x")
			s.look(t, f, "8 fixed", "9 fixed")
		})
	}
}

func TestNewSerialsMayHaveTheRecordsOfAnOldVersion(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7000000 b", "7000000 b")
	must(0, s.publish("2 b", false))
	s.look(t, s.replica(), "2 b", "2 b")
	s.look(t, s.replica(), "3 b", "3 b")
}

// Each of them is in the log twice: as a zone by hand, and in its tag.
func TestAnOldVersionIsCountedOnce(t *testing.T) {
	s := newSite(t)
	for serial := 3; serial < 3+keptVersions; serial++ {
		version := fmt.Sprint(serial, " v", serial)
		must(0, s.publish(version, true))
		s.look(t, s.replica(), version, version)
	}
	must(0, s.publish("2 b", false))
	s.look(t, s.replica(), "2 b", "2 b")
	s.look(t, s.replica(), "3 v3", "2 b")
}

// No replica sees the primary between the two.
func TestAnotherZoneUnderARefusedSerialIsFetched(t *testing.T) {
	t.Run("it was taken back", func(t *testing.T) {
		s := newSite(t)
		f := s.replica()
		s.look(t, f, "8 bad", "8 bad")
		must(0, s.publish("7 a", false))
		s.look(t, f, "8 bad", "7 a")
		s.look(t, f, "8 fixed", "8 fixed")
	})
	t.Run("the gate refused it", func(t *testing.T) {
		s := newSite(t)
		f := s.replica()
		s.look(t, f, "8 b broken", "1 a")
		s.look(t, f, "8 b signed", "8 b signed")
	})
}

// No statement has the root or the serial of version 8.
func TestARenumberedVersionInASharedStatementUndoesNothingOnceSerialsHaveBegunAnew(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("9 bad", true))
	s.byHandAtOnce(addX)
	must(0, s.publish("7 a", false))
	s.look(t, s.replica(), "7 a", "7 a")
	s.look(t, s.replica(), "8 bad", "7 a")
}

// Versions are sent by hand with any serial, under their own or a higher one, and alone in their statement or not. None undoes
// a change by hand. And once the primary's version has been sent by hand, its new serials are followed.
func TestNoVersionUndoesAChangeByHandHoweverItWasSent(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		f, published, changed, made := s.replica(), []string{"1 a"}, false, 0
		f.refresh(t.Context())
		serials, sharing := rapid.IntRange(1, 12), rapid.SampledFrom([]bool{false, false, true})
		fresh := func(serial int) string {
			made++
			return fmt.Sprint(serial, " v", made)
		}
		show := func(text string) bool {
			was := s.head().Root()
			s.version.Store(text)
			f.copy = nil // or a serial that is used again might go unseen
			f.refresh(t.Context())
			return s.head().Root() != was
		}
		look := func(r *rapid.T) {
			if v := rapid.SampledFrom(published).Draw(r, "version"); show(v) && changed {
				r.Fatalf("%q was published again", v)
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"by hand":      func(*rapid.T) { s.byHand(addX); changed = true },
			"restart":      func(*rapid.T) { f = s.replica() },
			"look":         look,
			"another look": look,
			"version by hand": func(r *rapid.T) {
				if made >= keptVersions-2 {
					return
				}
				own, step, shares := serials.Draw(r, "serial"), rapid.IntRange(0, 2).Draw(r, "step"), sharing.Draw(r, "shares")
				published, changed = append(published, fresh(own)), true
				if must(0, s.publish(fmt.Sprint(own+step, " v", made), false)); shares {
					s.byHandAtOnce(addY)
				}
			},
			"version": func(r *rapid.T) {
				if made >= keptVersions-2 {
					return
				}
				if text := fresh(serials.Draw(r, "serial")); show(text) {
					published, changed = append(published, text), false
				}
			},
			"begin anew": func(r *rapid.T) {
				if made >= keptVersions-2 {
					return
				}
				own := serials.Draw(r, "serial")
				first, next := fresh(own), fresh(own+1)
				must(0, s.publish(first, false))
				show(first)
				s.byHand(addX)
				if published, changed = append(published, first), true; show(next) {
					published, changed = append(published, next), false
				} else {
					r.Fatalf("%q was not published", next)
				}
			},
		})
	})
}
