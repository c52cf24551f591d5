package authority

import (
	"slices"
	"time"
)

// A slow processor, or a signed zone, lets the gate pass far fewer changes than [maxRate]. A change that waited for it
// for longer than its request would cost as much as any other, and confirm nothing. So a replica takes no more
// changes than the leader will get to within gateWithin, at the pace at which it has just taken others.
const (
	gateWithin = 500 * time.Millisecond
	// paceSlack is how many more it counts as taken, since the first few of a rush show no pace.
	paceSlack = 256
)

// A gatePace is how fast the leader takes the changes of one replica's inbox.
type gatePace struct {
	ledSince time.Time     // when the present leader began to take them
	takenAt  time.Time     // when it last took one
	changes  int           // it has taken so many, with [paceSlack],
	within   time.Duration // in this time; 0 if it is not known to be behind
}

// measure goes by the oldest small change that the leader has yet to take, since all that were ahead of it have been.
// The time before this leader, and after the last of those, does not count, so a fail-over is not taken for a slow gate.
func (p *gatePace) measure(requests []*request) {
	p.within = 0
	i := slices.IndexFunc(requests, func(q *request) bool { return !q.taken && q.data == nil })
	if i >= 0 {
		p.changes = requests[i].ahead + paceSlack
		p.within = max(0, min(p.takenAt.Sub(requests[i].cameAt), p.takenAt.Sub(p.ledSince)))
	}
}

// isOutrunBy reports whether the leader would need over [gateWithin] for so many changes.
func (p *gatePace) isOutrunBy(changes int) bool {
	return changes > paceSlack && time.Duration(changes)*p.within > time.Duration(p.changes)*gateWithin
}
