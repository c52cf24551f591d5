package primary

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/snapshot"
)

// Records cannot tell which versions have been published, for two versions may have the same. So every
// version leaves a tag in the log: edits of the SOA record that hold a [tally] (see tagedits.go). They end its
// change, and leave the zone as it would be without them. A version that has been published in another way gets
// a change that is only a tag.
//
// A tag says all that the log has shown up to there, so nothing before the last one need be read or kept.

const (
	// The last tag is written again after this many statements, since a pruned log keeps only 600.
	renewTagAfter = 500
	// A replica looks this many statements back for a tag, however long that takes.
	tagHorizon = 3600
)

var errOvertaken = errors.New("another change came before the tag")

// keepTag writes the tag of a version that has been published, if that is missing. f.last is of the published zone.
//
// The key names that zone and the tag before, so a replica that is late cannot put an older tag after a newer.
func (f *Follower) keepTag(ctx context.Context, published, version *snapshot.Snapshot) error {
	apex, last := f.config.Zone, f.last
	own := serialOf(version, apex)
	if version.Root() != f.found || zone.Newer(own, serialOf(published, apex)) {
		return nil
	}
	if !last.untagged && !zone.Newer(own, last.serial) && !last.beginsAnew(version, published, apex) && !last.repairedAs(version, published, apex) {
		return nil
	}
	return f.submitTag(ctx, published, f.tallyWith(ctx, version, published))
}

// repeatTag writes the last tag again if it is old, with the zones that have been sent by hand since. That needs no word
// from the primary, which may be out of reach, or have gone back, or offer a version that is refused.
//
// A signed zone needs one too, for its serial may be put back at any time, and only a tag tells that to a replica that starts.
func (f *Follower) repeatTag(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pollEvery)
	defer cancel()
	apex := f.config.Zone
	published, number, err := f.config.Authority.Published(ctx)
	if err != nil || number == 0 || zone.SOA(apex, published.Lookup(apex)) == nil {
		return
	}
	f.sight(ctx, published, number, tagHorizon)
	if !f.last.tagIsDue(serialOf(published, apex)) {
		return
	}
	if err := f.submitTag(ctx, published, f.last.tally); err != nil && !errors.Is(err, errOvertaken) {
		f.config.Log.Warn("cannot note the primary's serial in the log again", "reason", err)
	}
}

// tagIsDue reports whether the last tag is old, or the sighting has what a replica that starts might not find out:
// a root that took a replay, or in a log without a tag, that the serial has been put back. That tag has no version, and says so.
func (s *sighting) tagIsDue(published uint32) bool {
	if s.untagged && s.tagged == 0 {
		return s.void || slices.ContainsFunc(s.sent, func(z sentZone) bool { return zone.Newer(z.serial, published) })
	}
	return s.number >= s.tagged+renewTagAfter || slices.ContainsFunc(s.sent, func(z sentZone) bool { return z.shared && !z.unknown() })
}

func (f *Follower) submitTag(ctx context.Context, published *snapshot.Snapshot, t tally) error {
	key := fmt.Sprintf("%s%v tag after %d", writeapi.ZoneKey, published.Root(), f.last.tagged)
	_, err := f.config.Authority.Writer.Submit(ctx, key, t.edits(published, f.config.Zone))
	if refusal, ok := errors.AsType[*writeapi.Refusal](err); ok && (refusal.Status == http.StatusConflict || refusal.Status == http.StatusPreconditionFailed) {
		return errOvertaken
	}
	return err
}

// A tagger adds the tag to the changes that it submits.
type tagger struct {
	Writer
	tag []snapshot.Edit
}

func (t tagger) Submit(ctx context.Context, key string, edits []snapshot.Edit) (writeapi.Receipt, error) {
	return t.Writer.Submit(ctx, key, slices.Concat(edits, t.tag))
}
