package primary

import (
	"context"
	"errors"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A change by hand advances the published serial, and so takes the one that the primary
// will use next. That version must still be published, and DNS servers must take it for
// newer. So it goes out under the next free serial, unless it is signed.
//
// But a replica that is late must not undo a change by hand with a version that came before
// that change. So it raises a serial only if the log shows that the version was never published:
// no change has had its tag (see tag.go), and nobody has sent it whole. A replica keeps what the log has shown
// of that (see sighting.go). One that has just started, or has missed a part, reads backwards: see recall.go.

// A refusal is the highest serial that a replica has judged and not found to be new. Nor is any below it.
type refusal struct {
	serial uint32
	unread *unread // why it could not be judged, or nil
}

// An unread is the error of a statement that could not be read.
type unread struct {
	error
	number uint64
}

// renumber returns what to publish for next, which was transferred after the zone of statement
// number was read. That is next itself, or next with a higher serial.
func (f *Follower) renumber(ctx context.Context, published *snapshot.Snapshot, number uint64, next *snapshot.Snapshot) *snapshot.Snapshot {
	apex := f.config.Zone
	was, now := zone.SOA(apex, published.Lookup(apex)), zone.SOA(apex, next.Lookup(apex))
	if was == nil {
		return next
	}
	if f.refused != nil && zone.Newer(f.refused.serial, was.Serial) {
		f.refused = nil // the published serial has been put back
	}
	if zone.Newer(now.Serial, was.Serial) || zone.SealsOf(next).Any() {
		// It needs no replay now, but a change by hand may yet take its serial.
		f.last = &sighting{published: published, number: number, serial: was.Serial}
		return next
	}
	f.sight(ctx, published, number)
	switch {
	case isVersion(published, next, apex):
		f.found = next.Root()
		return published
	case f.tag.covers(now.Serial, was.Serial), f.found == next.Root(), f.staysRefused(ctx, now.Serial):
		return next
	}
	isNew, sentLast, err := f.judge(ctx, next)
	switch {
	case err != nil:
		f.config.Log.Warn("cannot tell whether the primary's zone has been published before", "reason", err)
	case isNew:
		return withSerial(next, apex, was.Serial+1)
	case sentLast:
		f.found = next.Root() // it needs a tag like any other
	}
	gap, _ := errors.AsType[*unread](err)
	f.refused = &refusal{now.Serial, gap}
	return next
}

// staysRefused reports whether the version with serial own need not be judged, since it or a later one has been.
func (f *Follower) staysRefused(ctx context.Context, own uint32) bool {
	r := f.refused
	if r == nil || zone.Newer(own, r.serial) {
		return false
	}
	if r.unread == nil {
		return true
	}
	// The log is read anew only once that statement is there. A pruned one never will be.
	_, err := f.changes(ctx, r.unread.number)
	return err != nil
}

// judge reports whether a version was never published up to f.last, and if it was, whether it is the last
// zone that was sent by hand, under its own serial. Only then may it get a tag, which declares all higher versions unpublished.
func (f *Follower) judge(ctx context.Context, version *snapshot.Snapshot) (isNew, sentLast bool, err error) {
	apex, last := f.config.Zone, f.last
	own := zone.SOA(apex, version.Lookup(apex)).Serial
	if !zone.Newer(own, last.serial) {
		isNew, err = f.recall(ctx, version, last.published, last.number)
		return isNew, err == nil && !isNew && f.wroteLast(ctx, own, last.number), err
	}
	for i, z := range slices.Backward(last.sent) {
		if z.is(version, apex) {
			return false, i == len(last.sent)-1 && z.serial == own, nil
		}
	}
	return true, false, nil
}

// isVersion reports whether s is a version of the primary's, under its own serial or a higher one.
func isVersion(s, version *snapshot.Snapshot, apex snapshot.Name) bool {
	soa := zone.SOA(apex, s.Lookup(apex))
	return soa != nil && s.Len() == version.Len() && sentZone{soa.Serial, s.Root()}.is(version, apex)
}

// withSerial returns s, which is a zone, with another serial.
func withSerial(s *snapshot.Snapshot, apex snapshot.Name, serial uint32) *snapshot.Snapshot {
	soa := zone.SOA(apex, s.Lookup(apex))
	soa.Serial = serial
	_, r, _ := zone.Record(soa) // neither can fail, for the record was well-formed
	s, _ = zone.Apply(s, []snapshot.Edit{{Op: snapshot.Replace, Name: apex, Type: r.Type, Records: []snapshot.Record{r}}})
	return s
}
