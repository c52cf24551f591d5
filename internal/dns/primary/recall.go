package primary

import (
	"context"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A replica that has just started has seen nothing of the log, and one that prunes may have missed a part.
// So it looks in the log for the last tag.

// recall reports whether the log up to statement number, whose zone is published, shows a version to be
// newer than the primary's last, and never to have been published. It reads backwards as far as that one.
//
// Version 5 wrote no tags, and nor does a zone that is sent by hand. So a change that writes out a lower serial
// than the version's ends the search too, unless a later one wrote a higher: that may be a primary that has gone back.
func (f *Follower) recall(ctx context.Context, version, published *snapshot.Snapshot, number uint64) (bool, error) {
	apex := f.config.Zone
	own := zone.SOA(apex, version.Lookup(apex)).Serial
	// Wherever the two differ, some later change must have edited the name, if the zone ever was that version.
	unedited := map[snapshot.Name]bool{}
	for d := range snapshot.Differences(withSerial(published, apex, own), version) {
		unedited[d.Name] = true
	}
	// Whether some later change may have left the version, and whether one did that wrote out a serial.
	doubt, doubtSent, higher := false, false, false
	for n := number; n > 0; n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return false, err
		}
		for _, change := range slices.Backward(changes) {
			serial, written, tagged := writtenSerial(change.Edits, apex)
			older := written && zone.Newer(own, serial)
			switch {
			case tagged && !older:
				return false, nil
			case tagged && doubtSent, !tagged && doubt && older && !higher: // only a replay of the whole log can tell
				made, err := f.wasMade(ctx, version, number)
				return !made, err
			case tagged || older && !higher:
				return true, nil
			}
			higher = higher || written && zone.Newer(serial, own)
			if (!doubt || written && !doubtSent) && len(unedited) == 0 && mayLeave(change, version, apex) {
				doubt, doubtSent = true, doubtSent || written
			}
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
	err := f.replay(ctx, snapshot.Empty(), 0, number, func(edits []snapshot.Edit, s *snapshot.Snapshot) {
		if serial, written, tagged := writtenSerial(edits, apex); tagged {
			made, tagging = !zone.Newer(own, serial), true
		} else if !made && (written || !tagging) {
			made = isVersion(s, version, apex)
		}
	})
	return made, err
}

// wroteLast reports whether the last serial that a change has written out, up to statement number, is this one.
// It looks no further back than [tagHorizon].
func (f *Follower) wroteLast(ctx context.Context, serial uint32, number uint64) bool {
	for n := number; n > number-min(number, tagHorizon); n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return false
		}
		for _, change := range slices.Backward(changes) {
			if last, written, _ := writtenSerial(change.Edits, f.config.Zone); written {
				return last == serial
			}
		}
	}
	return false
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
