package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/node/slack"
)

const (
	maxPacket    = 1452    // the most that is read of one
	maxRun       = 48      // packets that the kernel takes in one write
	socketBuffer = 7 << 20 // asked for each way; the kernel may allow less

	// doze is how long packets may gather, and so the most that one of them can lose.
	// In a lull they may gather for a nap.
	doze, nap = 2 * time.Millisecond, 12 * time.Millisecond

	// In a flood the reader never waits, and would keep the only processor from the machine.
	rouseEvery = 256 // packets
)

// A socket is the node's UDP socket, and the count of what has passed it.
type socket struct {
	port    *port
	address net.Addr
	replies *rate.Limiter
	opened  time.Time
	lull    atomic.Int64 // how long after that it ends

	packetsSent, bytesSent, bytesReceived atomic.Uint64
}

func openSocket(address string) (*socket, error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	udp := c.(*net.UDPConn)
	udp.SetReadBuffer(socketBuffer)
	udp.SetWriteBuffer(socketBuffer)
	s := &socket{address: udp.LocalAddr(), replies: rate.NewLimiter(2000, 2000), opened: time.Now()}
	s.port, err = openPort(udp)
	return s, err
}

// serve hands each packet to receive, until the socket is closed. That reports
// whether more of a message is coming. Then, and whenever packets come thick and
// fast, the reader saves wake-ups by letting the next ones gather.
func (s *socket) serve(receive func(packet []byte, from netip.AddrPort) (moreComing bool)) {
	var last, beforeLast time.Time // when packets were read
	for gather, count := time.Duration(0), 1; ; count++ {
		packet, from, err := s.port.read(gather)
		if err != nil {
			return
		}
		if count%rouseEvery == 0 {
			slack.Rouse()
		}
		s.bytesReceived.Add(uint64(len(packet)))
		now := time.Now()
		if gather = 0; len(packet) > 0 && receive(packet, unmap(from)) || now.Sub(beforeLast) < 2*doze {
			gather = max(doze, min(s.opened.Add(time.Duration(s.lull.Load())).Sub(now), nap))
		}
		last, beforeLast = now, last
	}
}

// reply answers a packet that could have come from anyone.
func (s *socket) reply(packet []byte, to netip.AddrPort) {
	if s.replies.Allow() {
		s.write(packet, len(packet), to)
	}
}

// write sends packets that lie end to end and each have that size. It treats an
// error, such as a missing route or a firewall's refusal, as their loss.
func (s *socket) write(packets []byte, size int, to netip.AddrPort) {
	for run := range slices.Chunk(packets, maxRun*size) {
		s.port.write(run, size, to)
	}
	s.packetsSent.Add(uint64(len(packets) / size))
	s.bytesSent.Add(uint64(len(packets)))
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
