package transport

import (
	"crypto/ed25519"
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

func isKeep(data []byte) bool { return len(data) == 2 && data[0] == 0 }

// A conn is one QUIC connection to a peer.
type conn struct {
	*quic.Conn
	name core.Peer
	key  ed25519.PublicKey
	born time.Time
	session

	peer     *peer
	streams  [wire.Bulk + 1]*quic.SendStream // each belongs to its lane's writer
	writing  [wire.Bulk + 1]bool
	used     time.Time // when a message last went either way
	spoke    time.Time // when one was last sent
	streamed time.Time // and on a stream
	theyKeep bool
	closing  bool

	// QUIC does not say what has been acknowledged, but it takes a new sample of
	// the round trip, in nanoseconds, whenever something is.
	waitingSince time.Time            // zero unless an acknowledgement is due
	before       quic.ConnectionStats // at that time
	swept        quic.ConnectionStats // at the last sweep
	mute         bool                 // it is overdue, so messages are held back
}

func newConn(q *quic.Conn, called bool) *conn {
	// The handshake has already refused a bad claim.
	name, key, _ := claim(q.ConnectionState().TLS)
	now := time.Now()
	c := &conn{Conn: q, name: name, key: key, born: now, used: now, spoke: now}
	c.openSession(called)
	return c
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
	c.peer.stir()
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
// It reports whether to look again.
func (c *conn) watch(now time.Time) bool {
	blocked, s := slices.Contains(c.writing[:], true), c.ConnectionStats()
	retransmits := s.PacketsReceived == c.swept.PacketsReceived && s.PacketsSent > c.swept.PacketsSent+1
	if c.swept = s; blocked || retransmits {
		c.expectAck(now)
	}
	return !c.acknowledged() || now.Sub(c.streamed) < sweepEvery+4*s.SmoothedRTT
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
	return slices.Contains(c.writing[:], true) || s.BytesSent-c.before.BytesSent+2*packetSize >= s.CongestionWindow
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
