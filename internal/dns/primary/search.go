package primary

import (
	"context"
	"slices"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A tag of bounded size cannot name every old version, but the log may still have them all.
// So before an old unknown zone decides on a version, a replica looks for that version in the log.

// searchLimit bounds one search, and so how long it holds up a version.
const searchLimit = time.Minute

// A finding is what the log shows of a version.
type finding int

const (
	unsure  finding = iota // a part that may have it cannot be read, or has a zone whose root is not known
	present                // it has been published
	absent                 // it never was
)

// A search is a finding that holds until the next tag, since a sighting has all that follows its tag.
type search struct {
	root    snapshot.Hash
	tagged  uint64
	finding finding
}

// lookUp returns what the log up to f.last shows of a version.
func (f *Follower) lookUp(ctx context.Context, version *snapshot.Snapshot) finding {
	if s := f.searched; s.root == version.Root() && s.tagged == f.last.tagged {
		return s.finding
	}
	limited, cancel := context.WithTimeout(ctx, searchLimit)
	defer cancel()
	found := f.search(limited, version)
	if ctx.Err() == nil {
		f.searched = search{version.Root(), f.last.tagged, found}
	}
	return found
}

// search reads the log backwards from f.last, as far as a tag that names all that may be the version.
func (f *Follower) search(ctx context.Context, version *snapshot.Snapshot) finding {
	apex, result := f.config.Zone, absent
	own := serialOf(version, apex)
	unknown := func(z sentZone) bool { return z.unknown() && z.mayBe(version, apex) }
	is := func(z sentZone) bool {
		if z.exact {
			return z.root == version.Root()
		}
		return !z.unknown() && z.is(version, apex)
	}
	var shared []place   // of the zones that only a replay can tell
	var serials []uint32 // of those zones
	next := f.last.tally // the first after the change that is being read
	if slices.ContainsFunc(next.sent, is) {
		return present
	}
reading:
	for n := f.last.number; n > 0; n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return unsure
		}
		for i, change := range slices.Backward(changes) {
			if t, tagged := readTag(change.Edits, apex); tagged {
				switch next = t; {
				case is(t.lastVersion()), slices.ContainsFunc(t.sent, is):
					return present
				case !t.untagged && unknown(t.lastVersion()):
					result = unsure
				case zone.Newer(own, t.serial) && !slices.ContainsFunc(t.sent, unknown):
					break reading
				}
				continue
			}
			z, sent, err := f.sentBy(changes, i, n)
			switch {
			case err != nil:
				return unsure
			case !sent || zone.Newer(own, z.serial):
			case is(z):
				return present
			case z.shared && slices.ContainsFunc(next.standsFor(z), unknown):
				shared, serials = append(shared, place{n, i}), append(serials, z.serial)
			}
		}
	}
	slices.Reverse(shared)
	slices.Reverse(serials)
	roots := f.replay(ctx, shared)
	for i, p := range shared {
		if z := (sentZone{serial: serials[i], root: roots[p]}); is(z) {
			return present
		} else if z.unknown() {
			result = unsure
		}
	}
	return result
}
