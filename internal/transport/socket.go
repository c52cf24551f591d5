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
// so it must not wait or keep packet.
func (t *Transport) receive(packet []byte, from netip.AddrPort) {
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
}

// A socket is what QUIC sees of the UDP socket: the packets whose first byte
// has one of its top two bits set.
//
// It has only the methods of a [net.PacketConn] on purpose. QUIC would use the
// others for ECN and batching, which cost more than they save on connections
// that carry a few packets a second.
type socket struct {
	net.PacketConn
	udp     *net.UDPConn
	calls   *socketCalls
	replies *rate.Limiter
	other   func([]byte, netip.AddrPort) // gets the rest
	opened  chan struct{}                // until it is closed, packets wait in the kernel
	open    func()

	packetsSent, bytesSent, bytesReceived atomic.Uint64
}

func openSocket(address string, other func([]byte, netip.AddrPort)) (*socket, error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	udp := c.(*net.UDPConn)
	s := &socket{
		PacketConn: c, udp: udp, calls: newSocketCalls(udp),
		replies: rate.NewLimiter(20_000, 20_000), other: other, opened: make(chan struct{}),
	}
	s.open = sync.OnceFunc(func() { close(s.opened) })
	return s, nil
}

func (s *socket) SetReadBuffer(n int) error  { return s.udp.SetReadBuffer(n) }
func (s *socket) SetWriteBuffer(n int) error { return s.udp.SetWriteBuffer(n) }

func (s *socket) ReadFrom(packet []byte) (int, net.Addr, error) {
	<-s.opened
	for {
		n, from, err := s.calls.read(packet)
		if err != nil {
			return 0, nil, err
		}
		s.bytesReceived.Add(uint64(n))
		if n > 0 && packet[0]>>6 != 0 {
			return n, net.UDPAddrFromAddrPort(from), nil
		} else if n > 0 {
			s.other(packet[:n], from)
		}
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

// write treats an error, such as a missing route or a firewall's refusal, as a
// lost packet. QUIC would end the connection over it.
func (s *socket) write(packet []byte, to netip.AddrPort) {
	s.calls.write(packet, unmap(to))
	s.packetsSent.Add(1)
	s.bytesSent.Add(uint64(len(packet)))
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
