package primary

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"halden.example/halden/internal/dns/zone"
)

// sentByHand returns a site at which the primary had "7 a", and "8 b" was then sent by hand and changed. The replica saw only the first.
func sentByHand(t *testing.T) (*site, *Follower) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "7 a", "7 a")
	must(0, s.publish("8 b", true))
	s.byHand(addX)
	return s, f
}

// idle lets statements pass without a change.
func (s *site) idle(statements int) {
	for range statements {
		s.history = append(s.history, s.head())
	}
}

func TestAVersionThatWasSentByHandUndoesNothingAfterThePrimaryShowedTheOneBefore(t *testing.T) {
	for name, between := range map[string]func(*testing.T, *site, *Follower){
		"once":                   func(t *testing.T, s *site, f *Follower) { s.look(t, f, "7 a", "9 b x") },
		"when the tag was old":   func(t *testing.T, s *site, f *Follower) { s.idle(renewTagAfter); s.look(t, f, "7 a", "9 b x") },
		"until that was pruned":  func(t *testing.T, s *site, f *Follower) { s.wait(t, f, "7 a", "9 b x") },
		"and one before that":    func(t *testing.T, s *site, f *Follower) { s.look(t, f, "6 c", "9 b x") },
		"to a restarted replica": func(t *testing.T, s *site, f *Follower) { *f = *s.replica(); s.look(t, f, "7 a", "9 b x") },
	} {
		t.Run(name, func(t *testing.T) {
			s, f := sentByHand(t)
			between(t, s, f)
			if name == "when the tag was old" {
				f = s.replica()
			}
			s.look(t, f, "8 b", "9 b x")
			s.look(t, s.replica(), "8 b", "9 b x")
		})
	}
}

func TestATagThatIsOvertakenHidesNoVersionThatWasSentByHand(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "1 a", "1 a")
	must(0, s.publish("2 b", true))
	s.before = func() { must(0, s.publish("3 c", true)) }
	s.look(t, f, "2 b", "3 c")
	s.byHand(addX)
	s.look(t, f, "2 b", "4 c x")
	s.look(t, s.replica(), "3 c", "4 c x")
}

func TestAVersionThatWasSentByHandUnderAHigherSerialHoldsUpNoLaterOne(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "1 a", "1 a")
	s.byHand(addX)
	must(0, s.publish("3 b", true))
	s.byHand(addY)
	s.wait(t, f, "2 b", "4 b y")
	s.look(t, f, "3 c", "5 c")
}

// What was sent may have been version 3, from which the primary has gone back.
func TestAVersionThatWasSentByHandUnderAHigherSerialGetsNoTagAfterAChange(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "1 a", "1 a")
	must(0, s.publish("3 b", true))
	s.byHand(addY)
	s.look(t, f, "2 b", "4 b y")
	s.look(t, s.replica(), "3 b", "4 b y")
}

func TestAVersionMayReturnToTheRecordsOfOneThatWasSentByHand(t *testing.T) {
	s := newSite(t)
	f := s.replica()
	s.look(t, f, "1 a", "1 a")
	must(0, s.publish("20 b", true))
	s.look(t, f, "2 b", "20 b")
	s.look(t, f, "3 c", "21 c")
	s.look(t, f, "4 b", "22 b")
}

func TestAReplicaThatStaysUpRemembersAZoneThatWasSentByHand(t *testing.T) {
	s, f := sentByHand(t)
	s.wait(t, f, "7 a", "9 b x")
	s.look(t, f, "8 c", "10 c")
}

func TestAVersionAfterAZoneByHandIsPublishedFromAPrunedLog(t *testing.T) {
	s, f := sentByHand(t)
	s.wait(t, f, "7 a", "9 b x")
	s.look(t, s.replica(), "8 c", "10 c")
}

func TestAVersionThatWasSentByHandIsNotPublishedAgainAfterAnOlderOne(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("9 c", true))
	s.look(t, s.replica(), "8 b", "10 b")
	s.byHand(addX)
	s.look(t, s.replica(), "9 c", "11 b x")
}

func TestAVersionThatWasSentByHandIsNotTakenForAnOlderOneWithItsRecords(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	must(0, s.publish("9 b", true))
	s.look(t, s.replica(), "8 b", "9 b")
	s.byHand(addX)
	s.look(t, s.replica(), "9 b", "10 b x")
}

// Each version is published by a replica or sent by hand, and the primary goes back and forth among them. No later look changes the zone.
func TestEachVersionIsPublishedOnceThoughThePrimaryGoesBack(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		s.pruned = 0
		replicas, versions, serial := []*Follower{s.replica(), s.replica()}, []string{"1 a"}, uint32(1)
		replicas[0].refresh(t.Context())
		which := rapid.IntRange(0, len(replicas)-1)
		next := func(r *rapid.T) (names string) {
			serial += rapid.Uint32Range(1, 2).Draw(r, "step")
			names = fmt.Sprint(" v", serial)
			versions = append(versions, fmt.Sprint(serial, names))
			return names
		}
		look := func(r *rapid.T) {
			was := s.head().Root()
			s.version.Store(versions[len(versions)-1-rapid.IntRange(0, min(len(versions)-1, 3)).Draw(r, "back")])
			if replicas[which.Draw(r, "replica")].refresh(t.Context()); s.head().Root() != was {
				r.Fatalf("%q was published again", s.version.Load())
			}
		}
		r.Repeat(map[string]func(*rapid.T){
			"by hand":      func(r *rapid.T) { s.byHand(rapid.SampledFrom([]string{addX, "remove x."}).Draw(r, "edit")) },
			"restart":      func(r *rapid.T) { replicas[which.Draw(r, "replica")] = s.replica() },
			"look":         look,
			"another look": look,
			"time": func(r *rapid.T) {
				if len(s.history) > 2*renewTagAfter {
					return // a longer log only takes longer
				}
				if s.idle(renewTagAfter); rapid.Bool().Draw(r, "prune") {
					s.pruned = uint64(max(len(s.history)-600, 0))
				}
			},
			"version by hand": func(r *rapid.T) {
				names, free := next(r), zone.SOA("\x00", s.head().Lookup("\x00")).Serial+1
				must(0, s.publish(fmt.Sprint(max(serial, free), names), true))
			},
			"version": func(r *rapid.T) { // which may be refused only if the log is pruned
				next(r)
				version := versions[len(versions)-1]
				s.version.Store(version)
				err := replicas[which.Draw(r, "replica")].refresh(t.Context())
				if isVersion(s.head(), zoneOf(version), "\x00") {
					return
				} else if s.pruned == 0 {
					r.Fatalf("%q was not published: %v", version, err)
				}
				versions = versions[:len(versions)-1]
			},
		})
	})
}

func TestARefusalEndsWhenTheSerialIsPutBack(t *testing.T) {
	s, f := sentByHand(t)
	s.look(t, f, "8 b", "9 b x")
	edits := must(zone.ParseEdits(strings.NewReader("replace . 60 SOA a. b. 5 1 1 1 1")))
	s.history = append(s.history, must(zone.Apply(s.head(), edits)))
	s.made[uint64(len(s.history))] = edits
	s.look(t, f, "7 d", "7 d")
	s.byHand(addX)
	s.look(t, f, "8 e", "9 e")
}
