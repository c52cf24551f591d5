package authority

import (
	"slices"
	"time"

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
	// The paths count as slow if a lodging takes slowPaths, or a statement waits that long for its certificate.
	slowPaths = 550 * time.Millisecond
	// lookAgain is how often a leader looks whether the segments have arrived, in its usual head start.
	lookAgain = 10 * time.Millisecond
)

// issueEarly makes the statement of the next tick, which is so far off, if it is time for that.
func (r *Replica) issueEarly(tick int64, left time.Duration) {
	g := r.leading
	slow, headStart := r.pathsAreSlow() || r.quorumTrip() >= slowPaths, min(max(r.quorumTrip(), g.term.Takes()), usualHeadStart)
	if slow {
		headStart = lead
	} else if g.term.Relays != nil { // its changes may ride, and otherwise it waits for their segment
		headStart = min(max(r.quorumTrip(), g.term.Takes())+lookAgain, lead)
	}
	headStart = min(headStart, r.config.Interval/2)
	switch {
	case left > headStart:
		r.due(r.now.Add(left - headStart))
	case g.awaitsSegment(r.now, slow):
		r.due(r.now.Add(lookAgain))
	default:
		r.issue(tick)
	}
}

func (r *Replica) pathsAreSlow() bool {
	g := r.leading
	return g.term.Takes() >= slowPaths || min(r.stalledFor(), r.now.Sub(g.opensAt)) >= slowPaths && r.pending[0].certificate == nil
}

// awaitsSegment reports whether a segment is on its way that may well arrive by the tick, and is worth that wait.
//
// In a busy zone only a tick's first is, until 150 ms before the tick. A draft that waited for the later ones would be lodged late. One that
// went without the first would be nearly empty. The next would be twice as large, and so slow that the third would go without it again.
func (a *ahead) awaitsSegment(now time.Time, slow bool) bool {
	i := slices.IndexFunc(a.segments, func(s segment) bool { return !s.Arrived(now) })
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
