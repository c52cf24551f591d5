package inbox

import (
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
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
	ledSince time.Time       // when the present leader began to take them
	takenAt  time.Time       // when it last took one
	reached  map[lane]uint64 // the newest request that it has taken
	passed   int             // how many older ones it has not taken: their refusals may take seconds to become final
	changes  int             // it has taken so many, with [paceSlack],
	within   time.Duration   // in this time; 0 if it is not known to be behind
}

// The gate reaches the changes of one lane in their order.
type lane struct {
	token   string
	isShort bool
}

func laneOf(q *Request) lane { return lane{q.change.Token, intake.IsShort(&q.change)} }

// noteTaken is for the first request of a change.
func (p *gatePace) noteTaken(q *Request, now time.Time) {
	if p.reached == nil {
		p.reached = map[lane]uint64{}
	}
	p.takenAt = now
	p.reached[laneOf(q)] = max(p.reached[laneOf(q)], q.number)
}

// measure goes by the oldest small change that the gate has yet to reach, since it is done with all that were ahead of that.
// The time before this leader, and after the last of those, does not count, so a fail-over is not taken for a slow gate.
func (p *gatePace) measure(requests []*Request) {
	p.passed = 0
	p.changes = 0
	p.within = 0
	for _, q := range requests {
		switch {
		case q.taken || q.data != nil:
		case q.number < p.reached[laneOf(q)]:
			p.passed++
		case p.changes == 0:
			p.changes = q.ahead + paceSlack
			p.within = max(0, min(p.takenAt.Sub(q.cameAt), p.takenAt.Sub(p.ledSince)))
		}
	}
}

// unreached returns how many of the changes that are not taken still wait for the gate.
func (p *gatePace) unreached(untaken int) int { return max(0, untaken-p.passed) }

// isTooSlowFor reports whether the leader would need over [gateWithin] for those.
func (p *gatePace) isTooSlowFor(untaken int) bool {
	changes := p.unreached(untaken)
	return changes > paceSlack && time.Duration(changes)*p.within > time.Duration(p.changes)*gateWithin
}
