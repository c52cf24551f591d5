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
	ipv4  bool // otherwise the socket speaks both versions, in IPv6's form
	Close func() error

	// These belong to the reader.
	headers        [readBatch]messageHeader
	vectors        [readBatch]unix.Iovec
	senders        [readBatch]sockaddr
	packets        [readBatch][maxPacket]byte
	next, received int
	moderator      moderator
}

const readBatch = 16

// A messageHeader is the kernel's mmsghdr.
type messageHeader struct {
	unix.Msghdr
	size uint32
}

// A sockaddr is the kernel's sockaddr_in or sockaddr_in6: the family and the
// port, then the IPv4 address at offset 4 or the IPv6 address at offset 8.
type sockaddr [unix.SizeofSockaddrInet6]byte

// openPort takes udp's socket away from Go's poller. replica says that it is a replica's main one.
func openPort(udp *net.UDPConn, replica bool) (_ *port, err error) {
	defer udp.Close()
	p := &port{ipv4: udp.LocalAddr().(*net.UDPAddr).IP.To4() != nil, moderator: newModerator(replica)}
	raw, _ := udp.SyscallConn() // it fails only on a nil connection
	raw.Control(func(fd uintptr) { p.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	if p.epoll, err = watch(p.fd); err != nil {
		unix.Close(p.fd)
		return nil, err
	}
	// Every use of the socket holds epoll open, so none outlasts this.
	p.Close = sync.OnceValue(func() error { return errors.Join(p.epoll.close(), unix.Close(p.fd)) })
	for i := range p.headers {
		p.vectors[i] = unix.Iovec{Base: &p.packets[i][0], Len: maxPacket}
		p.headers[i].Msghdr = unix.Msghdr{Name: &p.senders[i][0], Namelen: uint32(len(sockaddr{})), Iov: &p.vectors[i], Iovlen: 1}
	}
	return p, nil
}

// read returns the next packet, which is good until the next call.
func (p *port) read() (packet []byte, from netip.AddrPort, err error) {
	for p.next == p.received {
		p.next, p.received = 0, 0
		if err := p.epoll.Read(p.receive); err != nil {
			return nil, from, err
		}
	}
	a, packet := &p.senders[p.next], p.packets[p.next][:p.headers[p.next].size]
	p.next++
	ip := netip.AddrFrom16([16]byte(a[8:]))
	if p.ipv4 {
		ip = netip.AddrFrom4([4]byte(a[4:]))
	}
	return packet, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[2:])), nil
}

// note tells the port, on its reader's goroutine, of a message that it has brought.
func (p *port) note(m wire.Message, now time.Time) { p.moderator.note(m, now) }

// receive reports false if the socket is empty. Any other error is a lost packet.
func (p *port) receive(uintptr) bool {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&p.headers)), readBatch, 0, 0, 0)
	p.received = max(int(n), 0)
	if p.moderator.packets += p.received; errno == unix.EAGAIN {
		p.epoll.pause(p.moderator.pause())
	}
	return errno != unix.EAGAIN
}

// sockaddr reports false if the socket cannot reach that kind of address.
func (p *port) sockaddr(to netip.AddrPort) (a sockaddr, ok bool) {
	binary.BigEndian.PutUint16(a[2:], to.Port())
	switch {
	case !p.ipv4:
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET6)
		*(*[16]byte)(a[8:]) = to.Addr().As16()
	case to.Addr().Is4():
		binary.NativeEndian.PutUint16(a[:], unix.AF_INET)
		*(*[4]byte)(a[4:]) = to.Addr().As4()
	default:
		return a, false
	}
	return a, true
}

// write sends packets, which lie end to end and each have that size. It drops
// them if the socket is full.
func (p *port) write(packets []byte, size int, to netip.AddrPort) {
	a, ok := p.sockaddr(to)
	if !ok {
		return
	}
	p.epoll.Control(func(uintptr) {
		for packet := range slices.Chunk(packets, size) {
			unix.RawSyscall6(unix.SYS_SENDTO, uintptr(p.fd), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)),
				0, uintptr(unsafe.Pointer(&a)), uintptr(len(a)))
		}
	})
}

// writeEach sends up to writeBatch packets, which lie end to end in bytes. One that is refused does not stop the rest.
func (p *port) writeEach(bytes []byte, packets []outgoing) {
	p.epoll.Control(func(uintptr) {
		var (
			headers   [writeBatch]messageHeader
			vectors   [writeBatch]unix.Iovec
			addresses [writeBatch]sockaddr
			n         int
		)
		for _, o := range packets {
			if a, ok := p.sockaddr(o.to); ok {
				addresses[n], vectors[n] = a, unix.Iovec{Base: &bytes[0], Len: uint64(o.size)}
				headers[n].Msghdr = unix.Msghdr{Name: &addresses[n][0], Namelen: uint32(len(a)), Iov: &vectors[n], Iovlen: 1}
				n++
			}
			bytes = bytes[o.size:]
		}
		for i := 0; i < n; {
			sent, _, _ := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&headers[i])), uintptr(n-i), 0, 0, 0)
			i += max(int(sent), 1)
		}
	})
}
