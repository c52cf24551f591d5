package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A change by hand advances the published serial, and so takes the one that the primary
// will use next. That version must still be published, and DNS servers must take it for
// newer. So it goes out under the next free serial, unless it is signed.
//
// But a replica that is late must not undo a change by hand with a version that came before
// that change. So it publishes a version only if the log shows that it was never published:
// no change has had its tag (see tag.go), and nobody has sent it whole (see sighting.go).
// In a log without a tag it reads backwards: see recall.go.

// A refusal is the highest serial that a replica has judged without a tag, and not found to be new. Nor is any below it.
type refusal struct {
	serial uint32
	unread *unread // why it could not be judged, or nil
}

// A heldVersion has been refused for a zone that it may be.
type heldVersion struct {
	sentZone
	after snapshot.Hash // the root of the last version then
}

// An unread is the error of a statement that could not be read.
type unread struct {
	error
	number uint64
}

// renumber returns what to publish for next, which was transferred after the zone of statement
// number was read. That is next itself, or next with a higher serial, or the published zone if that is next.
func (f *Follower) renumber(ctx context.Context, published *snapshot.Snapshot, number uint64, next *snapshot.Snapshot) *snapshot.Snapshot {
	apex := f.config.Zone
	if f.last == nil || f.last.number != number {
		f.last = unseen(published, number, apex)
	}
	was, own := serialOf(published, apex), serialOf(next, apex)
	if f.refused != nil && zone.Newer(f.refused.serial, was) {
		f.refused = nil // the published serial has been put back
	}
	switch signed := zone.SealsOf(next).Any(); {
	case published.Root() == next.Root(), !signed && isVersion(published, next, apex):
		f.found = next.Root()
		return published
	case signed, zone.SOA(apex, published.Lookup(apex)) == nil, zone.Newer(own, was):
		return next
	}
	if f.last.untagged && !zone.Newer(own, f.last.serial) && f.found != next.Root() {
		f.judge(ctx, published, next)
	}
	if f.last.lists(next, apex) {
		f.found = next.Root() // it needs a tag like any other
	}
	if !f.isNew(ctx, next, published) {
		return next
	}
	return withSerial(next, apex, was+1)
}

// isNew reports whether a version may replace the published zone, of which f.last is the sighting.
func (f *Follower) isNew(ctx context.Context, version, published *snapshot.Snapshot) bool {
	return f.isAhead(version, published) && f.sentAs(ctx, version, published) == nil
}

// isAhead reports whether a version is new unless it is one of the zones in f.last.
func (f *Follower) isAhead(version, published *snapshot.Snapshot) bool {
	apex := f.config.Zone
	own := serialOf(version, apex)
	above := zone.SOA(apex, published.Lookup(apex)) == nil || zone.Newer(own, serialOf(published, apex))
	return (above || zone.Newer(own, f.last.serial)) && version.Root() != f.found
}

// sentAs returns the zones sent by hand that may be this version. One that is above the published serial has been taken back.
//
// They count only if there is a change by hand to undo, so a version may return to the records of such a zone.
//
// Once the serials have begun anew, an unknown zone of the old ones may be any version up to its own. Then the log decides.
// If it cannot, to refuse all those would stop the primary. So they are refused only if they would undo a change by hand
// that the primary has not had too.
func (f *Follower) sentAs(ctx context.Context, version, published *snapshot.Snapshot) (zones []sentZone) {
	s, apex := f.last, f.config.Zone
	if s.clean {
		return nil
	}
	own := serialOf(version, apex)
	above := zone.Newer(own, serialOf(published, apex))
	old := func(z sentZone) bool { return z.exact && z.unknown() && z.mayBe(version, apex) }
	inLog := unsure
	if slices.ContainsFunc(s.sent, old) && f.isAhead(version, published) {
		inLog = f.lookUp(ctx, version)
	}
	for _, z := range s.sent {
		switch {
		case z.exact && !z.unknown() && above && z.serial != own: // the new serials may have the records of an old version
		case old(z) && inLog == absent:
		case old(z) && inLog == unsure && (z.forgotten || z.serial != own) && f.primaryHad(published, version):
		case z.unknown() && s.untagged && !above && !zone.Newer(own, s.serial): // that is left to [Follower.judge]
		case z.mayBe(version, apex):
			zones = append(zones, z)
		}
	}
	return zones
}

// primaryHad reports whether the published zone has the records of the primary's last version, of the one that it offers,
// or of one that was held up since the last, and has then been sent by hand.
func (f *Follower) primaryHad(published, version *snapshot.Snapshot) bool {
	s, apex := f.last, f.config.Zone
	has := func(z sentZone) bool { return withSerial(published, apex, z.serial).Root() == z.root }
	return zone.SOA(apex, published.Lookup(apex)) != nil &&
		(!s.void && has(s.lastVersion()) || has(sentZone{serial: serialOf(version, apex), root: version.Root()}) ||
			f.heldUp.after == s.version && has(f.heldUp.sentZone))
}

// sendIt is the way out for a version that is above the published serial.
const sendIt = "send this version with halden submit --zone"

// holdUp notes a version that [Follower.isNew] has refused. It returns the error, with the serial that ends the doubt.
func (f *Follower) holdUp(ctx context.Context, version, published *snapshot.Snapshot) error {
	apex := f.config.Zone
	own, was := serialOf(version, apex), serialOf(published, apex)
	highest, send := own, sendIt
	if !zone.Newer(own, was) {
		highest, send = was, fmt.Sprintf("write the serial %d in a copy of this version, and send that with halden submit --zone", was+1)
	}
	if f.last.void && zone.Newer(f.last.serial, highest) {
		highest = f.last.serial
	}
	for _, z := range f.sentAs(ctx, version, published) {
		if zone.Newer(z.serial, highest) {
			highest = z.serial
		}
	}
	if f.isAhead(version, published) {
		f.heldUp = heldVersion{sentZone{serial: own, root: version.Root()}, f.last.version}
	}
	const text = "the version with serial %d may have been published before, and would undo a later change by hand: raise the serial above %d"
	if !zone.Newer(own, was) && zone.SealsOf(version).Any() { // another serial would break its signatures
		return fmt.Errorf(text, own, highest)
	}
	return fmt.Errorf(text+", or %s", own, highest, send)
}

// lists reports whether a version was sent by hand and not taken back, and may get a tag for that.
func (s *sighting) lists(version *snapshot.Snapshot, apex snapshot.Name) bool {
	return !s.clean && slices.ContainsFunc(s.sent, func(z sentZone) bool { return !z.takenBack && z.is(version, apex) && s.mayTag(z) })
}

// mayTag reports whether a version that was sent as z may get a tag. In a log without one, a zone
// with a higher serial may be a later version that version 5 has published: then the primary has gone back.
// One that has been taken back is not.
func (s *sighting) mayTag(z sentZone) bool {
	return !s.untagged || !slices.ContainsFunc(s.sent, func(later sentZone) bool { return !later.takenBack && zone.Newer(later.serial, z.serial) })
}

// judge is for a version of which f.last, having no tag, says nothing. It reads further back, and notes what that shows.
func (f *Follower) judge(ctx context.Context, published, version *snapshot.Snapshot) {
	own, last := serialOf(version, f.config.Zone), f.last
	if r := f.refused; r != nil && !zone.Newer(own, r.serial) && (r.unread == nil || !f.canRead(ctx, r.unread)) {
		return
	}
	isNew, err := f.recall(ctx, version, published, last.number)
	switch {
	case err == errTagged:
		f.last = nil
		if f.sight(ctx, published, last.number, toAVersion); f.last.untagged {
			f.last = last
		}
		return
	case err != nil:
		f.config.Log.Warn("cannot tell whether the primary's zone has been published before", "reason", err)
	case isNew:
		last.serial, last.untagged, last.void = own-1, false, false
		last.sent = slices.DeleteFunc(last.sent, func(z sentZone) bool { return z.unknown() && !z.takenBack })
		return
	case slices.ContainsFunc(last.sent, func(z sentZone) bool { return z.serial == own && last.mayTag(z) }):
		f.found = version.Root()
	}
	gap, _ := errors.AsType[*unread](err)
	f.refused = &refusal{own, gap}
}

// canRead reports whether a statement that could not be read is there now. A pruned one never will be.
func (f *Follower) canRead(ctx context.Context, gap *unread) bool {
	_, err := f.changes(ctx, gap.number)
	return err == nil
}

// serialOf returns that of a zone, or 0 if s is none.
func serialOf(s *snapshot.Snapshot, apex snapshot.Name) uint32 {
	if soa := zone.SOA(apex, s.Lookup(apex)); soa != nil {
		return soa.Serial
	}
	return 0
}

// isVersion reports whether s is a version of the primary's, under its own serial or a higher one.
func isVersion(s, version *snapshot.Snapshot, apex snapshot.Name) bool {
	soa := zone.SOA(apex, s.Lookup(apex))
	return soa != nil && s.Len() == version.Len() && sentZone{serial: soa.Serial, root: s.Root()}.is(version, apex)
}

// withSerial returns s, which is a zone, with another serial.
func withSerial(s *snapshot.Snapshot, apex snapshot.Name, serial uint32) *snapshot.Snapshot {
	soa := zone.SOA(apex, s.Lookup(apex))
	soa.Serial = serial
	_, r, _ := zone.Record(soa) // neither can fail, for the record was well-formed
	s, _ = zone.Apply(s, []snapshot.Edit{{Op: snapshot.Replace, Name: apex, Type: r.Type, Records: []snapshot.Record{r}}})
	return s
}
