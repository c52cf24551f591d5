package full

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A search goes to the whole roster just after a fail-over, and a deposit just as the next certificate is to be held. So each goes
// to sliceSize witnesses at a time, and behind all else. After yieldsFor it goes before batches, which could keep it waiting for minutes.
const sliceSize, yieldsFor = 32, 100 * time.Millisecond

// oldPerTick bounds the deposits of old certificates, which go as batches. Each costs a witness a sync. With 2,000 witnesses, that is four certificates.
const oldPerTick = 5000

// An outbox holds the one message that is on its way to many witnesses.
type outbox struct {
	pacer   *pacer.Pacer
	clock   core.Clock
	since   time.Time
	message wire.Message
	rest    []core.Peer

	perOld time.Duration // what one such deposit takes of that
	oldAt  time.Time     // when those so far are paid for
}

// hasRoom reports whether [outbox.send] may be called, for something of that priority.
func (o *outbox) hasRoom(p pacer.Priority) bool {
	return len(o.rest) == 0 && o.pacer.Ready(p) && (p != pacer.Batch || !o.clock.Now().Before(o.oldAt))
}

// roomAt returns when to ask again, if there is no room.
func (o *outbox) roomAt(p pacer.Priority) time.Time {
	if len(o.rest) > 0 {
		p = o.priority()
	} else if p == pacer.Batch && o.clock.Now().Before(o.oldAt) {
		return o.oldAt
	}
	return o.pacer.ReadyAt(p).Add(time.Millisecond)
}

func (o *outbox) priority() pacer.Priority {
	if o.clock.Now().Sub(o.since) < yieldsFor {
		return pacer.Answer
	}
	return pacer.Change
}

func (o *outbox) send(m wire.Message, to []core.Peer, p pacer.Priority) {
	if p == pacer.Batch {
		if saved := o.clock.Now().Add(-2 * yieldsFor); o.oldAt.Before(saved) {
			o.oldAt = saved
		}
		o.oldAt = o.oldAt.Add(time.Duration(len(to)) * o.perOld)
	}
	o.message, o.rest, o.since = m, to, o.clock.Now()
	o.flush()
}

// flush sends what the link has room for, and returns when it will have more.
func (o *outbox) flush() time.Time {
	for len(o.rest) > 0 {
		if p := o.priority(); !o.pacer.Ready(p) {
			return o.pacer.ReadyAt(p)
		}
		n := min(len(o.rest), sliceSize)
		o.pacer.Send(o.message, o.rest[:n]...)
		o.rest = o.rest[n:]
	}
	return core.Never
}
