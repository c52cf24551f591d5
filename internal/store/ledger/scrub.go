package ledger

import (
	"time"

	"halden.example/halden/internal/store/disk"
)

// Only a read shows that the disk has zeroed a page of the index, or has damaged or lost some of history.
// A scrub reads all of it, from the head down, and lists as holes what it cannot.
const (
	// scrubStep numbers are read at a time. A year of the log takes 13 minutes
	// at ten steps a second, and 5 days at one in each slowScrubEvery.
	scrubStep      = 4096
	slowScrubEvery = time.Minute
	// scrubRest lies between two scrubs.
	scrubRest = 7 * 24 * time.Hour
)

// A scrub is for the writing goroutine.
type scrub struct {
	next     uint64    // the highest number that is still to be read, or 0
	job      *disk.Job // nil unless the scrubStep numbers down from next are being read
	repeated bool      // all has been read once since the ledger was opened
	againAt  time.Time // when the next begins; zero while one is under way
	stepAt   time.Time // a slow scrub takes no step before this; zero until the first call
	part     int       // of the snapshot's pages, to be read next
	partAt   time.Time // not before this; zero until the first call
	partial  bool      // this one began below the head, so the next follows at once
}

// Scrub takes a step of reading history back, in the background, and one of measuring the [Ledger.Extent].
// It should be called about ten times a second.
func (l *Ledger) Scrub(now time.Time) {
	l.measureEmpty(Statements)
	l.measureEmpty(Certificates)
	l.stepScrub(now)
}

// ScrubSlowly is [Ledger.Scrub] for a node on whose reading nothing waits. It may be called at any pace, and takes a step
// a minute. It begins at a statement that the head's hash picks, or a node that often restarts would never get to the oldest.
func (l *Ledger) ScrubSlowly(now time.Time) {
	switch s := &l.scrub; {
	case now.Before(s.stepAt):
		return
	case s.stepAt.IsZero():
		s.next, s.partial = be.Uint64(l.head.Root[:])%(l.head.Number+1), true
	default:
		l.stepScrub(now)
	}
	l.scrub.stepAt = now.Add(slowScrubEvery)
}

func (l *Ledger) stepScrub(now time.Time) {
	l.scrubPages(now)
	s := &l.scrub
	if s.job != nil && s.job.Done() {
		s.job, s.next = nil, s.next-min(s.next, scrubStep)
	}
	if s.job == nil {
		s.next = l.wantedUpTo(s.next)
	}
	switch {
	case s.job != nil:
	case s.next > 0:
		last := s.next
		s.job = l.fsys.Background(func() {
			v := sieve{store: l.store}
			for n := max(l.lowestWanted(), last+1-min(last, scrubStep)); n <= last; n++ {
				if !l.wants(n) {
					continue
				}
				if empty := v.find(slotOf(kindStatement, n)) == 0 && l.isListed(Statements, n) && l.isListed(Certificates, n); !empty && (!v.passes(n) || l.lacksWayIn(n)) {
					l.readBack(n)
				}
			}
		})
	case s.partial:
		s.next, s.partial = l.head.Number, false
	case s.againAt.IsZero():
		*s = scrub{part: s.part, partAt: s.partAt, repeated: true, againAt: now.Add(scrubRest)}
	case !now.Before(s.againAt):
		s.next, s.againAt = l.Head().Number, time.Time{}
	}
}

// scrubPages reads a part of a large snapshot each minute, and so all of it in three days.
// It begins at one that the head's hash picks.
func (l *Ledger) scrubPages(now time.Time) {
	const bits = 12
	s, snap := &l.scrub, l.head.Snapshot
	if !snap.Large() || now.Before(s.partAt) {
		return
	} else if s.partAt.IsZero() {
		s.part = int(be.Uint16(l.head.Root[:]))
	}
	part := s.part
	s.part, s.partAt = part+1, now.Add(slowScrubEvery)
	l.fsys.Background(func() { snap.Scrub(part, bits) })
}

// readBack lists n as a hole of whatever it lacks.
func (l *Ledger) readBack(n uint64) {
	if l.holdsLarge(n) { // which has read only the end of the batch
		if s, err := l.Parsed(n); err == nil {
			l.keeper.Scrub(l.StreamPayload(s), s.PayloadSize())
		}
	}
	for _, lack := range []Lack{Statements, Certificates} {
		if l.Lacks(lack, n) {
			l.mu.Lock()
			l.holes[lack].add(n, n)
			l.mu.Unlock()
		}
	}
}

// Unread returns how many numbers, from the floor up, no scrub has read since the ledger was opened.
// Any of those may be a hole that is not listed.
func (l *Ledger) Unread() uint64 {
	if floor := l.Floor(); !l.scrub.repeated && l.scrub.next >= floor {
		return l.scrub.next - floor + 1
	}
	return 0
}
