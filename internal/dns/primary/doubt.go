package primary

import (
	"context"
	"errors"
	"fmt"

	"halden.example/halden/internal/dns/zone"
)

// Once the operator has lowered the highest serial, either of two servers may still have the zone that was replaced.
// A serial above the highest says nothing of that, however near it is, and however often it rises.
// So a server is believed only once it has been seen at or below the highest serial.
// Until then nothing of its is published, but for the version that the order itself asks for.

var errMayBeOld = errors.New(`may be from before "halden serial"`)

func wayOut(serial uint32) string {
	return fmt.Sprintf(`give that server the present zone or, if its own is right, run "halden serial %d" and make a new version there`, serial)
}

// A sighting is what one server has said.
type sighting struct {
	resets uint64  // of the operator's last order
	serial *uint32 // its last answer, or nil
	waits  bool    // that was below the highest serial, or was doubted
	began  *uint32 // the serial at which it has begun anew for that order, or nil
}

// mayBeOld takes in an answer, and reports whether its server is not believed yet.
func (f *Follower) mayBeOld(answer heard[uint32], resets uint64) (doubted bool) {
	if len(f.servers) < 2 {
		return false
	}
	f.sighted.Lock()
	defer f.sighted.Unlock()
	if resets != f.resets.Load() { // the answer may be from before a newer order
		return true
	}
	s, t, renewed := &f.sightings[answer.from], f.counted.Load(), &f.counter.renewed[answer.from]
	if t == nil || t.order.Resets != resets {
		return resets > 0
	}
	if last := *s; last.resets != resets {
		// The server gets the new zone before the order, and may have moved on when that is read.
		if *s = (sighting{resets: resets}); last.waits && *last.serial == t.order.Highest {
			s.began = last.serial
		}
	} else if last.serial != nil && zone.Newer(*last.serial, answer.value) {
		s.began = &answer.value
	}
	if !t.pending && (!zone.Newer(answer.value, t.highest) || s.began != nil && !zone.Newer(*s.began, t.highest)) {
		renewed.Store(resets)
	}
	doubted = renewed.Load() != resets && !t.order.Cleared
	s.serial, s.waits = &answer.value, doubted || zone.Newer(t.highest, answer.value)
	return doubted
}

// hasOrderAfter reports whether the operator is known to have given more orders than so many.
func (f *Follower) hasOrderAfter(ctx context.Context, resets uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, probeEvery)
	defer cancel()
	order, err := f.Orders.Serial(ctx)
	return err == nil && order.Resets != resets
}

// namesNext reports whether an order that has lowered the highest serial from old asks for the version with the very next, as [notAbove] advises.
// It does not if that version is the one which it withdraws, or if a zone by hand has put the serial back.
func namesNext(t tally, old, published uint32) bool {
	return t.highest == t.order.Highest && zone.Newer(old, t.highest+1) && !zone.Newer(old, published)
}

// isAskedFor reports whether the order can mean no other zone than the copy, which has that serial:
// both servers have that zone, or the order names the serial and does not fit the other server.
func (f *Follower) isAskedFor(ctx context.Context, t tally, own uint32) bool {
	other := f.servers[1-f.followed.Load()]
	serial, err := other.serial(ctx)
	if err == nil && serial == own {
		version, err := other.transfer(ctx, nil, nil)
		return err == nil && version.Root() == f.copy.Root()
	}
	return f.named && own == t.highest+1 && (err != nil || serial != t.highest)
}
