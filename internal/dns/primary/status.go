package primary

import (
	"cmp"
	"sync"
	"time"
)

const (
	// slowAfter is how long a version may take to be transferred and published before that is a problem.
	slowAfter = time.Minute
	// A standby is lost once it has missed the probes of as long.
	lostAfter = int(slowAfter / probeEvery)
)

// Status says how far the log is behind the primary. Anyone may read it, so it has neither the primary's address
// nor anything of a version but its serial.
type Status struct {
	Serial uint32 `json:"serial"` // the primary's, at the last transfer; 0 before the first
	// BehindMS is for how long the log may have lacked the primary's newest version.
	BehindMS int64 `json:"behind_ms"`
	// FalseTransfers counts the times that the whole zone was not what IXFRs had made.
	FalseTransfers uint64 `json:"false_transfers"`
	Problem        string `json:"problem,omitempty"`
}

// Status is safe for concurrent use. It returns nil if f is nil.
func (f *Follower) Status() *Status {
	if f == nil {
		return nil
	}
	h := &f.health
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.status
	if !h.since.IsZero() {
		s.BehindMS = time.Since(h.since).Milliseconds()
	}
	switch {
	case s.Problem != "":
	case s.BehindMS > slowAfter.Milliseconds() && !h.transferred:
		s.Problem = "a version of the primary's has been on its way for over a minute, and is still being transferred"
	case s.BehindMS > slowAfter.Milliseconds():
		s.Problem = "a version of the primary's has been on its way for over a minute: it is transferred, and the leader's status shows whether the gate or the witnesses have it"
	case h.wasFalse:
		s.Problem = "the primary's IXFR was false, and its whole zone was taken instead: see that it uses no serial twice, and keeps every change in its journal"
	case h.wholesFailed > 1:
		s.Problem = "the primary does not send its whole zone, so a false IXFR would stand: this replica's log says why"
	case h.probesFailed >= lostAfter:
		s.Problem = "one of the two primaries does not answer, so there is none to fall back on: this replica's log says why"
	}
	return &s
}

// health is what a follower notes for its [Status].
type health struct {
	mu           sync.Mutex
	status       Status    // with the problem of the last look
	since        time.Time // when the first look began that has not found the log current; or zero
	transferred  bool      // the present look has its version
	wasFalse     bool      // the last comparison found a difference
	probesFailed int       // in a row
	wholesFailed int       // in a row, while the looks succeeded
}

func (h *health) note(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *health) looking() {
	h.note(func() { h.since, h.transferred = cmp.Or(h.since, time.Now()), false })
}
func (h *health) offered(serial uint32) {
	h.note(func() { h.status.Serial, h.transferred = serial, true })
}
func (h *health) failed(problem string) {
	h.note(func() { h.status.Problem, h.wholesFailed = problem, 0 })
}
func (h *health) caughtUp() { h.note(func() { h.status.Problem, h.since = "", time.Time{} }) }

func (h *health) tookWhole(ok bool) {
	h.note(func() {
		if h.wholesFailed++; ok {
			h.wholesFailed = 0
		}
	})
}

// probed reports whether the standby has just become lost.
func (h *health) probed(ok bool) (lost bool) {
	h.note(func() {
		if h.probesFailed++; ok {
			h.probesFailed = 0
		}
		lost = h.probesFailed == lostAfter
	})
	return lost
}

func (h *health) compared(isFalse bool) {
	h.note(func() {
		if h.wasFalse = isFalse; isFalse {
			h.status.FalseTransfers++
		}
	})
}
