package primary

import (
	"context"
	"errors"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Version 5 wrote no tags, and nor do replicas that follow no primary. So a log may have none, or only an old one.

var errTagged = errors.New("the log has a tag, which tells")

// recall reports whether the log up to statement number, whose zone is published, shows a version to be
// newer than the primary's last, and never to have been published. It reads backwards, and if it meets a version's tag it returns errTagged.
//
// A change that writes out a lower serial than the version's ends the search, unless a later one
// wrote a higher: that may be a primary that has gone back.
func (f *Follower) recall(ctx context.Context, version, published *snapshot.Snapshot, number uint64) (bool, error) {
	apex := f.config.Zone
	own := zone.SOA(apex, version.Lookup(apex)).Serial
	// Wherever the two differ, some later change must have edited the name, if the zone ever was that version.
	unedited := map[snapshot.Name]bool{}
	for d := range snapshot.Differences(withSerial(published, apex, own), version) {
		unedited[d.Name] = true
	}
	doubt, higher := false, false // whether some later change may have left the version, or wrote a higher serial
	for n := number; n > 0; n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return false, err
		}
		for _, change := range slices.Backward(changes) {
			if hasNoVersion(change, apex) {
				continue
			}
			serial, written, tagged := writtenSerial(change.Edits, apex)
			switch older := written && zone.Newer(own, serial) && !higher; {
			case tagged:
				return false, errTagged
			case older && doubt: // only a replay of the whole log can tell
				made, err := f.wasMade(ctx, version, number)
				return !made, err
			case older:
				return true, nil
			}
			higher = higher || written && zone.Newer(serial, own)
			doubt = doubt || len(unedited) == 0 && mayLeave(change, version, apex)
			for _, e := range change.Edits {
				delete(unedited, e.Name)
			}
		}
	}
	return false, nil
}

// wasMade replays the log up to statement number, and reports whether a version was published: the last tag
// is its own or a later one's, or a change after that has written out a serial, and left it as the zone.
//
// Edits that merely happen to leave its records do not count, for it would have been tagged had
// it been there by then. But they do count in a log that has had no tag yet.
func (f *Follower) wasMade(ctx context.Context, version *snapshot.Snapshot, number uint64) (bool, error) {
	apex := f.config.Zone
	own := zone.SOA(apex, version.Lookup(apex)).Serial
	made, tagging := false, false
	s := snapshot.Empty()
	for n := uint64(1); n <= number; n++ {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return false, err
		}
		for _, change := range changes {
			if s, err = zone.Apply(s, change.Edits); err != nil {
				return false, err
			}
			if hasNoVersion(change, apex) {
				continue
			}
			if serial, written, tagged := writtenSerial(change.Edits, apex); tagged {
				made, tagging = !zone.Newer(own, serial), true
			} else if !made && (written || !tagging) {
				made = isVersion(s, version, apex)
			}
		}
	}
	return made, nil
}

// hasNoVersion reports whether a change is a tag from before the first version's. It alters nothing, and its serial is not the primary's.
func hasNoVersion(change snapshot.Change, apex snapshot.Name) bool {
	t, _ := readTag(change.Edits, apex)
	return t.untagged
}

// mayLeave reports whether a change can have left a version as the zone. If it did, then to
// make it once more changes only the serial.
func mayLeave(change snapshot.Change, version *snapshot.Snapshot, apex snapshot.Name) bool {
	again, err := zone.Apply(version, change.Edits)
	return err != nil || isVersion(again, version, apex)
}

// changes returns those of a published statement.
func (f *Follower) changes(ctx context.Context, number uint64) ([]snapshot.Change, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := f.config.Authority.Changes(number)
	if err != nil {
		return nil, &unread{error: err, number: number}
	}
	return snapshot.ParseChanges(data)
}
