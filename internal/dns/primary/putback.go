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
	return fmt.Errorf("the published serial has been put back, and version %d may be from before that: raise the serial above %d, or send this version with halden submit --zone", own, f.last.serial)
}

// beginsAnew reports whether a version of the primary's shows that its serials have followed the published one back.
// It must be the published zone, or one that was sent since: what was found before, or has been taken back, shows nothing.
func (s *sighting) beginsAnew(version, published *snapshot.Snapshot, apex snapshot.Name) bool {
	putBack := s.void || !zone.Newer(s.serial, serialOf(version, apex)) && slices.ContainsFunc(s.sent, oldBar(serialOf(published, apex)))
	return putBack && (isVersion(published, version, apex) || s.lists(version, apex))
}

// oldBar returns a test for an unknown zone of the old serials that holds up every version up to its own.
// It is above the published serial, or has been: changes by hand may have made up the difference since.
func oldBar(published uint32) func(sentZone) bool {
	return func(z sentZone) bool {
		return z.unknown() && !z.exact && (z.takenBack || zone.Newer(z.serial, published))
	}
}

// needsWhole reports whether another zone under the serial of the copy would matter, which an IXFR cannot show.
// It would if that is the published zone, or if the serials may begin anew with it.
func (s *sighting) needsWhole(held, published *snapshot.Snapshot, apex snapshot.Name) bool {
	serial := serialOf(published, apex)
	return serial == serialOf(held, apex) && !isVersion(published, held, apex) || s.void || slices.ContainsFunc(s.sent, oldBar(serial))
}

// tallyWith returns that of f.last once a version has been published too. If a void tally
// ends with that, it lists the last of the old versions that the log shows within [pollEvery].
//
// An unknown zone of the old serials would hold up all new ones until those reach it. So from now on it stands only for its own.
func (f *Follower) tallyWith(ctx context.Context, version, published *snapshot.Snapshot) tally {
	t := f.last.with(version, f.config.Zone)
	if f.last.void {
		ctx, cancel := context.WithTimeout(ctx, pollEvery)
		defer cancel()
		zones, _ := f.publishedFrom(ctx, t.serial+1)
		for _, z := range lastOfEachKind(zones) {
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

// lastOfEachKind returns the first [keptVersions] of the versions, of the zones by hand and of the unknown zones, which come the last first.
func lastOfEachKind(zones []sentZone) (kept []sentZone) {
	type kind struct{ unknown, version bool }
	counts := map[kind]int{}
	for _, z := range zones {
		k := kind{z.unknown(), z.exact && !z.unknown()}
		if counts[k]++; counts[k] <= keptVersions {
			kept = append(kept, z)
		}
	}
	return kept
}

// publishedFrom returns the versions and the zones by hand that have had a serial of at least least, the last first.
// It reads the log backwards from f.last, as far as a tag below that. With an error, it returns what it has read.
func (f *Follower) publishedFrom(ctx context.Context, least uint32) (zones []sentZone, err error) {
	places := map[sentZone]int{} // in zones
	note := func(all ...sentZone) {
		for _, z := range all {
			key := sentZone{serial: z.serial, root: z.root}
			if i, seen := places[key]; seen {
				zones[i].exact = zones[i].exact && z.exact
			} else if !zone.Newer(least, z.serial) {
				places[key], zones = len(zones), append(zones, z)
			}
		}
	}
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
				note(t.lastVersion())
			} else if z, sent, err := f.sentBy(changes, i, n); err != nil {
				return zones, err
			} else if sent {
				note(z)
			}
		}
	}
	return zones, nil
}
