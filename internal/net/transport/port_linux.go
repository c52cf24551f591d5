//go:build amd64 || arm64

package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/protocol/wire"
)

// A port moves packets through the kernel, several to a system call.
//
// An ordinary system call might block, so it wakes the runtime's monitor thread,
// which then polls for a while. On a node that sleeps between packets, that costs
// more than the packet does. The socket is non-blocking, so these calls are raw
// ones, of which Go's scheduler is not told. With x/net's instead, a leader of 2,000
// takes a quarter to a half more CPU (journal/what-earns-its-place-around-the-runtime.md).
type port struct {
	epoll *epoll
	fd    int
	long  int  // a witness's socket for long packets (steer_linux.go), or -1
	ipv4  bool // otherwise the socket speaks both versions, in IPv6's form
	all   bool // it listens on all of the machine's addresses
	Close func() error

	// These belong to the reader.
	headers        [readBatch]messageHeader
	vectors        [readBatch]unix.Iovec
	senders        [readBatch]sockaddr
	infos          [readBatch]packetInfo
	packets        [readBatch][maxPacket]byte
	next, received int
	fullReads      int // of the socket for long packets, in a row
	moderator      moderator
}

const readBatch = 16

// After so many full reads of long packets, the short ones have a turn.
const maxFullReads = 4

// A messageHeader is the kernel's mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// A sockaddr is the kernel's sockaddr_in or sockaddr_in6: the family and the
// port, then the IPv4 address at offset 4 or the IPv6 address at offset 8.
type sockaddr [unix.SizeofSockaddrInet6]byte

// A packetInfo is the kernel's control message that names this machine's end of a packet's route. Its data is an
// in6_pktinfo, which begins with the address, or an in_pktinfo, which has it at offset 4.
type packetInfo struct {
	unix.Cmsghdr
	data [24]byte
}

const packetInfoSize = uint64(unsafe.Sizeof(packetInfo{}))

// infoOf returns the control message that sends a packet from that address.
func (p *port) infoOf(local netip.Addr) (info packetInfo) {
	if p.ipv4 {
		info.Cmsghdr = unix.Cmsghdr{Len: unix.SizeofCmsghdr + unix.SizeofInet4Pktinfo, Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}
		*(*[4]byte)(info.data[4:]) = local.As4()
	} else {
		info.Cmsghdr = unix.Cmsghdr{Len: unix.SizeofCmsghdr + unix.SizeofInet6Pktinfo, Level: unix.IPPROTO_IPV6, Type: unix.IPV6_PKTINFO}
		*(*[16]byte)(info.data[:]) = local.As16()
	}
	return info
}

// askForInfos has the kernel say at which address each packet has arrived.
func (p *port) askForInfos() (err error) {
	for i := range p.headers {
		p.headers[i].Control = (*byte)(unsafe.Pointer(&p.infos[i]))
		p.headers[i].Controllen = packetInfoSize
	}
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO // for IPv4's packets too
	if p.ipv4 {
		level, option = unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	for _, fd := range p.sockets() {
		err = errors.Join(err, unix.SetsockoptInt(fd, level, option, 1))
	}
	return err
}

// sockets lists the port's. The first is the one that may be left unread for a while.
func (p *port) sockets() []int {
	if p.long < 0 {
		return []int{p.fd}
	}
	return []int{p.long, p.fd}
}

func (p *port) closeSockets() (err error) {
	for _, fd := range p.sockets() {
		err = errors.Join(err, unix.Close(fd))
	}
	return err
}

// openPort takes udp's socket away from Go's poller.
func openPort(udp *net.UDPConn, use socketUse) (_ *port, err error) {
	defer udp.Close()
	ip := udp.LocalAddr().(*net.UDPAddr).IP
	p := &port{long: -1, ipv4: ip.To4() != nil, all: ip.IsUnspecified()}
	if p.fd, err = duplicate(udp); err != nil {
		return nil, err
	}
	if use == ofWitness {
		p.long = openForLong(udp)
	}
	switch {
	case use == ofReplica:
		p.moderator.longest = replicaPause
		p.moderator.always = true
	case p.long >= 0:
		p.moderator.longest = longestPause
	}
	p.moderator.length = p.moderator.longest
	if p.epoll, err = watch(p.sockets()); err != nil {
		p.closeSockets()
		return nil, err
	}
	// Every use of the sockets holds epoll open, so none outlasts this.
	p.Close = sync.OnceValue(func() error { return errors.Join(p.epoll.close(), p.closeSockets()) })
	for i := range p.headers {
		p.vectors[i] = unix.Iovec{Base: &p.packets[i][0], Len: maxPacket}
		p.headers[i].Msghdr = unix.Msghdr{Name: &p.senders[i][0], Namelen: uint32(len(sockaddr{})), Iov: &p.vectors[i], Iovlen: 1}
	}
	if p.all {
		err = p.askForInfos()
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// read returns the next packet, which is good until the next call.
func (p *port) read() (packet []byte, from route, err error) {
	for p.next == p.received {
		p.next, p.received = 0, 0
		if err := p.epoll.Read(p.receive); err != nil {
			return nil, from, err
		}
	}
	header, sender, info := &p.headers[p.next], &p.senders[p.next], &p.infos[p.next]
	packet = p.packets[p.next][:header.size]
	p.next++
	remote, local := netip.AddrFrom16([16]byte(sender[8:])), netip.AddrFrom16([16]byte(info.data[:]))
	if p.ipv4 {
		remote, local = netip.AddrFrom4([4]byte(sender[4:])), netip.AddrFrom4([4]byte(info.data[4:]))
	}
	from.remote = netip.AddrPortFrom(remote, binary.BigEndian.Uint16(sender[2:]))
	if header.Controllen > 0 {
		from.local = local
	}
	if p.all {
		header.Controllen = packetInfoSize // the kernel has put the length that it used there
	}
	return packet, from, nil
}

// note tells the port, on its reader's goroutine, of a message that it has brought.
func (p *port) note(m wire.Message, now time.Time) { p.moderator.note(m, now) }

// noteSent tells the port, on any goroutine, of a message that the node has sent.
func (p *port) noteSent(m wire.Message) { p.moderator.noteSent(m) }

// receive reports false if the sockets are empty. Long packets come first, so that a draft finds the symbols that came before it.
func (p *port) receive(uintptr) bool {
	more := false
	if p.long >= 0 && p.fullReads < maxFullReads {
		more = p.receiveFrom(p.long)
	}
	if p.received == readBatch {
		p.fullReads++
	} else {
		more = p.receiveFrom(p.fd) || more || p.fullReads == maxFullReads
		p.fullReads = 0
	}
	p.moderator.packets += p.received
	if !more {
		p.epoll.pause(p.moderator.pause())
	}
	return more
}

// receiveFrom adds to the batch, which must have room. It reports false if the socket is empty. Any other error is a lost packet.
func (p *port) receiveFrom(fd int) bool {
	room := p.headers[p.received:]
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)), 0, 0, 0)
	p.received += max(int(n), 0)
	return errno != unix.EAGAIN
}

// write sends packets, which lie end to end and each have that size. It drops
// them if the socket is full. If the machine has lost the route's local address, the kernel picks another.
func (p *port) write(packets []byte, size int, to route) {
	var a sockaddr
	binary.BigEndian.PutUint16(a[2:], to.remote.Port())
	switch {
	case !p.ipv4:
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = to.remote.Addr().As16()
	case to.remote.Addr().Is4():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = to.remote.Addr().As4()
	default:
		return
	}
	p.epoll.Control(func(uintptr) {
		for packet := range slices.Chunk(packets, size) {
			if p.all && to.local.IsValid() && p.sendFrom(to.local, packet, &a) {
				continue
			}
			unix.RawSyscall6(unix.SYS_SENDTO, uintptr(p.fd), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)),
				0, uintptr(unsafe.Pointer(&a)), uintptr(len(a)))
		}
	})
}

// sendFrom reports false if the kernel will not send the packet from that address.
func (p *port) sendFrom(local netip.Addr, packet []byte, to *sockaddr) bool {
	info := p.infoOf(local)
	vector := unix.Iovec{Base: &packet[0], Len: uint64(len(packet))}
	header := unix.Msghdr{
		Name: &to[0], Namelen: uint32(len(to)), Iov: &vector, Iovlen: 1,
		Control: (*byte)(unsafe.Pointer(&info)), Controllen: info.Len,
	}
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&header)), 0)
	return errno == 0 || errno == unix.EAGAIN
}
