package transport

import (
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/protocol/wire"
)

// An intake is the part of a [peer] that bounds what its messages can cost.
type intake struct {
	allowance    *rate.Limiter  // messages, of which a large one counts as several
	backlog      []wire.Message // waiting for room in the inbox
	shutOutUntil time.Time
}

func newIntake(bothReplicas bool) intake {
	perSecond := 1000
	if bothReplicas {
		perSecond *= 50 // every change that clients submit passes here
	}
	return intake{allowance: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
}

// allows reports whether the peer may begin another message of that length.
func (p *peer) allows(length int, now time.Time) bool {
	return len(p.backlog) < p.allowance.Burst()/32 && p.allowance.AllowN(now, 1+length>>13)
}

func (p *peer) inbox() chan<- Delivery {
	if p.bothReplicas() {
		return p.t.urgent
	}
	return p.t.inbox
}

// hand passes m to the machine without waiting. When the inbox is full, each
// peer's messages wait apart, so that a flood loses only its own.
func (p *peer) hand(m wire.Message) {
	if len(p.backlog) == 0 {
		select {
		case p.inbox() <- Delivery{p.name, m}:
			return
		default:
			go p.handBacklog(m)
		}
	}
	p.backlog = append(p.backlog, m)
}

// handBacklog, whose first message is m, takes the lock itself.
func (p *peer) handBacklog(m wire.Message) {
	for m != nil {
		select {
		case p.inbox() <- Delivery{p.name, m}:
		case <-p.t.closed:
			return
		}
		p.mu.Lock()
		if m, p.backlog = nil, p.backlog[1:]; len(p.backlog) > 0 {
			m = p.backlog[0]
		} else {
			p.backlog = nil
		}
		p.mu.Unlock()
	}
}

// shutOut stops listening, for a while, to a peer that has broken the protocol.
func (p *peer) shutOut(err error, now time.Time) {
	p.t.warn("shutting out a peer for a malformed message", "peer", p.name, "error", err)
	p.t.malformed.Add(1)
	p.forgetAssemblies()
	if p.shutOutUntil = now.Add(10 * time.Second); p.name.IsReplica() {
		p.shutOutUntil = now.Add(time.Second) // there is no doing without them
	}
}
