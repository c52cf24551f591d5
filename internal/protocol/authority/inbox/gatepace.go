package inbox

import (
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
)

// A slow processor, or a signed zone, lets the gate pass far fewer changes than [maxRate]. A change that waited for it
// for longer than its request would cost as much as any other, and confirm nothing. So a replica takes no more of a token's
// changes than the leader will get to within gateWithin, at the pace at which it has just taken that token's others.
// The tokens take turns at the gate, so one token's pace says nothing of another's.
const (
	gateWithin = 500 * time.Millisecond
	// paceSlack is how many more it counts as taken, since the first few of a rush show no pace. The tokens share it, and each has leastSlack.
	paceSlack, leastSlack = 256, 8
)

// A gatePace is how fast the leader takes the changes of one replica's inbox.
type gatePace struct {
	ledSince time.Time             // when the present leader began to take them
	takenAt  time.Time             // when it last took one
	reached  map[lane]uint64       // the newest request that it has taken
	byToken  map[string]*tokenPace // of those that had a small change waiting at the last measure
}

// A tokenPace is the part of a [gatePace] that is one token's.
type tokenPace struct {
	passed  int           // how many requests before the newest it has not taken: their refusals may take seconds to become final
	changes int           // it has taken so many, with the slack,
	within  time.Duration // in this time; 0 if it is not known to be behind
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

// measure goes by each token's oldest small change that the gate has yet to reach, since it is done with all that were ahead of that.
// The time before this leader, and after the last change that it took, does not count, so a fail-over is not taken for a slow gate.
func (p *gatePace) measure(requests []*Request, tokens int) {
	p.byToken = map[string]*tokenPace{}
	for _, q := range requests {
		if q.taken || q.data != nil {
			continue
		}
		own := p.byToken[q.change.Token]
		if own == nil {
			own = new(tokenPace)
			p.byToken[q.change.Token] = own
		}
		if q.number < p.reached[laneOf(q)] {
			own.passed++
		} else if own.changes == 0 {
			own.changes = q.ahead + slackAmong(tokens)
			own.within = max(0, min(p.takenAt.Sub(q.cameAt), p.takenAt.Sub(p.ledSince)))
		}
	}
}

func slackAmong(tokens int) int { return max(paceSlack/max(tokens, 1), leastSlack) }

// paceOf returns a token's pace, and how many of its changes still wait for the gate.
func (b *Inbox) paceOf(token string) (pace tokenPace, unreached int) {
	if own := b.pace.byToken[token]; own != nil {
		pace = *own
	}
	return pace, max(0, b.byToken[token].Count-pace.passed)
}

// isGateTooSlowFor reports whether the leader would need over [gateWithin] for the changes that a token has waiting.
func (b *Inbox) isGateTooSlowFor(token string) bool {
	pace, unreached := b.paceOf(token)
	return unreached > slackAmong(len(b.byToken)) && time.Duration(unreached)*pace.within > time.Duration(pace.changes)*gateWithin
}
