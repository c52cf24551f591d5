package primary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// Records cannot tell which versions have been published, for two versions may have the same. So every
// version leaves a tag in the log: two edits that replace the SOA record, first by the primary's own, and
// then by the one to publish. They end its change, and leave the zone as it would be without them.
// A version that equals the published zone gets a change that is only a tag.

const (
	// The last tag is written again after this many statements, since a pruned log keeps only 600.
	renewTagAfter = 500
	// A replica looks at most this many statements back for a tag to renew.
	tagHorizon = 3600
)

var errOvertaken = errors.New("another change came before the tag")

// A tag is the primary's serial, as a statement has it.
type tag struct {
	serial uint32
	number uint64 // 0 if none is known

	edit snapshot.Edit // the first of the two
	last bool          // all of the log since has been read, and no change there has written out a serial
}

// covers reports whether the tag is that of the version with serial own, or of a later one.
// It is void once the published serial has been put back below it.
func (t tag) covers(own, published uint32) bool {
	return t.number != 0 && !zone.Newer(own, t.serial) && !zone.Newer(t.serial, published)
}

// readTag brings f.tag up to statement number, as far as the log can be read. It forgets f.found if a serial
// may have been written out meanwhile: that may be a later version, which a tag for the one found would hide.
func (f *Follower) readTag(ctx context.Context, number uint64) {
	from := max(f.tagRead, number-min(number, tagHorizon))
	whole, wasLast, last := from == f.tagRead, f.tag.last, true
	found := f.found
	f.tagRead, f.tag.last, f.found = number, false, snapshot.Hash{}
	for n := number; n > from; n-- {
		changes, err := f.changes(ctx, n)
		if err != nil {
			return
		}
		for _, change := range slices.Backward(changes) {
			serial, written, tagged := writtenSerial(change.Edits, f.config.Zone)
			if tagged {
				f.tag = tag{serial, n, change.Edits[len(change.Edits)-2], last}
				if last {
					f.found = found
				}
				return
			}
			last = last && !written
		}
	}
	if whole && last {
		f.tag.last, f.found = wasLast, found
	}
}

// keepTag writes the tag of a version that has been published, if that is missing.
// The version was transferred after the zone of statement number was read.
//
// The key names that zone and the tag before, so a replica that is late cannot put an older tag after a newer.
func (f *Follower) keepTag(ctx context.Context, published *snapshot.Snapshot, number uint64, version *snapshot.Snapshot) error {
	apex := f.config.Zone
	was, own := zone.SOA(apex, published.Lookup(apex)), zone.SOA(apex, version.Lookup(apex)).Serial
	if was == nil || zone.SealsOf(version).Any() {
		return nil // a signed version keeps its serial, which says all
	}
	if f.tag.covers(own, was.Serial) || version.Root() != f.found {
		return nil
	}
	return f.submitTag(ctx, published, tagEdits(version, published, apex))
}

// repeatTag writes the last tag again if it is old. That needs no word from the primary, which may be out
// of reach, or have gone back, or offer a version that is refused. It does not if a serial has been written
// out since: that may have been the primary's next version, which the tag would declare unpublished.
func (f *Follower) repeatTag(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	published, number, err := f.config.Authority.Published(ctx)
	if err != nil || number == 0 {
		return
	}
	f.readTag(ctx, number)
	apex := f.config.Zone
	if !f.tag.last || number < f.tag.number+renewTagAfter || zone.SOA(apex, published.Lookup(apex)) == nil || zone.SealsOf(published).Any() {
		return
	}
	if err := f.submitTag(ctx, published, []snapshot.Edit{f.tag.edit, soaEdit(published, apex)}); err != nil && !errors.Is(err, errOvertaken) {
		f.config.Log.Warn("cannot note the primary's serial in the log again", "reason", err)
	}
}

func (f *Follower) submitTag(ctx context.Context, published *snapshot.Snapshot, edits []snapshot.Edit) error {
	key := fmt.Sprintf("%s%v tag after %d", writeapi.ZoneKey, published.Root(), f.tag.number)
	_, err := f.config.Authority.Writer.Submit(ctx, key, edits)
	if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusPreconditionFailed) {
		return errOvertaken
	}
	return err
}

// tagEdits returns the tag of a version, for a change that leaves the zone as target.
func tagEdits(version, target *snapshot.Snapshot, apex snapshot.Name) []snapshot.Edit {
	return []snapshot.Edit{soaEdit(version, apex), soaEdit(target, apex)}
}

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
