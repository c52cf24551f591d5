package inbox

import (
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/wire"
)

// A slow processor, or a signed zone, lets the gate pass far fewer changes than [maxRate]. A change that waited for it
// for longer than its request would cost as much as any other, and confirm nothing. So a replica takes no more of a token's
// changes than the leader will get to within gateWithin, at the pace at which it has just taken that token's others.
// The tokens take turns at the gate, and so do a token's short and longer changes. So each such lane has its own pace.
const (
	gateWithin = 500 * time.Millisecond
	// paceSlack is how many more it counts as taken, since the first few of a rush show no pace. The lanes share it, and each has leastSlack.
	paceSlack, leastSlack = 256, 8
)

// A gatePace is how fast the leader takes the changes of one replica's inbox.
type gatePace struct {
	ledSince time.Time          // when the present leader began to take them
	takenAt  time.Time          // when it last took one
	reached  map[lane]uint64    // the newest request that it has taken
	byLane   map[lane]*lanePace // of those that had a small change waiting at the last measure
}

// A lanePace is the part of a [gatePace] that is one lane's.
type lanePace struct {
	passed  int           // how many requests before the newest it has not taken: their refusals may take seconds to become final
	changes int           // it has taken so many, with the slack,
	within  time.Duration // in this time; 0 if it is not known to be behind
}

// The gate reaches the changes of one lane in their order.
type lane struct {
	token   string
	isShort bool
}

func laneOf(c *wire.Change) lane { return lane{c.Token, intake.IsShort(c)} }

// noteTaken is for the first request of a change.
func (p *gatePace) noteTaken(q *Request, now time.Time) {
	if p.reached == nil {
		p.reached = map[lane]uint64{}
	}
	p.takenAt = now
	// A longer change hardly passes a short one, so the gate has reached those too. They may all have been refused.
	for _, l := range []lane{laneOf(&q.change), {q.change.Token, true}} {
		p.reached[l] = max(p.reached[l], q.number)
	}
}

// measure goes by each lane's oldest small change that the gate has yet to reach, since it is done with all that were ahead of that.
// The time before this leader, and after the last change that it took, does not count, so a fail-over is not taken for a slow gate.
func (p *gatePace) measure(requests []*Request, lanes int) {
	p.byLane = map[lane]*lanePace{}
	for _, q := range requests {
		if q.taken || q.data != nil {
			continue
		}
		own := p.byLane[laneOf(&q.change)]
		if own == nil {
			own = new(lanePace)
			p.byLane[laneOf(&q.change)] = own
		}
		if q.number < p.reached[laneOf(&q.change)] {
			own.passed++
		} else if own.changes == 0 {
			own.changes = q.ahead + slackAmong(lanes)
			own.within = max(0, min(p.takenAt.Sub(q.cameAt), p.takenAt.Sub(p.ledSince)))
		}
	}
}

func slackAmong(lanes int) int { return max(paceSlack/max(lanes, 1), leastSlack) }

// paceOf returns a lane's pace, and how many of its changes still wait for the gate.
func (b *Inbox) paceOf(l lane) (pace lanePace, unreached int) {
	if own := b.pace.byLane[l]; own != nil {
		pace = *own
	}
	return pace, max(0, b.byLane[l]-pace.passed)
}

// isGateTooSlowFor reports whether the leader would need over [gateWithin] for the changes that wait in the lane of c.
func (b *Inbox) isGateTooSlowFor(c *wire.Change) bool {
	pace, unreached := b.paceOf(laneOf(c))
	return unreached > slackAmong(len(b.byLane)) && time.Duration(unreached)*pace.within > time.Duration(pace.changes)*gateWithin
}
