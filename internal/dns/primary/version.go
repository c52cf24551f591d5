package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

const publishLimit = 5 * time.Minute

// A serialError refuses a version for its serial. It holds nothing that is secret.
type serialError struct{ error }

// errOvertaken means that the highest serial may have changed since a version was transferred. The next look tells.
var errOvertaken = errors.New("another version came first")

// publish publishes a version, if its serial is higher than any before. It returns the number of its statement, or 0
// if it needs none.
func (f *Follower) publish(ctx context.Context, version *snapshot.Snapshot) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, publishLimit)
	defer cancel()
	apex := f.Zone
	own := serialOf(version, apex)
	return f.Authority.change(ctx, func(published *snapshot.Snapshot, number uint64) ([]snapshot.Edit, error) {
		if !hasSOA(published, apex) {
			return snapshot.Diff(published, version), CheckSerial(published, version, apex)
		}
		t, err := f.counter.count(ctx, published, number)
		if err != nil {
			return nil, err
		}
		raised, reset := !f.judged || zone.Newer(t.highest, f.highest), t.order.Resets != f.resets
		f.judged, f.highest, f.resets = true, t.highest, t.order.Resets
		switch was := serialOf(published, apex); {
		case reset:
			f.copy = nil // it is from before the operator's order, so its serial may be one of the old
			return nil, errOvertaken
		case zone.Newer(own, t.highest):
			if err := CheckSerial(published, version, apex); err != nil && isSigned(version) && published.Root() != version.Root() {
				return nil, serialError{err}
			}
		case own == t.highest && sameRecords(published, version, apex):
			return nil, nil
		case own == t.highest && !zone.Newer(own, was) && f.believed != nil && sameRecords(published, f.believed, apex):
			// What went out as this version came of a false IXFR, and no change by hand has followed.
		case own == t.highest && zone.Newer(was, own) && !t.clean:
			return nil, nil // changes by hand have followed it
		case raised:
			return nil, errOvertaken
		default:
			return nil, serialError{fmt.Errorf(`the primary's serial %d is not above %d, the highest so far: raise the serial there or, to publish this version over the present zone, run "halden serial %d"`, own, t.highest, own-1)}
		}
		return versionEdits(published, version, apex), nil
	})
}

// versionEdits returns the change that publishes a version. DNS servers must take it for newer, so if changes by hand
// have advanced the published serial to its own, one more edit gives it the next free one. That would break a signed version.
func versionEdits(published, version *snapshot.Snapshot, apex snapshot.Name) []snapshot.Edit {
	edits, own, serial := snapshot.Diff(published, version), serialOf(version, apex), serialOf(published, apex)
	if zone.Newer(own, serial) {
		return edits
	}
	if edits = append(edits, soaEdit(version, apex, own)); isSigned(version) {
		return edits
	}
	if !sameRecords(published, version, apex) {
		serial++
	}
	return append(edits, soaEdit(version, apex, serial))
}

func isSigned(s *snapshot.Snapshot) bool { return zone.SealsOf(s).Any() }
