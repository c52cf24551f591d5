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

// An outbox holds the one message that is on its way to many witnesses.
type outbox struct {
	pacer   *pacer.Pacer
	clock   core.Clock
	since   time.Time
	message wire.Message
	rest    []core.Peer
}

// hasRoom reports whether [outbox.send] may be called, for something of that priority.
func (o *outbox) hasRoom(p pacer.Priority) bool { return len(o.rest) == 0 && o.pacer.Ready(p) }

// roomAt returns when to ask again, if there is no room.
func (o *outbox) roomAt(p pacer.Priority) time.Time {
	if len(o.rest) > 0 {
		p = o.priority()
	}
	return o.pacer.ReadyAt(p).Add(time.Millisecond)
}

func (o *outbox) priority() pacer.Priority {
	if o.clock.Now().Sub(o.since) < yieldsFor {
		return pacer.Answer
	}
	return pacer.Change
}

func (o *outbox) send(m wire.Message, to []core.Peer) {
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
