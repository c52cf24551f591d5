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
		if err == nil && !slices.ContainsFunc(zones, func(z sentZone) bool { return z.unknown() || z.is(version, f.config.Zone) }) {
			return nil
		}
		gap, _ := errors.AsType[*unread](err)
		f.doubted = doubt{version.Root(), gap}
	}
	return fmt.Errorf("the published serial has been put back, and version %d may be from before that: raise the serial above %d, or send this version with halden submit --zone", own, f.last.serial)
}

// tallyWith returns that of f.last once a version has been published too. If the serials begin
// anew with that, it lists the last of the old versions that the log shows within [pollEvery].
func (f *Follower) tallyWith(ctx context.Context, version, published *snapshot.Snapshot) tally {
	t := f.last.with(version, f.config.Zone)
	if f.last.void {
		// An unknown zone of the old serials would hold up the new ones until those reach it.
		serial := serialOf(published, f.config.Zone)
		t.sent = slices.DeleteFunc(t.sent, func(z sentZone) bool { return z.unknown() && zone.Newer(z.serial, serial) })
		ctx, cancel := context.WithTimeout(ctx, pollEvery)
		defer cancel()
		zones, _ := f.publishedFrom(ctx, t.serial+1)
		zones = slices.DeleteFunc(zones, sentZone.unknown)
		for _, z := range zones[:min(len(zones), keptVersions)] {
			t.list(z)
		}
	}
	return t
}

// publishedFrom returns the versions and the zones by hand that have had a serial of at least least, the last first.
// It reads the log backwards from f.last, as far as a tag below that. With an error, it returns what it has read.
func (f *Follower) publishedFrom(ctx context.Context, least uint32) (zones []sentZone, err error) {
	seen := map[sentZone]bool{}
	note := func(all ...sentZone) {
		for _, z := range all {
			if !seen[z] && !zone.Newer(least, z.serial) {
				seen[z], zones = true, append(zones, z)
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
				note(sentZone{t.serial, t.version})
			} else if z, sent, err := f.sentBy(changes, i, n); err != nil {
				return zones, err
			} else if sent {
				note(z)
			}
		}
	}
	return zones, nil
}
