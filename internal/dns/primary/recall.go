package primary

import (
	"context"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// A replica that has just started has no sighting, so the log itself says which version of the
// primary's came last. Each change of a follower ends with a tag: two edits that replace the SOA
// record, first by the primary's own, and then by the one to publish. They leave the zone as it would be without them.

// A tagger adds the tag to the changes that it submits.
type tagger struct {
	Writer
	tag []snapshot.Edit
}

func (t tagger) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	return t.Writer.Submit(ctx, key, slices.Concat(edits, t.tag))
}

// soaEdit returns the edit that gives a zone the SOA record of s.
func soaEdit(s *snapshot.Snapshot, apex snapshot.Name) snapshot.Edit {
	records := slices.DeleteFunc(s.Lookup(apex), func(r snapshot.Record) bool { return r.Type != dns.TypeSOA })
	return snapshot.Edit{Op: snapshot.Replace, Name: apex, Type: dns.TypeSOA, Records: records}
}

// writtenSerial returns the serial that a change writes out, if it does: with a tag, the primary's own.
func writtenSerial(edits []snapshot.Edit, apex snapshot.Name) (serial uint32, written, tagged bool) {
	isTag := func(e snapshot.Edit) bool { return e.Op == snapshot.Replace && e.Name == apex && e.Type == dns.TypeSOA }
	if n := len(edits); n >= 2 && isTag(edits[n-2]) && isTag(edits[n-1]) {
		edits, tagged = edits[n-2:n-1], true
	}
	for _, e := range edits {
		if e.Name != apex || e.Op == snapshot.Remove {
			continue
		}
		if soa := zone.SOA(apex, e.Records); soa != nil {
			serial, written = soa.Serial, true
		}
	}
	return serial, written, tagged && written
}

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
	doubt, higher := false, false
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
			case doubt && (tagged || older && !higher): // only a replay of the whole log can tell
				return f.isNew(ctx, version, &sighting{published: snapshot.Empty()}, published, number)
			case tagged || older && !higher:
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
