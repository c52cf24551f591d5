package transport

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Between two replicas, packets take a socket of their own. It has the node's port and
// is connected to the other replica, so the kernel gives it that replica's packets and no
// others. The replicas thus have their own queues and their own reader, which neither 2,000 witnesses
// nor a stranger's flood can fill, and there is no second port to open in a firewall.

// sharePort lets this user's sockets bind c's port, if they ask for that too. It is done to
// the main socket after its bind, so a second node at the same address still fails.
func sharePort(c syscall.RawConn) (err error) {
	return errors.Join(c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }), err)
}

// connect gives the peer a socket for its present route, if both ends are replicas.
// If that fails, its packets take the main socket.
func (p *peer) connect() {
	p.disconnect()
	if !p.bothReplicas() {
		return
	}
	t := p.t
	local := t.socket.local(t.socket.address.Port)
	if p.source.IsValid() {
		local.IP = p.source.AsSlice()
	}
	dialer := net.Dialer{
		LocalAddr: local,
		Control:   func(_, _ string, c syscall.RawConn) error { return sharePort(c) },
	}
	c, err := dialer.Dial("udp", p.addr.String())
	if err == nil {
		p.socket, err = newSocket(c.(*net.UDPConn), betweenReplicas, &t.counts)
	}
	if err != nil {
		t.warn("cannot give another replica a socket of its own", "peer", p.name, "error", err)
		return
	}
	if t.socket.listensOnAll() {
		p.source = unmap(p.socket.address.AddrPort()).Addr() // connecting has fixed it
		p.socket.source = p.source
	}
	go func(s *socket) {
		select {
		case <-t.admitted:
			s.serve(t.receive)
		case <-t.closed:
			s.port.Close()
		}
	}(p.socket)
	select {
	case <-t.closed: // Close may have passed this peer by
		p.disconnect()
	default:
	}
}

func (p *peer) disconnect() {
	if p.socket != nil {
		p.socket.port.Close()
		p.socket = nil
	}
}

// write sends packets that lie end to end and each have that size.
func (p *peer) write(packets []byte, size int, to route) {
	if p.socket != nil && to == p.route() {
		p.socket.write(packets, size, to)
	} else {
		p.t.socket.write(packets, size, to)
	}
}
