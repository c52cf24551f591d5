package transport

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	idleTimeout = 8 * time.Second // of a connection that neither end keeps
	maxRecent   = 32
)

// A peer is all that the transport knows of another node. Its methods, and those
// of its connections, need its lock, unless they say otherwise.
type peer struct {
	t    *Transport
	name core.Peer

	mu        sync.Mutex
	forgotten bool // it is no longer among the transport's peers
	kept      bool
	used      time.Time // when it last had a connection or a message to send

	conns  []*conn // the newest is last
	queues [wire.Bulk + 1]queue
	// recent holds the last messages that were written. If their connection turns
	// out to have been dead, they are sent again on the next.
	recent queue

	dialler
	correspondence

	allowance    [2]*rate.Limiter // for the Bulk lane and for the others
	shutOutUntil time.Time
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
		if len(p.recent.messages) == maxRecent {
			p.recent.pop()
		}
		p.recent.push(m)
	}
	return m, true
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
		p.addr = unmap(c.RemoteAddr().(*net.UDPAddr).AddrPort())
	}
	c.peer, p.conns = p, append(p.conns, c)
	p.t.connections.Add(1)
	go c.serve()
	p.switched(c.born)
}

// lose forgets a connection that has ended.
func (p *peer) lose(c *conn, cause error) {
	now := time.Now()
	newest := p.conns[len(p.conns)-1] == c
	p.conns = slices.DeleteFunc(p.conns, func(other *conn) bool { return other == c })
	p.t.connections.Add(-1)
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
	unsent := p.queues
	p.queues[wire.Datagram], p.queues[wire.Stream] = queue{}, queue{}
	for _, m := range slices.Concat(p.recent.messages, unsent[wire.Datagram].messages, unsent[wire.Stream].messages) {
		if own := len(m.frame) == headerSize+2 && m.frame[headerSize] == 0; !own && !m.stale(now) {
			p.t.dropped.Add(p.queues[m.lane].push(m))
		}
	}
	p.recent = queue{}
	if p.kept && p.current() != nil {
		p.ping(now)
	} else {
		p.flush(now)
	}
}

// sweep does what is due.
func (p *peer) sweep(now time.Time) {
	p.recent.expire(now)
	for lane := range p.queues {
		p.t.dropped.Add(p.queues[lane].expire(now))
	}
	c := p.current()
	if c == nil {
		p.flush(now)
		return
	}
	c.watch(now)
	if now.Sub(c.born) > 3*time.Second {
		for _, old := range p.conns {
			if old != c {
				old.close(codeDone, "replaced")
			}
		}
	}
	switch idle := now.Sub(c.used); {
	case idle > idleTimeout && !p.kept && !c.theyKeep && !p.waiting():
		c.close(codeDone, "idle")
	case c.overdue(now):
		c.mute = c.mute || !now.Before(p.verdictAt)
		p.seek(now)
	case idle > c.keepAlive && p.kept:
		p.ping(now)
	default:
		if c.acknowledged() && now.Sub(c.born) > time.Second {
			p.failures = 0
		}
		p.flush(now)
	}
}

// forgettable reports whether nothing would be lost with p.
func (p *peer) forgettable(now time.Time) bool {
	located := p.address != "" && !p.name.IsReplica()
	return len(p.conns) == 0 && !p.kept && !located && p.abandon == nil && now.Sub(p.used) > time.Minute
}

// charge counts a message against the peer's allowance, and returns how long it
// must wait. A message costs one unit, and one more for each 4 KiB.
func (p *peer) charge(lane wire.Lane, size int, now time.Time) time.Duration {
	return p.limiter(lane).ReserveN(now, 1+size>>12).DelayFrom(now)
}

func (p *peer) limiter(lane wire.Lane) *rate.Limiter {
	i, perSecond := 0, 500
	if lane == wire.Bulk {
		i, perSecond = 1, 4000
	}
	if p.allowance[i] == nil {
		if p.name.IsReplica() && p.t.self.IsReplica() {
			perSecond *= 100 // every change that clients submit passes here
		}
		p.allowance[i] = rate.NewLimiter(rate.Limit(perSecond), 2*perSecond)
	}
	return p.allowance[i]
}

// shutOut closes the connections of a peer that has broken the protocol, and
// refuses it for a while. It takes the lock itself.
func (p *peer) shutOut(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Before(p.shutOutUntil) {
		return
	}
	p.t.log.Warn("shutting out a peer for a malformed message", "peer", p.name, "error", err)
	p.t.malformed.Add(1)
	p.shutOutUntil = now.Add(10 * time.Second)
	if p.name.IsReplica() {
		p.shutOutUntil = now.Add(time.Second) // there is no doing without them
	}
	for _, c := range p.conns {
		c.close(codeRefused, err.Error())
	}
}
