package guard

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/miekg/dns"
)

// The kernel's TCP serves the resolver's connections, with the device as a mirror between two of this machine's sockets.
// The resolver's goes from resolver:port to server:53. The guard's goes from resolver:streamPort to server:port. Each packet of
// one is written back as if it came from the other's peer.
//
// The guard does not listen, but connects when it sees a SYN, which is a simultaneous open (RFC 9293, section 3.5). So port 53
// stays the resolver's, and a firewall on the machine sees only connections that go out.

// idleTimeout is longer than the resolvers keep an idle connection, so they close first.
const idleTimeout = 2 * time.Minute

func (s *Server) reflect(p packet) {
	resolver, server := p.from.Addr(), p.to.Addr()
	switch {
	case p.from.Port() == s.streamPort:
		p.from, p.to = netip.AddrPortFrom(server, dnsPort), netip.AddrPortFrom(resolver, p.to.Port())
	case p.to.Port() != dnsPort:
		return
	case p.opensConnection():
		s.begin(func() { s.connect(p.from, server) })
		return
	default:
		p.from, p.to = netip.AddrPortFrom(server, p.from.Port()), netip.AddrPortFrom(resolver, s.streamPort)
	}
	s.device.Write(p.marshal())
}

// connect meets a connection of the resolver's, and serves it. For a repeated SYN the ports are taken, and it does nothing.
func (s *Server) connect(resolver netip.AddrPort, server netip.Addr) {
	local := net.TCPAddrFromAddrPort(netip.AddrPortFrom(resolver.Addr(), s.streamPort))
	dialer := net.Dialer{LocalAddr: local, Control: onDevice, Timeout: serverTimeout, KeepAlive: -1}
	conn, err := dialer.Dial("tcp", netip.AddrPortFrom(server, resolver.Port()).String())
	if err != nil {
		return
	}
	defer s.streams.add(conn)()
	open, hangUp := context.WithCancel(context.Background())
	defer hangUp()
	for {
		conn.SetDeadline(time.Now().Add(idleTimeout))
		wire, err := readFrame(conn)
		if err != nil {
			return
		}
		r, err := parseRequest(wire, resolver.Addr(), server, true)
		if err != nil {
			return
		}
		if r.Opcode == dns.OpcodeQuery && r.isTransfer() && (s.routing.observe || !s.guard.overlaps(r.name)) {
			s.begin(func() { s.relayTransfer(open, r, conn) })
			continue
		}
		send := func(reply []byte) { writeFrame(conn, reply) }
		s.begin(func() { s.serve(r, send, send) })
	}
}

// relayTransfer passes on the messages of a transfer, unread, until the server has been silent for long or either side has closed.
func (s *Server) relayTransfer(open context.Context, r *request, resolver net.Conn) {
	server, done, err := s.upstream.dialTCP(r, r.to)
	if err != nil {
		resolver.Close()
		return
	}
	defer done()
	defer context.AfterFunc(open, func() { server.Close() })()
	wire, id := r.withNewID()
	err = writeFrame(server, wire)
	for err == nil {
		server.SetDeadline(time.Now().Add(idleTimeout))
		wire, err = readFrame(server)
		// With another ID it could answer another question on the resolver's connection.
		if err != nil || len(wire) < headerSize || be.Uint16(wire) != id {
			break
		}
		resolver.SetDeadline(time.Now().Add(idleTimeout))
		err = writeFrame(resolver, r.withID(wire))
	}
	resolver.Close()
}
