package primary

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

// The primary shows its versions in any order, and they may have the same records. Any of them may be sent by hand, before or after
// the primary shows it. No version that has been published ever undoes a change by hand. One that is above all before it, and has
// other records, is published even from a pruned log.
func TestNoVersionUndoesAChangeByHandTwice(t *testing.T) {
	s := newSite(t)
	rapid.Check(t, func(r *rapid.T) {
		s.reset()
		s.pruned = 0
		type version struct {
			serial    uint32
			names     string
			published bool
		}
		replicas, versions := []*Follower{s.replica(), s.replica()}, []*version{{1, " a", true}}
		which := rapid.IntRange(0, len(replicas)-1)
		replicas[0].refresh(t.Context())
		changed, unknownUpTo := false, uint32(0) // by hand, since a replica last published a version
		recent := func(r *rapid.T) *version {
			return versions[len(versions)-1-rapid.IntRange(0, min(len(versions)-1, 3)).Draw(r, "back")]
		}
		next := func(names string) *version {
			versions = append(versions, &version{serial: versions[len(versions)-1].serial + 1, names: names})
			return versions[len(versions)-1]
		}
		show := func(r *rapid.T, v *version) {
			was, text := s.head().Root(), fmt.Sprint(v.serial, v.names)
			s.version.Store(text)
			if replicas[which.Draw(r, "replica")].refresh(t.Context()); s.head().Root() != was {
				if v.published && changed {
					r.Fatalf("%q was published again", text)
				}
				changed = false
			}
			v.published = v.published || isVersion(s.head(), zoneOf(text), "\x00")
		}
		look := func(r *rapid.T) { show(r, recent(r)) }
		edit := rapid.SampledFrom([]string{addX, "remove x."})
		r.Repeat(map[string]func(*rapid.T){
			"by hand":        func(r *rapid.T) { s.byHand(edit.Draw(r, "edit")); changed = true },
			"restart":        func(r *rapid.T) { replicas[which.Draw(r, "replica")] = s.replica() },
			"look":           look,
			"another look":   look,
			"unseen version": func(r *rapid.T) { next(rapid.SampledFrom([]string{" a", " b", " a x"}).Draw(r, "names")) },
			"version by hand": func(r *rapid.T) {
				v, number := recent(r), len(s.history)
				serial := max(v.serial, serialOf(s.head(), "\x00")+rapid.Uint32Range(0, 2).Draw(r, "step"))
				if must(0, s.publish(fmt.Sprint(serial, v.names), false)); len(s.history) == number {
					return
				}
				if v.published, changed = true, true; rapid.IntRange(0, 4).Draw(r, "shares its statement") == 4 {
					s.byHandAtOnce(edit.Draw(r, "edit"))
					unknownUpTo = serial
				}
			},
			"new version": func(r *rapid.T) {
				v := next(fmt.Sprint(" v", len(versions)))
				if show(r, v); !v.published && v.serial > unknownUpTo {
					r.Fatalf("version %d was not published", v.serial)
				}
			},
			"time": func(r *rapid.T) {
				if len(s.history) > 2*renewTagAfter {
					return // a longer log only takes longer
				}
				s.idle(renewTagAfter)
				s.pruned = uint64(max(len(s.history)-600, 0))
				replicas[which.Draw(r, "replica")].repeatTag(t.Context())
			},
		})
	})
}
