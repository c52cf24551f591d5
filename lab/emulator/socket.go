package emulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket moves packets in batches, for every loopback address at once.
// golang.org/x/net/ipv4 can do that too, but allocates an address for each packet
// and sleeps in Go's poller, whose timers are good to a millisecond.
type socket struct {
	fd      int
	port    uint16
	in, out batch
}

type batch struct {
	headers [batchSize]struct { // struct mmsghdr
		unix.Msghdr
		size uint32
	}
	vectors  [batchSize]unix.Iovec
	peers    [batchSize]unix.RawSockaddrInet4
	controls [batchSize]control
}

// A control is a packet's control messages, in the kernel's order. Only the
// second is sent.
type control struct {
	timeHeader unix.Cmsghdr
	time       unix.Timespec
	infoHeader unix.Cmsghdr
	info       unix.Inet4Pktinfo
}

// An envelope describes a received packet.
type envelope struct {
	from, to [4]byte
	at       time.Time
	size     int // even if the packet was too long to keep
}

// openSocket opens a socket on a new port, or joins those on the given one.
func openSocket(port uint16) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("emulator: %w", err)
	}
	s := &socket{fd: fd}
	err = errors.Join(
		unix.BindToDevice(fd, "lo"),
		unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 64<<20), // or as much as is allowed
		// The first socket offers to share only once it has its port, or it
		// might be given another switch's.
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, int(min(port, 1))),
	)
	if err == nil {
		err = errors.Join(
			unix.Bind(fd, &unix.SockaddrInet4{Port: int(port)}),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		)
	}
	name, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		s.close()
		return nil, fmt.Errorf("emulator: %w (it needs Linux 5.7 or later)", err)
	}
	s.port = uint16(name.(*unix.SockaddrInet4).Port)
	return s, nil
}

func (s *socket) close() { unix.Close(s.fd) }

func (b *batch) prepare(i int, data []byte, control *unix.Cmsghdr, controlSize uintptr) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	h := &b.headers[i]
	h.Name, h.Namelen = (*byte)(unsafe.Pointer(&b.peers[i])), unix.SizeofSockaddrInet4
	h.Iov, h.Iovlen = &b.vectors[i], 1
	h.Control = (*byte)(unsafe.Pointer(control))
	h.SetControllen(int(controlSize))
}

// receive fills packets with what is waiting, and returns how many.
func (s *socket) receive(packets *[batchSize]*packet) int {
	for i, p := range packets {
		s.in.prepare(i, p.data[:], &s.in.controls[i].timeHeader, unsafe.Sizeof(control{}))
	}
	n, _, errno := unix.Syscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.in.headers)), batchSize, unix.MSG_TRUNC, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// envelope describes packet i of the last receive.
func (s *socket) envelope(i int) envelope {
	c := &s.in.controls[i]
	return envelope{from: s.in.peers[i].Addr, to: c.info.Addr, at: time.Unix(c.time.Unix()), size: int(s.in.headers[i].size)}
}

// send delivers packets to the nodes that listen on port, and returns how many
// the kernel refused.
func (s *socket) send(packets []*packet, port uint16) (failed int) {
	for chunk := range slices.Chunk(packets, batchSize) {
		for i, p := range chunk {
			peer, c := &s.out.peers[i], &s.out.controls[i]
			peer.Family, peer.Addr = unix.AF_INET, address(listenNet, p.to)
			binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&peer.Port))[:], port)
			c.infoHeader = unix.Cmsghdr{Level: unix.IPPROTO_IP, Type: unix.IP_PKTINFO}
			c.infoHeader.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
			c.info.Spec_dst = address(advertiseNet, p.from)
			s.out.prepare(i, p.data[:p.size], &c.infoHeader, uintptr(unix.CmsgSpace(unix.SizeofInet4Pktinfo)))
		}
		for i := 0; i < len(chunk); {
			n, _, errno := unix.Syscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.out.headers[i])), uintptr(len(chunk)-i), 0, 0, 0)
			if errno != 0 {
				n = 1
				failed++
			}
			i += int(n)
		}
	}
	return failed
}

// dropped returns how many packets found the socket's buffer full.
func (s *socket) dropped() int64 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return int64(info[unix.SK_MEMINFO_DROPS])
}

// wait returns when a packet has come, or earlier.
func (s *socket) wait(limit time.Duration) {
	unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLIN}}, int(limit.Milliseconds()))
}

// sleep sleeps for d, or less.
func sleep(d time.Duration) {
	if d > 0 {
		unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil)
	}
}

// askForPromptWakeUps asks for real-time priority for this thread. Without the right
// to that, it asks for short turns on the processor, which since Linux 6.12 also
// come sooner. If both fail, the lateness will show it.
func askForPromptWakeUps() {
	if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) == nil {
		return
	}
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(2 * step)
		unix.SchedSetAttr(0, attr, 0)
	}
}
