package primary

import (
	"context"
	"errors"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A change by hand advances the published serial, and so takes the one that the primary
// will use next. That version must still be published, and DNS servers must take it for
// newer. So it goes out under the next free serial, unless it is signed.
//
// But a replica that is late must not undo a change by hand with a version that came before
// that change. So it raises a serial only if the log shows that the version was never published:
// since the replica last saw the primary with an older one, no change has had its tag (see tag.go),
// and nobody has sent it whole. One that has just started, or has pruned that place, looks for another: see recall.go.

// A sighting is a published zone, and a serial above which the log had had no version of the primary's by then.
type sighting struct {
	published *snapshot.Snapshot
	number    uint64 // of its statement
	serial    uint32
	unread    *unread // why the version with that serial could not be judged, or nil
}

// An unread is the error of a statement that could not be read, on the way from an earlier sighting or nil.
type unread struct {
	error
	number uint64
	since  *sighting
}

// renumber returns what to publish for next, which was transferred after the zone of statement
// number was read. That is next itself, or next with a higher serial.
func (f *Follower) renumber(ctx context.Context, published *snapshot.Snapshot, number uint64, next *snapshot.Snapshot) *snapshot.Snapshot {
	apex := f.config.Zone
	was, now := zone.SOA(apex, published.Lookup(apex)), zone.SOA(apex, next.Lookup(apex))
	if was == nil {
		return next
	}
	last, unpublished := f.last, &sighting{published: published, number: number, serial: now.Serial - 1}
	f.last = &sighting{published: published, number: number, serial: now.Serial}
	switch {
	case zone.Newer(now.Serial, was.Serial):
		f.last = unpublished // a change by hand may yet take its serial
		return next
	case zone.SealsOf(next).Any():
		return next
	case isVersion(published, next, apex):
		f.found = next.Root()
		return published
	case f.tag.covers(now.Serial, was.Serial):
		return next
	case last != nil && last.unread != nil && now.Serial == last.serial:
		// The log is read anew only once that statement is there. A pruned one never will be.
		if _, err := f.changes(ctx, last.unread.number); err != nil {
			f.last.unread = last.unread
			return next
		}
		last = last.unread.since
	case last != nil && !zone.Newer(now.Serial, last.serial):
		return next
	}
	unsure := f.unsure != nil && !zone.Newer(now.Serial, *f.unsure)
	if unsure {
		last = nil
	}
	switch isNew, err := f.isNew(ctx, next, last, published, number); {
	case err != nil:
		f.config.Log.Warn("cannot tell whether the primary's zone has been published before", "reason", err)
		if u, ok := errors.AsType[*unread](err); ok {
			u.since, f.last.unread = last, u
		}
	case isNew:
		f.last = unpublished
		return withSerial(next, apex, was.Serial+1)
	case f.wroteLast(ctx, now.Serial, number):
		f.found = next.Root() // it was sent by hand, and needs a tag like any other
		return next
	}
	// The primary may have gone back, from any serial up to the published one. To return there is no new version.
	if !unsure {
		f.unsure = &was.Serial
	}
	return next
}

// isNew reports whether a version was never published up to statement number, which has that zone. last may be nil.
func (f *Follower) isNew(ctx context.Context, version *snapshot.Snapshot, last *sighting, published *snapshot.Snapshot, number uint64) (bool, error) {
	if apex := f.config.Zone; f.tag.last && f.tagRead == number { // it says all that a replay would, however long
		return zone.Newer(zone.SOA(apex, version.Lookup(apex)).Serial, f.tag.serial), nil
	}
	if last == nil {
		return f.recall(ctx, version, published, number)
	}
	made, err := f.wasMade(ctx, version, last, number)
	gap, ok := errors.AsType[*unread](err)
	if !ok {
		return !made, err
	}
	// A sighting that the log no longer reaches is as good as none.
	isNew, err := f.recall(ctx, version, published, number)
	if u, ok := errors.AsType[*unread](err); ok && u.number < gap.number {
		return false, gap // of two missing statements, the later is the one that may come back
	}
	return isNew, err
}

// wasMade reports whether a version was published after a sighting, up to statement number: the last tag is
// its own or a later one's, or a change after that has written out a serial, and left it as the zone.
//
// Edits that merely happen to leave its records do not count, for it would have been tagged had
// it been there by then. But they do count in a log that has had no tag yet.
func (f *Follower) wasMade(ctx context.Context, version *snapshot.Snapshot, since *sighting, number uint64) (bool, error) {
	apex := f.config.Zone
	own := zone.SOA(apex, version.Lookup(apex)).Serial
	s, made, tagging := since.published, false, since.number > 0
	for n := since.number + 1; n <= number; n++ {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return false, err
		}
		for _, change := range changes {
			if s, err = zone.Apply(s, change.Edits); err != nil {
				return false, err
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

// isVersion reports whether s is a version of the primary's, under its own serial or a higher one.
func isVersion(s, version *snapshot.Snapshot, apex snapshot.Name) bool {
	soa := zone.SOA(apex, s.Lookup(apex))
	return soa != nil && s.Len() == version.Len() && !zone.Newer(zone.SOA(apex, version.Lookup(apex)).Serial, soa.Serial) &&
		withSerial(version, apex, soa.Serial).Root() == s.Root()
}

// withSerial returns s, which is a zone, with another serial.
func withSerial(s *snapshot.Snapshot, apex snapshot.Name, serial uint32) *snapshot.Snapshot {
	soa := zone.SOA(apex, s.Lookup(apex))
	soa.Serial = serial
	_, r, _ := zone.Record(soa) // neither can fail, for the record was well-formed
	s, _ = zone.Apply(s, []snapshot.Edit{{Op: snapshot.Replace, Name: apex, Type: r.Type, Records: []snapshot.Record{r}}})
	return s
}
