package full

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/wire"
)

// A deposit is 380 KB for a panel, and comes during the next round. So it goes to sliceSize witnesses at a time, behind that round's asks.
const sliceSize = 32

// An outbox holds the one message that is on its way to many witnesses.
type outbox struct {
	pacer   *pacer.Pacer
	message wire.Message
	rest    []core.Peer
}

// hasRoom reports whether [outbox.send] may be called, for something of that priority.
func (o *outbox) hasRoom(p pacer.Priority) bool { return len(o.rest) == 0 && o.pacer.Ready(p) }

// roomAt returns when to ask again, if there is no room.
func (o *outbox) roomAt(p pacer.Priority) time.Time { return o.pacer.ReadyAt(p).Add(time.Millisecond) }

func (o *outbox) send(m wire.Message, to []core.Peer) {
	o.message, o.rest = m, to
	o.flush()
}

// flush sends what the link has room for, and returns when it will have more.
func (o *outbox) flush() time.Time {
	for len(o.rest) > 0 {
		if !o.pacer.Ready(pacer.Change) {
			return o.pacer.ReadyAt(pacer.Change)
		}
		n := min(len(o.rest), sliceSize)
		o.pacer.Send(o.message, o.rest[:n]...)
		o.rest = o.rest[n:]
	}
	return core.Never
}
