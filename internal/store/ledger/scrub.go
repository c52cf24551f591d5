package ledger

import (
	"io"
	"time"

	"halden.example/halden/internal/store/disk"
)

// Only a read shows that the disk has zeroed a page of the index, or has damaged or lost some of history.
// A scrub reads all of it, from the head down, and lists as holes what it cannot.
const (
	// scrubStep numbers are read at a time. At ten steps a second, a day of the log takes 34 s.
	scrubStep = 256
	// scrubRest lies between two scrubs.
	scrubRest = 7 * 24 * time.Hour
)

// A scrub is for the writing goroutine.
type scrub struct {
	next     uint64    // the highest number that is still to be read, or 0
	job      *disk.Job // nil unless the scrubStep numbers down from next are being read
	repeated bool      // all has been read once since the ledger was opened
	againAt  time.Time // when the next begins; zero while one is under way
}

// Scrub takes a step of reading history back, in the background, and one of measuring the [Ledger.Extent].
// It should be called about ten times a second.
func (l *Ledger) Scrub(now time.Time) {
	l.measureEmpty(Statements)
	l.measureEmpty(Certificates)
	s := &l.scrub
	if s.job != nil && s.job.Done() {
		s.job, s.next = nil, s.next-min(s.next, scrubStep)
	}
	switch {
	case s.job != nil:
	case s.next >= l.Floor():
		last := s.next
		s.job = l.fsys.Background(func() {
			for n := last; n >= l.Floor() && last-n < scrubStep; n-- {
				l.readBack(n)
			}
		})
	case s.againAt.IsZero():
		*s = scrub{repeated: true, againAt: now.Add(scrubRest)}
	case !now.Before(s.againAt):
		s.next, s.againAt = l.Head().Number, time.Time{}
	}
}

// readBack lists n as a hole of whatever it lacks.
func (l *Ledger) readBack(n uint64) {
	if l.holdsLarge(n) { // which has read only the end of the batch
		if s, err := l.Parsed(n); err == nil {
			l.StreamPayload(s).WriteTo(io.Discard) // it notes what is damaged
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
