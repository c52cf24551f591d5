package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// A version may take publishLimit, and a second for each MiB of the zone, before it is submitted anew.
const publishLimit = 5 * time.Minute

// A serialError refuses a version for its serial. It holds nothing that is secret.
type serialError struct{ error }

func (e serialError) Unwrap() error { return e.error }

// notAbove refuses a version. One that is signed cannot be given the next free serial, so an order alone would not publish it.
func (f *Follower) notAbove(own, highest uint32, signed bool) error {
	from := ""
	if len(f.servers) > 1 {
		from = " --from " + roles[f.followed.Load()]
	}
	if signed {
		return serialError{fmt.Errorf("the primary's serial %d is not above %d, the highest so far: raise the serial there to %d, and sign the zone again", own, highest, highest+1)}
	}
	return serialError{fmt.Errorf(`the primary's serial %d is not above %d, the highest so far: raise the serial there or, to publish this version over the present zone, run "halden serial %d%s"`, own, highest, own-1, from)}
}

// errOvertaken means that the highest serial may have changed since a version was transferred. The next look tells.
var errOvertaken = errors.New("another version came first")

// publish publishes a version, if its serial is higher than any before. It returns the number of its statement, or 0
// if it needs none. One that is unchecked is neither submitted nor refused: that takes another look, after [errUnchecked].
func (f *Follower) publish(ctx context.Context, version *snapshot.Snapshot, wasDoubted, isUnchecked bool) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, publishLimit+time.Duration(version.Size()>>20)*time.Second)
	defer cancel()
	apex := f.Zone
	own := serialOf(version, apex)
	judge := func(published *snapshot.Snapshot, number uint64) (*zone.Delta, error) {
		if !hasSOA(published, apex) {
			return deltaTo(version, published, apex), CheckSerial(published, version, apex)
		}
		t, raised, reset, err := f.recount(ctx, published, number)
		if err != nil {
			return nil, err
		}
		f.judged = true
		// A version that the primary has made after the highest serial was reached cannot be the one that took it.
		f.trails = f.trails || zone.Newer(t.highest, own) && !raised
		switch was := serialOf(published, apex); {
		case reset:
			return nil, errOvertaken
		case zone.Newer(own, t.highest):
			if from := f.followed.Load(); f.doubts(from) {
				return nil, serialError{mayBeOld(from, own, t.highest)}
			} else if wasDoubted {
				return nil, errOvertaken
			}
			if err := CheckSerial(published, version, apex); err != nil && isSigned(version) && published.Root() != version.Root() {
				return nil, serialError{err}
			}
		case own == t.highest && (isPublished(published, version, apex) || isPublished(published, f.copy, apex)): // it may have been published with its spares
			f.trails = false
			return nil, nil
		case own == t.highest && !zone.Newer(own, was) && t.last == follower && f.believed != nil && recordsOf(published, apex) == *f.believed:
			// What went out as this version came of a false IXFR, and no change by hand has followed.
		case own == t.highest && t.mayBeOf(version.Root(), f.copy.Root()) && (t.seen || !t.pending && !f.trails) && (t.last == editor && !zone.Newer(own, was) || t.last == unknown && zone.Newer(was, own)):
			return nil, nil // changes by hand have followed it
		case raised:
			return nil, errOvertaken
		default:
			return nil, f.notAbove(own, t.highest, isSigned(version))
		}
		return versionEdits(published, version, apex), nil
	}
	return f.Authority.change(ctx, func(published *snapshot.Snapshot, number uint64) (*zone.Delta, error) {
		delta, err := judge(published, number)
		_, badSerial := errors.AsType[serialError](err)
		if isUnchecked && (delta != nil || badSerial) {
			return nil, errUnchecked
		}
		return delta, err
	})
}

// recount brings the highest serial up to date, and reports whether it has been raised, or set by the operator.
func (f *Follower) recount(ctx context.Context, published *snapshot.Snapshot, number uint64) (t tally, raised, reset bool, err error) {
	if t, err = f.counter.count(ctx, published, number); err != nil {
		return t, false, false, err
	}
	raised, reset = !f.judged || zone.Newer(t.highest, f.highest), t.order.Resets != f.resets.Swap(t.order.Resets)
	if f.counted.Store(&t); len(f.servers) == 1 {
		f.counter.believed[0].Store(t.order.Resets) // in case a standby is added
	}
	f.highest, f.trails = t.highest, f.trails && t.highest == f.highest && !reset
	if f.health.counted(t.highest); reset {
		f.copy = nil // it is from before the operator's order, so its serial may be one of the old
	}
	return t, raised, reset, nil
}

// recountAlone is [Follower.recount] without a version, for the choice between two servers. If it fails, the next look tries again.
func (f *Follower) recountAlone(ctx context.Context) {
	if len(f.servers) == 1 && !f.judged {
		return
	}
	if published, number, _ := f.Authority.Published(ctx); number != 0 && hasSOA(published, f.Zone) {
		f.recount(ctx, published, number)
	}
}

// deltaTo is [versionEdits], also for the first zone.
func deltaTo(version, published *snapshot.Snapshot, apex snapshot.Name) *zone.Delta {
	if !hasSOA(published, apex) {
		return &zone.Delta{Old: published, New: version}
	}
	return versionEdits(published, version, apex)
}

// versionEdits returns the change that publishes a version. It ends by writing the SOA record twice: with the version's serial, and with
// the one to publish. If changes by hand have advanced the serial to the version's, that is the next free one, unless the version is signed.
func versionEdits(published, version *snapshot.Snapshot, apex snapshot.Name) *zone.Delta {
	own, serial := serialOf(version, apex), serialOf(published, apex)
	if zone.Newer(own, serial) || isSigned(version) {
		serial = own
	} else if !sameRecords(published, version, apex) {
		serial++
	}
	return &zone.Delta{Old: published, New: version, Then: []snapshot.Edit{soaEdit(version, apex, own), soaEdit(version, apex, serial)}}
}

// isPublished allows for another serial, and for a signer that signs each transfer anew.
func isPublished(published, version *snapshot.Snapshot, apex snapshot.Name) bool {
	return sameRecords(published, version, apex) || sameVersion(published, version)
}

func isSigned(s *snapshot.Snapshot) bool { return zone.SealsOf(s).Any() }
