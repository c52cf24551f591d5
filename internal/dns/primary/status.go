package primary

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"halden.example/halden/internal/dns/zone"
)

// slowAfter is how long a version may take to be transferred and published, or a standby to answer, before that is a problem.
const slowAfter = time.Minute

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
	var doubt string
	if o := h.other; o.mayBeOld && h.highest != nil {
		doubt = mayBeOld(o.from, o.value, *h.highest).Error()
	}
	switch {
	case s.Problem != "" && doubt != "":
		s.Problem += "; " + doubt
	case s.Problem != "":
	case s.BehindMS > slowAfter.Milliseconds() && !h.transferred:
		s.Problem = "a version of the primary's has been on its way for over a minute, and is still being transferred"
	case s.BehindMS > slowAfter.Milliseconds():
		s.Problem = "a version of the primary's has been on its way for over a minute: it is transferred, and the leader's status shows whether the gate or the witnesses have it"
	case h.wasFalse:
		s.Problem = "the primary's IXFR was false, and its whole zone was taken instead: see that it uses no serial twice, and keeps every change in its journal"
	case h.wholesFailed > 1:
		s.Problem = "the primary does not send its whole zone, so a false IXFR would stand: this replica's log says why"
	case h.lost:
		s.Problem = "one of the two primaries does not answer, so there is none to fall back on: this replica's log says why"
	case doubt != "":
		s.Problem = doubt
	case !h.other.lowSince.IsZero() && time.Since(h.other.lowSince) > slowAfter:
		s.Problem = fmt.Sprintf("the other primary has a new version that is not published, since its serial %d is below %d: raise the serial there", h.other.value, h.other.owed)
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
	failingSince time.Time // when the first of the probes failed, of which none has succeeded; or zero
	lost         bool      // that was slowAfter ago
	wholesFailed int       // in a row, while the looks succeeded
	highest      *uint32   // the highest serial taken, once a version has been judged
	other        struct {  // the server that is not followed
		probed
		lowSince time.Time // when it changed to a serial below owed, unless it has reached that since; or zero
		owed     uint32    // the highest serial at that time
	}
}

func (h *health) counted(highest uint32) { h.note(func() { h.highest = &highest }) }

// otherHas notes an answer of the server that is not followed.
func (h *health) otherHas(answer probed, changed bool) {
	h.note(func() {
		o, serial := &h.other, answer.value
		o.probed = answer
		isLow := h.highest != nil && zone.Newer(*h.highest, serial)
		if !isLow || !zone.Newer(o.owed, serial) {
			o.lowSince = time.Time{}
		}
		if changed && isLow && o.lowSince.IsZero() {
			o.lowSince, o.owed = time.Now(), *h.highest
		}
	})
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
		if h.failingSince = cmp.Or(h.failingSince, time.Now()); ok {
			h.failingSince = time.Time{}
		}
		was := h.lost
		h.lost = !ok && time.Since(h.failingSince) >= slowAfter
		lost = h.lost && !was
	})
	return lost
}

// awaitsComparison reports whether there is a problem that only a comparison ends.
func (h *health) awaitsComparison() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.wasFalse || h.wholesFailed > 0
}

func (h *health) compared(isFalse bool) {
	h.note(func() {
		if h.wasFalse = isFalse; isFalse {
			h.status.FalseTransfers++
		}
	})
}
