package primary

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"halden.example/halden/internal/testkit/knownbug"
)

// sendAsTold does what the refusal of a version says, and is refused wherever halden submit --zone would be.
func (s *site) sendAsTold(version string, refusal error) error {
	told := regexp.MustCompile(`, or (?:send this version|write the serial (\d+) in a copy of this version, and send that) with halden submit --zone$`).FindStringSubmatch(fmt.Sprint(refusal))
	if told == nil {
		return fmt.Errorf("no way out is named for %q: %v", version, refusal)
	}
	serial, names, _ := strings.Cut(version, " ")
	return s.publish(cmp.Or(told[1], serial)+" "+names, true)
}

// checkDoubt wants a version to be refused with the way out, and the next to be followed once that has been taken.
func (s *site) checkDoubt(t *testing.T, version, next string) {
	t.Helper()
	was := s.head().Root()
	s.version.Store(version)
	refusal := s.replica().refresh(t.Context())
	if s.head().Root() != was {
		t.Fatalf("%q was published", version)
	}
	if err := s.sendAsTold(version, refusal); err != nil {
		t.Fatal(err)
	}
	for _, v := range []string{version, next} {
		s.version.Store(v)
		if err := s.replica().refresh(t.Context()); !isVersion(s.head(), zoneOf(v), "\x00") {
			t.Fatalf("%q is not published: %v", v, err)
		}
	}
}

// forgotten returns a site whose serials have begun anew at 2, and whose tag lacks the root of version "8 bad".
func forgotten(t *testing.T, how string) *site {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	switch how {
	case "pruned":
		s.look(t, s.replica(), "8 bad", "8 bad")
		s.look(t, s.replica(), "9 b", "9 b")
		s.outage(t)
	case "pruned under the last serial":
		s.look(t, s.replica(), "8 b", "8 b")
		must(0, s.publish("8 bad", false))
		s.outage(t)
	case "far back":
		s.look(t, s.replica(), "8 bad", "8 bad")
		for serial := 9; serial <= 9+keptVersions; serial++ {
			version := fmt.Sprint(serial, " v", serial)
			s.look(t, s.replica(), version, version)
		}
	case "shared, and nobody could replay it":
		s.pruned = 1
		must(0, s.publish("20 bad", true))
		s.byHandAtOnce(addY)
	}
	must(0, s.publish("2 a", false))
	s.look(t, s.replica(), "2 a", "2 a")
	return s
}

func TestAForgottenVersionUndoesNoChangeThatThePrimaryHasNotHad(t *testing.T) {
	for _, how := range []string{"pruned", "pruned under the last serial", "far back", "shared, and nobody could replay it"} {
		t.Run(how, func(t *testing.T) {
			s := forgotten(t, how)
			s.look(t, s.replica(), "3 new", "3 new") // the primary is followed as ever
			s.byHand(addX)
			s.outage(t)
			s.look(t, s.replica(), "8 bad", "4 new x")
			s.checkDoubt(t, "4 newer", "5 next")
			s.byHand(addX)
			s.look(t, s.replica(), "7 next x", "7 next x") // the primary has the change too
			s.look(t, s.replica(), "100 past", "100 past")
			s.byHand(addX)
			s.look(t, s.replica(), "101 on", "102 on")
		})
	}
}

func TestAZoneThatIsRepairedUnderItsSerialHoldsUpNoNewSerials(t *testing.T) {
	s := forgotten(t, "pruned")
	must(0, s.publish("2 fixed", false))
	s.look(t, s.replica(), "2 fixed", "2 fixed")
	s.look(t, s.replica(), "3 next", "3 next")
}

// The log is the same as if "8 bad" were the first version of the new serials.
func TestAForgottenVersionDoesNotFollowThePrimarysOwnZone(t *testing.T) {
	if knownbug.Open(t, "F44") {
		return
	}
	s := forgotten(t, "pruned")
	s.look(t, s.replica(), "8 bad", "2 a")
}

func TestOneVersionThatIsTakenBackHoldsUpNoneInAPrunedLog(t *testing.T) {
	for _, bad := range []string{"8 bad", "7000000 bad"} {
		s := newSite(t)
		s.look(t, s.replica(), "7 a", "7 a")
		s.look(t, s.replica(), bad, bad)
		s.outage(t)
		must(0, s.publish("7 a", false))
		s.look(t, s.replica(), "7 a", "7 a")
		s.byHand(addX)
		s.look(t, s.replica(), bad, "8 a x")
		s.look(t, s.replica(), "8 fixed", "9 fixed")
	}
}

// Only the replica that stayed up can replay the statement.
func TestARootThatTookAReplayIsKeptInTheLog(t *testing.T) {
	for name, version := range map[string][2]string{"in a tag of its own": {"7 a", "12 bad x"}, "in the next version's": {"20 b", "20 b"}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f := s.replica()
			s.look(t, f, "7 a", "7 a")
			s.pruned = 1
			must(0, s.publish("11 bad", true))
			s.byHandAtOnce(addX)
			s.look(t, f, version[0], version[1])
			must(0, s.publish("7 a", false))
			s.look(t, s.replica(), "7 a", "7 a")
			s.look(t, s.replica(), "8 bad", "7 a")
			s.byHand(addX)
			s.look(t, s.replica(), "8 new", "9 new")
		})
	}
}

func TestAZoneThatNobodyCanReplayMayBeAnyVersionUpToItsSerial(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	s.pruned = 1
	must(0, s.publish("20 bad", true))
	s.byHandAtOnce(addX)
	s.look(t, s.replica(), "8 bad", "21 bad x")
	must(0, s.publish("7 a", false))
	s.look(t, s.replica(), "8 bad", "7 a")
	s.look(t, s.replica(), "7 a", "7 a")
	s.look(t, s.replica(), "20 bad", "7 a")
	s.look(t, s.replica(), "8 new", "8 new")
}

// No replica has written a tag, or none for long. Version 8 is published, and 7 is put back.
func TestAPutBackInALogWithoutARecentTagIsNotUndone(t *testing.T) {
	patient := func(s *site) *Follower {
		f := s.replica()
		f.lookFar = time.Hour
		return f
	}
	for name, before := range map[string]func(*testing.T, *site){
		"the version is far back": func(_ *testing.T, s *site) {
			must(0, s.publish("8 bad", true))
			s.idle(tagHorizon)
			must(0, s.publish("7 a", false))
		},
		"its tag and the put-back are": func(t *testing.T, s *site) {
			s.look(t, s.replica(), "8 bad", "8 bad")
			must(0, s.publish("7 a", false))
			s.idle(tagHorizon)
		},
		"it is pruned, but a later one is not": func(_ *testing.T, s *site) {
			must(0, s.publish("8 bad", true))
			s.pruned = 2
			must(0, s.publish("9 worse", true))
			must(0, s.publish("7 a", false))
		},
		"all is pruned, but a replica saw it": func(t *testing.T, s *site) {
			must(0, s.publish("8 bad", true))
			s.pruned = 2
			s.idle(1)
			f := s.replica()
			f.repeatTag(t.Context())
			must(0, s.publish("7 a", false))
			s.outage(t, f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			before(t, s)
			s.look(t, patient(s), "8 bad", "7 a")
			s.look(t, patient(s), "7 a", "7 a")
			s.byHand(addX)
			s.look(t, patient(s), "8 bad", "8 a x")
			s.look(t, patient(s), "10 new", "10 new")
		})
	}
}

func TestAnOldPutBackInALogWithoutATagHoldsUpNoVersion(t *testing.T) {
	s := newSite(t)
	must(0, s.publish("7000000 bad", true))
	must(0, s.publish("7 a", false))
	s.byHand(addX)
	s.look(t, s.replica(), "7 a", "8 a x")
	s.look(t, s.replica(), "8 b", "9 b")
}

// The log is the same as if "7 a" had been the first zone, and "8 bad" were the primary's first version.
func TestAPutBackThatNoReplicaSawIsNotUndoneInAPrunedLog(t *testing.T) {
	if knownbug.Open(t, "F44") {
		return
	}
	s := newSite(t)
	must(0, s.publish("8 bad", true))
	must(0, s.publish("7 a", false))
	s.pruned = 2
	s.look(t, s.replica(), "8 bad", "7 a")
}

// The replica has no time to read beyond its horizon.
func TestAPutBackBeyondWhatAReplicaReadsIsNotUndone(t *testing.T) {
	if knownbug.Open(t, "F44") {
		return
	}
	s := newSite(t)
	must(0, s.publish("8 bad", true))
	must(0, s.publish("7 a", false))
	s.idle(tagHorizon)
	s.look(t, s.replica(), "8 bad", "7 a")
}

// Serials are put back, zones are sent by hand in every way, the log is pruned to its last tag, and replicas restart. No version
// that has been published undoes a change by hand that the primary has not had. And a primary is followed once its version has been sent.
func TestNoVersionUndoesAChangeByHandWhateverIsForgotten(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		s.pruned = 0
		replicas, published, made := []*Follower{s.replica(), s.replica()}, []string{"1 a"}, 0
		replicas[0].refresh(t.Context())
		which, serials := rapid.IntRange(0, 1), rapid.IntRange(1, 12)
		changed, shared := false, map[int]bool{} // the serials of zones that shared their statement
		fresh := func(serial int) string {
			made++
			return fmt.Sprint(serial, " v", made)
		}
		show := func(r *rapid.T, version string) bool {
			was, f := s.head().Root(), replicas[which.Draw(r, "replica")]
			s.version.Store(version)
			f.copy = nil // or a serial that is used again might go unseen
			f.refresh(t.Context())
			return s.head().Root() != was
		}
		look := func(r *rapid.T) {
			version := rapid.SampledFrom(published).Draw(r, "version")
			if show(r, version) && changed {
				r.Fatalf("%q was published again", version)
			}
			changed = changed && !isVersion(s.head(), zoneOf(version), "\x00")
		}
		r.Repeat(map[string]func(*rapid.T){
			"by hand":      func(*rapid.T) { made++; s.byHand(fmt.Sprintf("add h%d. 60 TXT x", made)); changed = true },
			"restart":      func(r *rapid.T) { replicas[which.Draw(r, "replica")] = s.replica() },
			"look":         look,
			"another look": look,
			"prune": func(*rapid.T) {
				for n := uint64(len(s.history)); n > s.pruned; n-- {
					if _, tagged := readTag(s.made[n], "\x00"); tagged {
						s.pruned = n - 1
					}
				}
			},
			"version by hand": func(r *rapid.T) {
				own, step := serials.Draw(r, "serial"), rapid.IntRange(0, 2).Draw(r, "step")
				published, changed = append(published, fresh(own)), true
				must(0, s.publish(fmt.Sprint(own+step, " v", made), false))
				if rapid.Bool().Draw(r, "shares") {
					s.byHandAtOnce(addY)
					shared[own+step] = true
				}
			},
			"version": func(r *rapid.T) {
				if version := fresh(serials.Draw(r, "serial")); show(r, version) {
					published, changed = append(published, version), false
				}
			},
			"begin anew": func(r *rapid.T) {
				own := serials.Draw(r, "serial")
				first, next := fresh(own), fresh(own+1)
				must(0, s.publish(first, false))
				show(r, first)
				if published, changed = append(published, first), false; show(r, next) {
					published = append(published, next)
				} else if !shared[own+1] {
					r.Fatalf("%q was not published", next)
				}
			},
		})
	})
}
