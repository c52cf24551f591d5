package authority

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/stream"
)

// A statement is made before its tick, by as long as the last one took to be copied and lodged. So it is copied and
// lodged while the tick is awaited. It is never stamped before the tick.
//
// While the paths are slow, it is made just before the last cut, a whole [lead] early. The shortest changes
// that are in time for that cut ride in it, and the others wait a tick more, so no keeper has to wait for a segment.
const (
	// usualHeadStart is the most on ordinary paths. By then the last segment has had its [stream.Detour].
	usualHeadStart = lead - stream.Detour - lookAgain
	// lookAgain is how often a leader looks whether the segments have arrived, in its usual head start.
	lookAgain = 10 * time.Millisecond
	// spareHeadStart is for a lodging that is slower than the last, or that a successor must repeat.
	spareHeadStart = 80 * time.Millisecond
	// resentWithin is for how long after a fail-over clients send again what they gave the dead leader. They do so after a
	// quarter of a second. So a statement that is made sooner than that before its tick would lack changes that were in time.
	resentWithin = 500 * time.Millisecond
)

// issueEarly makes the statement of the next tick, which is so far off, if it is time for that.
func (r *Replica) issueEarly(tick int64, left time.Duration) {
	g := r.leading
	takes := max(r.quorumTrip(), g.term.Takes())
	if g.term.Takes() == 0 && g.term.Relays != nil {
		_, takes = r.root.Quickest(g.term.Roster.Threshold) // a new leader has yet to lodge a draft
	}
	slow, headStart := r.pathsAreSlow() || r.quorumTrip() >= timing.SlowPaths, min(takes, usualHeadStart)
	if slow {
		headStart = lead
	} else if g.term.Relays != nil {
		spare := spareHeadStart * min(r.config.Interval, time.Second) / time.Second // or between quick ticks no change would be in time
		headStart = min(takes+max(spare, lookAgain), lead-lookAgain)                // after the last cut
	}
	if !slow && r.top().Number == g.inherited && r.now.Sub(g.opensAt) < resentWithin {
		headStart = min(headStart, usualHeadStart)
	}
	headStart = min(headStart, r.config.Interval/2)
	switch {
	case left > headStart:
		r.due(r.now.Add(left - headStart))
	case r.awaitsSegment(slow):
		r.due(r.now.Add(lookAgain))
	default:
		if r.pathsAreSlow() {
			g.term.ExpectSlow()
		}
		r.issue(tick)
	}
}

func (r *Replica) pathsAreSlow() bool {
	g := r.leading
	if g.term.Takes() >= timing.SlowPaths {
		return true
	}
	if len(r.pending) == 0 || r.pending[0].certificate != nil {
		return false
	}
	waited := min(r.stalledFor(), r.now.Sub(g.opensAt))
	if l := r.pending[0]; l.Number <= g.inherited+1 {
		waited -= l.lodgingTook // a new leader's first statement was not lodged ahead of its tick
	}
	return waited >= timing.SlowPaths
}

// mayName reports whether a draft may now name a segment. In a large roster it need not wait for one that nobody confirms:
// each witness answers once it has both, and most have the segment much sooner than the last.
func (r *Replica) mayName(s segment, slow bool) bool {
	_, known := s.ArrivesIn(r.now)
	return s.Arrived(r.now) || known && !slow && r.leading.term.Relays != nil
}

// awaitsSegment reports whether a segment is on its way that may well arrive by the tick, and is worth that wait.
//
// In a busy zone only a tick's first is, until 150 ms before the tick. A draft that waited for the later ones would be lodged late. One that
// went without the first would be nearly empty. The next would be twice as large, and so slow that the third would go without it again.
func (r *Replica) awaitsSegment(slow bool) bool {
	a, now := &r.leading.ahead, r.now
	i := slices.IndexFunc(a.segments, func(s segment) bool { return !r.mayName(s, slow) })
	if i < 0 || slices.ContainsFunc(a.segments[:i], func(s segment) bool { return s.early > 0 }) {
		return false
	}
	next := a.segments[i]
	return !slow && a.overdue(now) <= next.early/2 || next.Age(now) < stream.Transit && i == 0
}

// untilTick returns how long it is until a statement's tick. One that is over
// an interval away was set by a wrong clock, and is not waited for.
func (r *Replica) untilTick(tick int64) time.Duration {
	if left := time.Duration(tick - r.env.Clock.Wall().UnixNano()); left > 0 && left <= r.config.Interval {
		return left
	}
	return 0
}
