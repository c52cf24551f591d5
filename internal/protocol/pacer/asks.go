package pacer

import (
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A leader that is behind with its reading takes answered witnesses for silent. To ask them again would put it
// further behind, until it did nothing else. So while messages wait, it reads readsPerAsk of them for each ask
// that it sends, and catches up. A flood can slow its asks by that factor, and cannot stop them.
const readsPerAsk = 2

// reading is how a replica's asks compare with what it has read.
type reading struct {
	behind bool // the last burst was about as long as one can be
	owed   int  // how many messages it must read before it asks again, while it is behind
}

// NoteBurst takes the number of messages that the replica has read since the last call.
func (p *Pacer) NoteBurst(messages int) {
	p.behind = messages >= core.MaxBurst*3/4 // a replica's own callers take places in it too
	p.owed = max(p.owed-messages, 0)
	if !p.behind {
		p.owed = 0
	}
}

// IsBehind reports whether messages wait to be read.
func (p *Pacer) IsBehind() bool { return p.behind }

// AskAt is [Pacer.ReadyAt] for a message that will be answered. ready says that the time has come.
func (p *Pacer) AskAt(priority Priority) (at time.Time, ready bool) {
	at = p.ReadyAt(priority)
	if !at.Equal(p.goneAt) {
		return at, false
	}
	if p.behind && p.owed > 0 {
		return at.Add(time.Millisecond), false // the next burst comes sooner, if there is one
	}
	return at, true
}

// Ask is [Pacer.Send] for such a message.
func (p *Pacer) Ask(m wire.Message, to ...core.Peer) {
	p.Send(m, to...)
	if p.behind {
		p.owed += readsPerAsk * len(to)
	}
}
