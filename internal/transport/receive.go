package transport

import (
	"context"
	"errors"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/time/rate"

	"halden.example/halden/internal/wire"
)

// An intake is the part of a [peer] that bounds what its messages can cost.
type intake struct {
	allowance    [2]*rate.Limiter // for the Bulk lane and for the others
	backlog      []wire.Message   // waiting for room in the inbox
	shutOutUntil time.Time
}

// serve reads c's streams until it ends. It takes the peer's lock itself.
func (c *conn) serve() {
	for {
		stream, err := c.AcceptUniStream(context.Background())
		if err != nil {
			break
		}
		go c.readStream(stream)
	}
	<-c.Context().Done()
	c.peer.use(func(p *peer) { p.lose(c, context.Cause(c.Context())) })
}

// readStream takes the peer's lock itself.
func (c *conn) readStream(stream *quic.ReceiveStream) {
	// A lane lasts as long as its connection.
	defer c.CloseWithError(codeDone, "a stream has ended")
	p := c.peer
	var header [headerSize]byte
	for {
		data, err := readFrame(stream, &header)
		if _, oversized := errors.AsType[oversizedError](err); oversized {
			p.use(func(p *peer) { p.shutOut(err, time.Now()) })
		}
		if err != nil {
			return
		}
		now, lane := time.Now(), wire.Stream
		p.mu.Lock()
		m := c.take(data, now)
		if m != nil {
			lane = wire.LaneOf(m)
		}
		wait := p.limiter(lane).ReserveN(now, cost(data)).DelayFrom(now)
		p.mu.Unlock()
		// While this reader waits, QUIC holds back the sender, and the machine
		// hears from everyone else.
		if time.Sleep(wait); m != nil && !p.deliver(m) {
			return
		}
	}
}

// take notes that a message has come, and returns it if it is for the machine.
func (c *conn) take(data []byte, now time.Time) wire.Message {
	p := c.peer
	if now.Before(p.shutOutUntil) {
		return nil
	}
	c.used, c.confirmed = now, true
	p.heard(now)
	if isKeep(data) {
		c.theyKeep = data[1] != 0
		return nil
	}
	m, err := wire.Decode(data)
	if err != nil {
		p.shutOut(err, now)
	}
	return m
}

func (p *peer) inbox() chan<- Delivery {
	if p.name.IsReplica() && p.t.self.IsReplica() {
		return p.t.urgent
	}
	return p.t.inbox
}

// deliver waits its turn for the inbox, and reports false if the transport has
// closed. The peer's lock must not be held.
func (p *peer) deliver(m wire.Message) bool {
	select {
	case p.inbox() <- Delivery{p.name, m}:
		return true
	case <-p.t.ctx.Done():
		return false
	}
}

// hand is deliver for the socket's only reader, which cannot wait. When the inbox
// is full, each peer's messages wait apart, so that a flood loses only its own.
func (p *peer) hand(m wire.Message) {
	if len(p.backlog) > 0 {
		if len(p.backlog) < p.limiter(wire.Datagram).Burst()/32 {
			p.backlog = append(p.backlog, m)
		}
		return
	}
	select {
	case p.inbox() <- Delivery{p.name, m}:
		return
	default:
	}
	p.backlog = append(p.backlog, m)
	go func() {
		for m != nil && p.deliver(m) {
			p.mu.Lock()
			if m, p.backlog = nil, p.backlog[1:]; len(p.backlog) > 0 {
				m = p.backlog[0]
			} else {
				p.backlog = nil
			}
			p.mu.Unlock()
		}
	}()
}

// cost returns what a message takes from a peer's allowance.
func cost(data []byte) int { return 1 + len(data)>>12 }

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
// refuses it for a while.
func (p *peer) shutOut(err error, now time.Time) {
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
