package ledger

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// A segment is pruned whole, once the next has [Config.SaveEvery] statements. A full disk has no room for those,
// and a log that stands still gets none. So there the floor is raised into the oldest segment, which is thinned though it may still be written to.
//
// Only what an earlier process wrote before the saved state is thinned. Opening scans from that state, and
// this process makes no difference from an older base. So neither can meet a record that is gone.

// cutShare is the part of [Config.SaveEvery] that lies between two tries: an eighth.
const cutShare = 8

// cutting is for the writing goroutine.
type cutting struct {
	opened  uint64 // the head when the ledger was opened
	retryAt uint64 // nothing is tried before the head is here
	sound   uint64 // a floor above which nothing has been thinned
}

// cut raises the floor past the statements of the oldest segment that are beyond the limits, if the disk is full, the log stands still, or
// a crash has brought back a floor below what was thinned. It reports whether it has. A crash would lose all that the
// full disk has refused, so it leaves the last statements of those that the ledger was opened with.
func (l *Ledger) cut(g segments, limits Limits) bool {
	c, least := &l.cutting, uint64(l.config.SaveEvery)
	low, high := l.Floor(), c.opened-min(c.opened, least)
	if g.secondAt > g.oldest {
		high = min(high, g.second.head)
	}
	full := len(l.store.unwritten) > 0 && disk.IsFull(l.store.refused)
	still := l.standsStill()
	if low > high || l.head.Number < c.retryAt || !full && !still && c.sound == low {
		return false
	}
	if !full && !still && !l.goneAt(low) {
		c.sound = low
		return false
	}
	c.retryAt = l.head.Number + least/cutShare
	var floor uint64
	for low <= high {
		middle := (low + high) / 2
		switch age, known := l.ageOf(middle); {
		case limits.exceeded(l.size(g, l.store.floor), age) && !(still && l.isRecent(age)):
			floor, low = middle+1, middle+1
		case known:
			high = middle - 1
		default:
			low = middle + 1 // it may have been thinned, and a later one can show that it is old
		}
	}
	return floor > 0 && l.raiseFloor(floor, 0) == nil // if that fails, it is tried again
}

// goneAt reports whether a record of n, or of the next two, is no longer where the index has it. Thinning leaves a few.
func (l *Ledger) goneAt(n uint64) bool {
	for i := slotOf(0, n); i < slotOf(0, n+3); i++ {
		if _, err := l.store.get(kind(i%indexedKinds), i.number()); err != nil && err != errAbsent {
			return true
		}
	}
	return false
}

// ageOf returns the least age, in milliseconds, that a certificate shows statement n to have: its own, or that of
// one of the next, which may have been published with it.
func (l *Ledger) ageOf(n uint64) (age int64, known bool) {
	for next := n; next <= min(n+cosign.Window, l.head.Number); next++ {
		data, err := l.store.get(kindCertificate, next)
		if err != nil {
			continue
		}
		if roster, err := l.RosterAt(next); err == nil {
			if c, err := cosign.ParseCertificate(roster, data); err == nil {
				return l.time - c.Time, true
			}
		}
	}
	return 0, false
}

// keepTail adds to t the bases of the records that an earlier process wrote after a place, and returns the numbers
// of their payloads. The index lacks those records, so [Ledger.salvage] may miss them. It fails unless it has read them all.
func (l *Ledger) keepTail(f disk.File, from place, t *thinning) (payloads map[uint64]bool, err error) {
	want := l.store.scanned
	if want.segment() > from.segment() {
		next, err := l.store.preface(from.segment() + 1)
		if err != nil {
			return nil, err
		}
		want = next.follows
	}
	payloads = map[uint64]bool{}
	end, _, err := scanFile(f, from, func(r record, at place) {
		if t.keep(r, at.offset()); r.kind == kindPayload {
			payloads[r.number] = true
		}
	})
	if err == nil && end < want {
		err = fmt.Errorf("%s: %w", segmentFile(from.segment()), disk.ErrCorrupt)
	}
	return payloads, err
}
