package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Once the published serial has been put back, a version above it may be an old one, or the first of
// serials that have begun anew. A tally has the root of only the last, so for the others the log must tell.

// keptVersions is how many of the old versions a tally lists once the serials have begun anew.
// Apart from those it lists as many zones that were sent by hand, and as many unknown ones.
const keptVersions = 32

// A doubt is a version that the log has not shown to be new.
type doubt struct {
	root   snapshot.Hash
	unread *unread // why it could not be judged, or nil
}

// checkPutBack returns an error if f.last is void, and a version up to its serial may have been published.
func (f *Follower) checkPutBack(ctx context.Context, version *snapshot.Snapshot) error {
	own := serialOf(version, f.config.Zone)
	if !f.last.void || zone.Newer(own, f.last.serial) {
		return nil
	}
	if d := f.doubted; d.root != version.Root() || d.unread != nil && f.canRead(ctx, d.unread) {
		zones, err := f.publishedFrom(ctx, own)
		if err == nil && !slices.ContainsFunc(zones, func(z sentZone) bool { return z.mayBe(version, f.config.Zone) }) {
			return nil
		}
		gap, _ := errors.AsType[*unread](err)
		f.doubted = doubt{version.Root(), gap}
	}
	return fmt.Errorf("the published serial has been put back, and version %d may be from before that: raise the serial above %d, or %s", own, f.last.serial, sendIt)
}

// beginsAnew reports whether a version of the primary's shows that its serials have followed the published one back.
// It must be the published zone, or one that was sent since: what was found before, or has been taken back, shows nothing.
func (s *sighting) beginsAnew(version, published *snapshot.Snapshot, apex snapshot.Name) bool {
	putBack := s.void || !zone.Newer(s.serial, serialOf(version, apex)) && slices.ContainsFunc(s.sent, oldBar(serialOf(published, apex)))
	return putBack && (isVersion(published, version, apex) || s.lists(version, apex))
}

// repairedAs reports whether a version is published in place of the tally's, under that one's serial, while old
// zones are unknown. It needs a tag, or the next version would seem to undo a change by hand: see [Follower.primaryHad].
func (s *sighting) repairedAs(version, published *snapshot.Snapshot, apex snapshot.Name) bool {
	return serialOf(version, apex) == s.serial && version.Root() != s.version && isVersion(published, version, apex) &&
		slices.ContainsFunc(s.sent, func(z sentZone) bool { return z.exact && z.unknown() })
}

// oldBar returns a test for an unknown zone of the old serials that holds up every version up to its own.
// It is above the published serial, or has been: changes by hand may have made up the difference since.
func oldBar(published uint32) func(sentZone) bool {
	return func(z sentZone) bool {
		return z.unknown() && !z.exact && (z.takenBack || zone.Newer(z.serial, published))
	}
}

// needsWhole reports whether another zone under the serial of the copy would matter, which an IXFR cannot show.
// It would if that is the published zone or was sent by hand since a serial was put back, or if the serials may begin anew with it.
func (s *sighting) needsWhole(held, published *snapshot.Snapshot, apex snapshot.Name) bool {
	serial, own := serialOf(published, apex), serialOf(held, apex)
	repaired := func(z sentZone) bool {
		return z.serial == own && own == s.serial && !z.takenBack && z.root != held.Root()
	}
	return serial == own && !isVersion(published, held, apex) || slices.ContainsFunc(s.sent, repaired) ||
		s.void || slices.ContainsFunc(s.sent, oldBar(serial))
}

// tallyWith returns that of f.last once a version has been published too. If a void tally
// ends with that, it lists the last of the old versions that the log shows within [pollEvery].
// For all the others it lists one unknown zone, with the highest serial that they may have had: nothing is left out.
//
// An unknown zone of the old serials would hold up all new ones until those reach it. So it is marked: see [Follower.sentAs].
func (f *Follower) tallyWith(ctx context.Context, version, published *snapshot.Snapshot) tally {
	t := f.last.with(version, f.config.Zone)
	if f.last.void {
		ctx, cancel := context.WithTimeout(ctx, pollEvery)
		defer cancel()
		zones, err := f.publishedFrom(ctx, t.serial+1)
		kept, rest := lastOfEachKind(zones)
		highest := t.serial
		if err != nil && !f.last.untagged && zone.Newer(f.last.unnamedUpTo(), highest) {
			highest = f.last.unnamedUpTo()
		}
		for _, z := range rest {
			if zone.Newer(z.serial, highest) && !slices.ContainsFunc(t.sent, z.same) {
				highest = z.serial
			}
		}
		if highest != t.serial {
			kept = append(kept, sentZone{serial: highest, exact: true, forgotten: true})
		}
		for _, z := range kept {
			i := slices.IndexFunc(t.sent, z.same)
			z.takenBack = i < 0 || t.sent[i].takenBack // a void tally lists all that were sent since
			t.list(z)
		}
	}
	bars := oldBar(serialOf(published, f.config.Zone))
	for i, z := range t.sent {
		t.sent[i].exact = z.exact || bars(z)
	}
	return t
}

// lastOfEachKind returns the first [keptVersions] of the versions, of the zones by hand and of the unknown zones, which come the last first,
// and the rest.
func lastOfEachKind(zones []sentZone) (kept, rest []sentZone) {
	type kind struct{ unknown, version bool }
	counts := map[kind]int{}
	for _, z := range zones {
		k := kind{z.unknown(), z.exact && !z.unknown()}
		if counts[k]++; counts[k] <= keptVersions {
			kept = append(kept, z)
		} else {
			rest = append(rest, z)
		}
	}
	return kept, rest
}

// publishedFrom returns the versions and the zones by hand that have had a serial of at least least, the last first.
// It reads the log backwards from f.last, as far as a tag below that. With an error, it returns what it has read.
func (f *Follower) publishedFrom(ctx context.Context, least uint32) (zones []sentZone, err error) {
	places := map[sentZone]int{} // in zones
	note := func(all ...sentZone) {
		for _, z := range all {
			key := sentZone{serial: z.serial, root: z.root}
			if i, seen := places[key]; seen {
				zones[i].exact, zones[i].forgotten = zones[i].exact && z.exact, zones[i].forgotten && z.forgotten
			} else if !zone.Newer(least, z.serial) {
				places[key], zones = len(zones), append(zones, z)
			}
		}
	}
	next := f.last.tally // the first after the change that is being read
	for n := f.last.number; n > 0; n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return zones, err
		}
		for i, change := range slices.Backward(changes) {
			if t, tagged := readTag(change.Edits, f.config.Zone); tagged && zone.Newer(least, t.serial) {
				note(t.sent...)
				return zones, nil
			} else if tagged {
				if next = t; !t.untagged {
					note(t.lastVersion())
				}
			} else if z, sent, err := f.sentBy(changes, i, n); err != nil {
				return zones, err
			} else if sent {
				note(next.standsFor(z)...)
			}
		}
	}
	return zones, nil
}

// standsFor returns what is known of a zone that was sent before the tally, and after any other.
// If it shared its statement, the tally lists it: with its root, or as unknown, or within an unknown zone above it.
func (t tally) standsFor(z sentZone) []sentZone {
	if !z.shared || !slices.ContainsFunc(t.sent, func(l sentZone) bool { return l.serial == z.serial }) {
		return []sentZone{{serial: z.serial, root: z.root}}
	}
	return slices.DeleteFunc(slices.Clone(t.sent), func(l sentZone) bool {
		return l.serial != z.serial && !(l.unknown() && zone.Newer(l.serial, z.serial))
	})
}
