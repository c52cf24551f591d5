package primary

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// firstTag has a replica write a tag before any has seen the primary.
func (s *site) firstTag(t *testing.T, f *Follower) {
	t.Helper()
	f.repeatTag(t.Context())
	if _, tagged := readTag(s.made[uint64(len(s.history))], "\x00"); !tagged {
		t.Fatal("no tag was written")
	}
}

func TestATagWithoutAVersionInventsNoOldOne(t *testing.T) {
	for name, c := range map[string]struct{ shown, pruned bool }{
		"the primary shows the zone that was sent": {shown: true},
		"it comes up with the next":                {},
		"all before that tag is pruned":            {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f := s.replica()
			must(0, s.publish("7000000 first", true))
			f.repeatTag(t.Context())
			must(0, s.publish("2 b", false))
			if s.firstTag(t, f); c.pruned {
				s.outage(t)
			}
			if c.shown {
				s.look(t, s.replica(), "2 b", "2 b")
			}
			s.look(t, s.replica(), "3 c", "3 c")
			s.byHand(addX)
			s.look(t, s.replica(), "7000000 first", "4 c x")
			s.look(t, s.replica(), "4 d", "5 d")
		})
	}
}

func TestATagWithoutAVersionHoldsUpNoneBelowItsSerial(t *testing.T) {
	for name, shown := range map[string]bool{"the primary shows the zone that was sent": true, "it comes up with the next": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			must(0, s.publish("7000000 first", true))
			must(0, s.publish("7 a", false))
			for range 4 {
				s.byHand(addX)
			}
			if s.firstTag(t, s.replica()); shown {
				s.look(t, s.replica(), "7 a", "11 a x")
			}
			s.look(t, s.replica(), "8 b", "12 b")
			s.look(t, s.replica(), "9 c", "13 c")
		})
	}
}

func TestATagWithoutAVersionHidesNoOlderTag(t *testing.T) {
	s := newSite(t)
	s.look(t, s.replica(), "7 a", "7 a")
	s.idle(tagHorizon)
	must(0, s.publish("20 b", true))
	must(0, s.publish("19 c", false))
	s.firstTag(t, s.replica())
	s.look(t, s.replica(), "7 a", "19 c")
	s.look(t, s.replica(), "8 d", "20 d")
}

// A replica has seen the serial 8 and its put-back. The log then has the put-back, but not version 8.
func TestATagWithoutAVersionKeepsWhatWasTakenBack(t *testing.T) {
	for name, early := range map[string]bool{"before the first look": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			f := s.replica()
			if must(0, s.publish("8 bad", true)); early {
				s.pruned = 2
			} else {
				must(0, s.publish("8 other", false))
			}
			s.idle(1)
			if f.repeatTag(t.Context()); !early {
				must(0, s.publish("8 worse", false))
			}
			must(0, s.publish("7 a", false))
			putBack := uint64(len(s.history))
			s.firstTag(t, f)
			s.pruned = putBack - 1
			s.byHand(addX)
			if s.look(t, s.replica(), "8 bad", "8 a x"); !early {
				s.look(t, s.replica(), "8 worse", "8 a x")
			}
		})
	}
}

// Zones are sent by hand before the replicas reach the primary, and those may write tags meanwhile. No such zone
// undoes a later change by hand, and a primary whose version was sent last is followed.
func TestAPrimaryIsFollowedWhateverCameBeforeItsFirstVersion(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		f, own := s.replica(), 0
		var sent []string
		for i := range rapid.IntRange(1, 5).Draw(r, "zones") {
			own = rapid.IntRange(1, 12).Draw(r, "serial")
			sent = append(sent, fmt.Sprint(own, " v", i))
			must(0, s.publish(sent[i], false))
			for range rapid.IntRange(0, 3).Draw(r, "changes") {
				s.byHand(addX)
			}
			if rapid.Bool().Draw(r, "restart") {
				f = s.replica()
			}
			if rapid.Bool().Draw(r, "looks in vain") {
				f.repeatTag(t.Context())
			}
		}
		show := func(version string) error {
			s.version.Store(version)
			f.copy = nil // or a serial that is used again might go unseen
			return f.refresh(t.Context())
		}
		if rapid.Bool().Draw(r, "an old one") {
			for range 3 {
				was, version := s.head().Root(), rapid.SampledFrom(sent).Draw(r, "version")
				if show(version); s.head().Root() != was {
					r.Fatalf("%q was published again", version)
				}
			}
			return
		}
		show(sent[len(sent)-1])
		for i := range 3 {
			version := fmt.Sprint(own+1+i, " new", i)
			if err := show(version); !isVersion(s.head(), zoneOf(version), "\x00") {
				r.Fatalf("%q was not published: %v", version, err)
			}
			s.byHand(addY)
		}
	})
}
