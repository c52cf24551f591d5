package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// A peer is all that the transport knows of another node. Its methods, and those
// of its connections, need its lock, unless they say otherwise.
type peer struct {
	t    *Transport
	name core.Peer

	mu        sync.Mutex
	forgotten bool // it is no longer among the transport's peers
	restless  bool // it is due to be swept soon
	kept      bool
	used      time.Time // when it last had a connection or a message to send

	conns  []*conn              // the newest is last
	queues [wire.Bulk + 1]queue // that of the Datagram lane stays empty
	// recent holds the last messages that were written. If their connection turns
	// out to have been dead, they are sent again on the next.
	recent queue

	dialler
	correspondence
	intake
}

func newPeer(t *Transport, name core.Peer) *peer {
	p := &peer{t: t, name: name}
	if name.IsReplica() {
		p.address = strings.TrimPrefix(string(name), "@")
		if addr, err := netip.ParseAddrPort(p.address); err == nil {
			p.addr = unmap(addr)
		}
	}
	return p
}

// use takes the lock and calls f, unless p has been forgotten.
func (p *peer) use(f func(*peer)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.forgotten {
		return false
	}
	f(p)
	return true
}

// current returns the connection on which to send, or nil.
func (p *peer) current() *conn {
	for _, c := range slices.Backward(p.conns) {
		if !c.closing {
			return c
		}
	}
	return nil
}

func (p *peer) send(m outgoing) {
	p.used = m.at
	// A machine asks again while it waits, but one copy is enough when the
	// connection comes.
	if c, q := p.current(), &p.queues[m.lane]; (c == nil || c.mute) && !q.empty() {
		if last := &q.messages[len(q.messages)-1]; bytes.Equal(last.frame, m.frame) {
			last.at = m.at
			p.flush(m.at)
			return
		}
	}
	p.t.dropped.Add(p.queues[m.lane].push(m))
	p.flush(m.at)
}

// waiting reports whether there are messages to send.
func (p *peer) waiting() bool {
	return slices.ContainsFunc(p.queues[:], func(q queue) bool { return !q.empty() })
}

// flush gets the queued messages moving, if it can.
func (p *peer) flush(now time.Time) {
	c := p.current()
	if p.waiting() || c == nil && p.kept {
		p.stir()
	}
	if c == nil {
		if p.failures == 0 && p.abandon == nil && (p.kept || p.waiting()) {
			p.resolve(now)
			p.dial(now)
		} else {
			p.seek(now)
		}
		return
	}
	if c.mute && !c.acknowledged() {
		p.seek(now)
		return
	}
	for lane := range p.queues {
		if p.queues[lane].empty() {
			continue
		}
		c.used, c.spoke, c.streamed = now, now, now
		if c.expectAck(now); !c.writing[lane] {
			c.writing[lane] = true
			go c.write(wire.Lane(lane))
		}
	}
}

// next takes the message that a lane should write now.
func (p *peer) next(lane wire.Lane) (outgoing, bool) {
	q := &p.queues[lane]
	if p.t.dropped.Add(q.expire(time.Now())); q.empty() {
		return outgoing{}, false
	}
	m := q.pop()
	if lane != wire.Bulk {
		p.remember(m)
	}
	return m, true
}

func (p *peer) remember(m outgoing) {
	if p.recent.expire(m.at); len(p.recent.messages) == 32 {
		p.recent.pop()
	}
	p.recent.push(m)
}

// ping tells the far end whether this one keeps the connection.
func (p *peer) ping(now time.Time) {
	p.send(outgoing{keepFrames[p.kept], wire.Stream, now})
}

func (p *peer) keep(kept bool, now time.Time) {
	if kept == p.kept {
		return
	}
	if p.kept = kept; p.current() != nil {
		p.ping(now)
	} else {
		p.flush(now)
	}
}

// adopt starts to use a new connection, whichever end dialled it.
//
// The newest connection always wins, because the peer may have restarted. But
// when both ends dial at once, they may differ on which is the newest. So only
// the end with the lower name closes the others at once. The other end gives it
// time to, and falls back on the one that is left.
func (p *peer) adopt(c *conn) {
	if err := p.t.identity.check(p.name, c.key); err != nil || p.t.ctx.Err() != nil {
		c.close(codeRefused, "no longer admitted") // since the handshake began
		return
	}
	for i, old := range p.conns {
		if p.t.self < p.name || i < len(p.conns)-1 {
			old.close(codeDone, "replaced")
		}
	}
	if !p.addr.IsValid() || p.address == "" {
		p.addr = c.remote
	}
	c.peer, p.conns = p, append(p.conns, c)
	p.t.connections.Add(1)
	p.t.mu.Lock()
	p.t.sessions[c.in], p.t.sessions[c.out] = c, c
	p.t.mu.Unlock()
	go c.serve()
	p.stir()
	p.switched(c.born)
}

// lose forgets a connection that has ended.
func (p *peer) lose(c *conn, cause error) {
	now := time.Now()
	newest := p.conns[len(p.conns)-1] == c
	p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c })
	p.t.connections.Add(-1)
	p.t.mu.Lock()
	delete(p.t.sessions, c.in)
	delete(p.t.sessions, c.out)
	p.t.mu.Unlock()
	p.used = now
	if p.current() == nil {
		p.ended(c, cause, now)
	}
	if newest {
		p.switched(now)
	}
}

// switched starts afresh after the connection to use has changed.
func (p *peer) switched(now time.Time) {
	unsent := p.queues[wire.Stream]
	p.queues[wire.Stream] = queue{}
	for _, m := range slices.Concat(p.recent.messages, unsent.messages) {
		if !isKeep(m.frame[headerSize:]) && !m.stale(now) {
			p.t.dropped.Add(p.queues[wire.Stream].push(m))
		}
	}
	p.recent = queue{}
	if p.kept && p.current() != nil {
		p.ping(now)
	} else {
		p.flush(now)
	}
}
