package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quic-go/quic-go"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// Why a connection was closed.
const (
	codeDone    quic.ApplicationErrorCode = iota // idle, replaced or shutting down
	codeRefused                                  // the peer is not welcome
)

// The transport's own message is a zero byte, which is no kind's tag, and whether
// the sender keeps this connection. It also serves as a keep-alive.
var keepFrames = map[bool][]byte{false: frame([]byte{0, 0}), true: frame([]byte{0, 1})}

// A conn is one QUIC connection to a peer.
type conn struct {
	*quic.Conn
	name      core.Peer
	key       ed25519.PublicKey
	born      time.Time
	keepAlive time.Duration // within a NAT's 30 s, and jittered so that only one end pings

	peer     *peer
	streams  [wire.Bulk + 1]*quic.SendStream // each belongs to its lane's writer
	writing  [wire.Bulk + 1]bool
	used     time.Time // when a message last went either way
	theyKeep bool
	closing  bool

	// QUIC does not say what has been acknowledged, but it takes a new sample of
	// the round trip, in nanoseconds, whenever something is.
	waitingSince time.Time            // zero unless an acknowledgement is due
	before       quic.ConnectionStats // at that time
	swept        quic.ConnectionStats // at the last sweep
	mute         bool                 // it is overdue, so messages are held back
}

func newConn(q *quic.Conn) *conn {
	// The handshake has already refused a bad claim.
	name, key, _ := claim(q.ConnectionState().TLS)
	now := time.Now()
	return &conn{Conn: q, name: name, key: key, born: now, used: now, keepAlive: 24*time.Second + rand.N(5*time.Second)}
}

// close ends the connection without waiting for it to end.
func (c *conn) close(code quic.ApplicationErrorCode, reason string) {
	if !c.closing {
		c.closing = true
		go c.CloseWithError(code, reason)
	}
}

// expectAck notes that something is about to be sent.
func (c *conn) expectAck(now time.Time) {
	if c.acknowledged() {
		c.waitingSince, c.before = now, c.ConnectionStats()
	}
	c.used = now
}

// acknowledged reports whether the far end has been heard to receive anything
// since expectAck. Its own packets would not show that: they also arrive when the
// path works one way only, and when our congestion window is stuck full.
func (c *conn) acknowledged() bool {
	if !c.waitingSince.IsZero() && c.ConnectionStats().LatestRTT != c.before.LatestRTT {
		c.waitingSince, c.mute = time.Time{}, false
	}
	return c.waitingSince.IsZero()
}

// watch makes up for what acknowledged cannot tell: that the acknowledgement was
// for an earlier message than the last. The last is still on its way if a writer
// is blocked, or if QUIC has retransmitted since the last sweep and heard nothing.
func (c *conn) watch(now time.Time) {
	blocked := slices.Contains(c.writing[:], true)
	if !blocked && now.Sub(c.used) > 3*time.Second {
		return
	}
	s := c.ConnectionStats()
	retransmits := s.PacketsReceived == c.swept.PacketsReceived && s.PacketsSent > c.swept.PacketsSent+1
	if c.swept = s; blocked || retransmits {
		c.expectAck(now)
	}
}

// overdue reports whether so many retransmissions have gone unanswered that the
// path is probably down.
func (c *conn) overdue(now time.Time) bool {
	return !c.acknowledged() && now.Sub(c.waitingSince) > time.Second+2*c.before.SmoothedRTT
}

// stuck reports whether the unacknowledged bytes fill the congestion window. Then
// nothing more can be sent until QUIC's next, ever later, retransmission.
func (c *conn) stuck() bool {
	s := c.ConnectionStats()
	return slices.Contains(c.writing[:], true) || s.BytesSent-c.before.BytesSent+2*maxDatagram >= s.CongestionWindow
}

// write empties a lane's queue into c, for as long as c is the one to use.
func (c *conn) write(lane wire.Lane) {
	p, t := c.peer, c.peer.t
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.current() == c && !c.mute {
		m, ok := p.next(lane)
		if !ok {
			break
		}
		p.mu.Unlock()
		err := c.writeOne(m)
		t.handedOver.Add(1)
		p.mu.Lock()
		if err != nil {
			c.close(codeDone, "cannot write")
		}
	}
	c.writing[lane] = false
}

func (c *conn) writeOne(m outgoing) (err error) {
	if m.lane == wire.Datagram {
		return c.SendDatagram(m.frame[headerSize:])
	}
	if c.streams[m.lane] == nil {
		if c.streams[m.lane], err = c.OpenUniStream(); err != nil {
			return err
		}
		// Lower goes first, retransmissions included.
		c.streams[m.lane].SetPriority(int8(m.lane), false)
	}
	_, err = c.streams[m.lane].Write(m.frame)
	return err
}

// serve reads from c until it ends.
func (c *conn) serve() {
	go func() {
		for {
			stream, err := c.AcceptUniStream(context.Background())
			if err != nil {
				return
			}
			go c.readStream(stream)
		}
	}()
	for {
		data, err := c.ReceiveDatagram(context.Background())
		if err != nil || !c.receive(data) {
			break
		}
	}
	<-c.Context().Done()
	c.peer.mu.Lock()
	defer c.peer.mu.Unlock()
	c.peer.lose(c, context.Cause(c.Context()))
}

func (c *conn) readStream(stream *quic.ReceiveStream) {
	var header [headerSize]byte
	for {
		data, err := readFrame(stream, &header)
		if _, ok := errors.AsType[oversizedError](err); ok {
			c.peer.shutOut(err)
		}
		if err != nil || !c.receive(data) {
			// A lane lasts as long as its connection.
			c.CloseWithError(codeDone, "a stream has ended")
			return
		}
	}
}

// receive takes one message, and reports whether to go on reading.
func (c *conn) receive(data []byte) bool {
	p, t := c.peer, c.peer.t
	var m wire.Message
	lane := wire.Stream
	if own := len(data) == 2 && data[0] == 0; !own {
		var err error
		if m, err = wire.Decode(data); err != nil {
			p.shutOut(err)
			return false
		}
		lane = wire.LaneOf(m)
	}
	now := time.Now()
	p.mu.Lock()
	if c.used = now; m == nil {
		c.theyKeep = data[1] != 0
	}
	p.heard(now)
	wait, shutOut := p.charge(lane, len(data), now), now.Before(p.shutOutUntil)
	p.mu.Unlock()
	if shutOut {
		return false
	}
	// While this reader waits, QUIC holds back the sender's streams and drops its
	// datagrams, and the machine hears from everyone else.
	time.Sleep(wait)
	return m == nil || t.deliver(Delivery{p.name, m})
}

func (t *Transport) deliver(d Delivery) bool {
	inbox := t.inbox
	if t.self.IsReplica() && d.From.IsReplica() {
		inbox = t.urgent
	}
	select {
	case inbox <- d:
		return true
	case <-t.ctx.Done():
		return false
	}
}
