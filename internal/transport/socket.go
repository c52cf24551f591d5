package transport

import (
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/wire"
)

// A probe is a packet of one byte and a nonce, and its echo is the same with
// another first byte. QUIC starts no packet with either. An echo is no larger
// than its probe and is never answered, so neither can amplify an attack.
const (
	probeByte = 0x01
	echoByte  = 0x02
	probeSize = 1 + len(nonce{})

	probeTimeout = 10 * time.Second
	maxProbes    = 1 << 16 // awaiting an echo
)

// A nonce cannot be guessed, so no peer can seem nearer than it is.
type nonce [16]byte

type probe struct {
	peer    *peer
	to      netip.AddrPort
	at      time.Time
	purpose purpose
}

type purpose int

const (
	forDialler purpose = iota
	forMachine
	forLetter
)

// probe sends the peer a probe, at that address.
func (p *peer) probe(to netip.AddrPort, why purpose) {
	var n nonce
	rand.Read(n[:])
	t, now := p.t, time.Now()
	t.mu.Lock()
	possible := to.IsValid() && len(t.probes) < maxProbes
	if possible {
		t.probes[n] = probe{p, to, now, why}
	}
	t.mu.Unlock()
	if !possible {
		return
	}
	if p.silent.IsZero() && why != forLetter {
		p.silent = now
	}
	t.socket.write(append([]byte{probeByte}, n[:]...), to)
}

func (t *Transport) echoed(n nonce) {
	now := time.Now()
	t.mu.Lock()
	sent, ok := t.probes[n]
	delete(t.probes, n)
	t.mu.Unlock()
	if !ok {
		return
	}
	sent.peer.use(func(p *peer) {
		if sent.purpose == forLetter {
			p.release(sent.to, now)
		} else {
			p.echoed(sent.at, now)
		}
		if sent.purpose == forMachine {
			p.hand(&wire.Echo{RoundTrip: now.Sub(sent.at)})
		}
	})
}

// receive takes a packet that is not QUIC's. It runs on the socket's only reader,
// so it must not wait or keep packet. It reports whether the reader can save
// wake-ups by letting the next packets gather.
func (t *Transport) receive(packet []byte, from netip.AddrPort) (moreComing bool) {
	switch kind := packet[0]; {
	case kind == expressByte:
		t.receiveExpress(packet, from)
	case kind == unknownByte:
		t.receiveUnknown(packet)
	case kind == questionByte || kind == answerByte:
		t.receiveLetter(packet, from)
	case kind == probeByte && len(packet) == probeSize:
		packet[0] = echoByte
		t.socket.reply(packet, from)
	case kind == echoByte && len(packet) == probeSize:
		t.echoed(nonce(packet[1:]))
	}
	return false
}

// A socket is what QUIC sees of the UDP socket: the packets whose first byte
// has one of its top two bits set.
//
// It is no more than a [net.PacketConn] on purpose. QUIC would use a real socket's
// other methods for ECN and batching, which cost more than they save on
// connections that carry a few packets a second.
type socket struct {
	port    *port
	address net.Addr
	replies *rate.Limiter
	other   func([]byte, netip.AddrPort) (moreComing bool) // gets the rest
	opened  chan struct{}                                  // until it is closed, packets wait in the kernel
	open    func()

	packetsSent, bytesSent, bytesReceived atomic.Uint64
}

const (
	maxPacket    = 1452    // the most that is read of one
	socketBuffer = 7 << 20 // asked for each way; the kernel may allow less
)

func openSocket(address string, other func([]byte, netip.AddrPort) bool) (*socket, error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	udp := c.(*net.UDPConn)
	udp.SetReadBuffer(socketBuffer)
	udp.SetWriteBuffer(socketBuffer)
	s := &socket{address: udp.LocalAddr(), replies: rate.NewLimiter(20_000, 20_000), other: other, opened: make(chan struct{})}
	s.open = sync.OnceFunc(func() { close(s.opened) })
	s.port, err = openPort(udp)
	return s, err
}

func (s *socket) LocalAddr() net.Addr               { return s.address }
func (s *socket) Close() error                      { return s.port.Close() }
func (s *socket) SetDeadline(t time.Time) error     { return s.SetReadDeadline(t) }
func (s *socket) SetReadDeadline(t time.Time) error { return s.port.SetReadDeadline(t) }

// Writes never wait, and the buffers are set already. QUIC complains if it cannot ask.
func (*socket) SetWriteDeadline(time.Time) error { return nil }
func (*socket) SetReadBuffer(int) error          { return nil }
func (*socket) SetWriteBuffer(int) error         { return nil }

func (s *socket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	<-s.opened
	for moreComing := false; ; {
		packet, from, err := s.port.read(moreComing)
		if err != nil {
			return 0, nil, err
		}
		s.bytesReceived.Add(uint64(len(packet)))
		if len(packet) > 0 && packet[0]>>6 != 0 {
			return copy(buffer, packet), net.UDPAddrFromAddrPort(from), nil
		}
		moreComing = len(packet) > 0 && s.other(packet, from)
	}
}

// reply answers a packet that could have come from anyone.
func (s *socket) reply(packet []byte, to netip.AddrPort) {
	if s.replies.Allow() {
		s.write(packet, to)
	}
}

func (s *socket) WriteTo(packet []byte, to net.Addr) (int, error) {
	s.write(packet, to.(*net.UDPAddr).AddrPort())
	return len(packet), nil
}

func (s *socket) write(packet []byte, to netip.AddrPort) { s.writeMany(packet, len(packet), to) }

// writeMany sends packets that lie end to end and each have that size. It treats an
// error, such as a missing route or a firewall's refusal, as their loss. QUIC
// would end the connection over it.
func (s *socket) writeMany(packets []byte, size int, to netip.AddrPort) {
	s.port.write(packets, size, unmap(to))
	s.packetsSent.Add(uint64(len(packets) / size))
	s.bytesSent.Add(uint64(len(packets)))
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
