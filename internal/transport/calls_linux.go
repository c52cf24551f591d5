//go:build amd64 || arm64

package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"unsafe"
)

// socketCalls reads and writes packets without telling Go's scheduler.
//
// An ordinary system call might block, so it wakes the runtime's monitor thread,
// which then polls every 20 µs for a while. On a node that sleeps between
// packets, that costs more than the packet does (journal/transport.md). These
// calls cannot block, because the socket is non-blocking.
type socketCalls struct {
	raw  syscall.RawConn
	ipv4 bool // otherwise the socket speaks both versions, in IPv6's form
}

func newSocketCalls(udp *net.UDPConn) *socketCalls {
	raw, _ := udp.SyscallConn() // it fails only on a nil connection
	return &socketCalls{raw, udp.LocalAddr().(*net.UDPAddr).IP.To4() != nil}
}

// A sockaddr is the kernel's sockaddr_in or sockaddr_in6: the family and the
// port, then the IPv4 address at offset 4 or the IPv6 address at offset 8.
type sockaddr [syscall.SizeofSockaddrInet6]byte

func (s *socketCalls) read(packet []byte) (n int, from netip.AddrPort, err error) {
	var a sockaddr
	err = s.raw.Read(func(fd uintptr) bool {
		size := uint32(len(a))
		r, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)),
			0, uintptr(unsafe.Pointer(&a)), uintptr(unsafe.Pointer(&size)))
		// Any error but an empty socket gives an empty packet, which is ignored.
		n = max(int(r), 0)
		return errno != syscall.EAGAIN
	})
	ip := netip.AddrFrom16([16]byte(a[8:]))
	if s.ipv4 {
		ip = netip.AddrFrom4([4]byte(a[4:]))
	}
	return n, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[2:])), err
}

// write drops the packet if the socket is full.
func (s *socketCalls) write(packet []byte, to netip.AddrPort) {
	var a sockaddr
	binary.BigEndian.PutUint16(a[2:], to.Port())
	switch {
	case !s.ipv4:
		binary.NativeEndian.PutUint16(a[:], syscall.AF_INET6)
		*(*[16]byte)(a[8:]) = to.Addr().As16()
	case to.Addr().Is4():
		binary.NativeEndian.PutUint16(a[:], syscall.AF_INET)
		*(*[4]byte)(a[4:]) = to.Addr().As4()
	default:
		return
	}
	s.raw.Control(func(fd uintptr) {
		syscall.RawSyscall6(syscall.SYS_SENDTO, fd, uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)),
			0, uintptr(unsafe.Pointer(&a)), uintptr(len(a)))
	})
}
