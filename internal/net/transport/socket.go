package transport

import (
	"cmp"
	"net"
	"net/netip"
	"sync/atomic"

	"golang.org/x/time/rate"

	"halden.example/halden/internal/node/slack"
)

const (
	maxPacket    = 1472    // the most that is read of one
	socketBuffer = 7 << 20 // asked for each way; the kernel may allow less

	// A replica sends introRate credentials a second to whoever asks first, and can save up for introBurst.
	// Besides, each of introClasses classes of networks has two a second, which no flood from elsewhere
	// can take. Together they are 2 Mbit/s.
	introRate, introBurst, introClasses = 500, 2000, 256

	// In a flood the reader never waits, and would keep the only processor from the machine.
	rouseEvery = 256 // packets
)

// A route is the two ends of a packet's way. A NAT or a firewall lets an answer in only from the
// address that was asked, and on a machine with several the kernel may pick another.
type route struct {
	remote netip.AddrPort
	local  netip.Addr // zero leaves it to the kernel, and always is if the node listens on one address
}

// A socket is one of the node's UDP sockets: the main one, or one for another replica.
type socket struct {
	port    *port
	address *net.UDPAddr
	source  netip.Addr // the [route.local] of a socket for another replica
	counts  *counts
	scratch [packetSize]byte // its reader opens packets into this

	// These ration the answers to packets that could have come from anyone: a replica's
	// credential, which every witness may need at once, and all others.
	intros, replies *rate.Limiter
	introsTo        []*rate.Limiter // by the class of the network that asks; only at a replica
}

// counts is what has passed all of a node's sockets.
type counts struct{ packetsSent, bytesSent, bytesReceived, unpaced atomic.Uint64 }

func listenUDP(address string, replica bool, counts *counts) (*socket, error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	udp := c.(*net.UDPConn)
	if raw, _ := udp.SyscallConn(); replica { // it fails only on a nil connection
		sharePort(raw) // if this fails, so does connecting, which says so
		return newSocket(udp, ofReplica, counts)
	}
	return newSocket(udp, ofWitness, counts)
}

// A socketUse says which socket of which kind of node one is.
type socketUse int

const (
	ofWitness socketUse = iota
	ofReplica           // the main one
	betweenReplicas
)

func newSocket(udp *net.UDPConn, use socketUse, counts *counts) (s *socket, err error) {
	udp.SetReadBuffer(socketBuffer)
	udp.SetWriteBuffer(socketBuffer)
	s = &socket{
		address: udp.LocalAddr().(*net.UDPAddr), counts: counts,
		intros: rate.NewLimiter(introRate, introBurst), replies: rate.NewLimiter(2000, 2000),
	}
	for use == ofReplica && len(s.introsTo) < introClasses {
		s.introsTo = append(s.introsTo, rate.NewLimiter(2, 2))
	}
	if s.port, err = openPort(udp, use); err != nil {
		return nil, err
	}
	return s, nil
}

// listensOnAll reports whether the socket takes packets for every address of the machine.
func (s *socket) listensOnAll() bool { return s.address.IP.IsUnspecified() }

// local returns the address to which another socket binds, to have s's IP address and that port.
func (s *socket) local(port int) *net.UDPAddr {
	if s.listensOnAll() {
		return &net.UDPAddr{Port: port}
	}
	return &net.UDPAddr{IP: s.address.IP, Zone: s.address.Zone, Port: port}
}

// serve hands each packet to receive, until the socket is closed.
func (s *socket) serve(receive func(in *socket, packet []byte, from route)) {
	for count := 1; ; count++ {
		packet, from, err := s.port.read()
		if err != nil {
			return
		}
		if count%rouseEvery == 0 {
			slack.Rouse()
		}
		s.counts.bytesReceived.Add(uint64(len(packet)))
		if len(packet) > 0 {
			receive(s, packet, route{unmap(from.remote), cmp.Or(from.local.Unmap(), s.source)})
		}
	}
}

// reply answers a packet that could have come from anyone.
func (s *socket) reply(packet []byte, to route) {
	if s.replies.Allow() {
		s.writeUnpaced(packet, to)
	}
}

// writeUnpaced sends a packet for a stranger, and counts it for the pacer.
func (s *socket) writeUnpaced(packet []byte, to route) {
	s.write(packet, len(packet), to)
	s.counts.unpaced.Add(uint64(len(packet) + ipOverhead))
}

// write sends packets that lie end to end and each have that size. It treats an
// error, such as a missing route or a firewall's refusal, as their loss.
func (s *socket) write(packets []byte, size int, to route) {
	s.port.write(packets, size, to)
	s.counts.packetsSent.Add(uint64(len(packets) / size))
	s.counts.bytesSent.Add(uint64(len(packets)))
}

func unmap(a netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(a.Addr().Unmap(), a.Port()) }
