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
	fd       int
	port     uint16
	in, out  batch
	arrivals [batchSize][1 << 16]byte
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

// A control has room for a packet's control messages.
type control [12]uint64

// An arrival is what a node sent with one system call: a packet, or a run of them
// that the kernel has left uncut because this socket asked for that.
type arrival struct {
	from, to [4]byte
	at       time.Time
	data     []byte
	size     int // of each packet but the last
}

// openSocket opens a socket on a new port, or joins those on the given one.
func openSocket(port uint16) (*socket, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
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
	unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) // without it, they come one by one
	if err == nil {
		err = errors.Join(
			unix.Bind(fd, &unix.SockaddrInet4{Port: int(port)}),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		)
	}
	name, nameErr := unix.Getsockname(fd)
	if err = errors.Join(err, nameErr); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("%w (it needs Linux 5.7 or later)", err)
	}
	s.port = uint16(name.(*unix.SockaddrInet4).Port)
	for i := range s.arrivals {
		s.in.prepare(i, s.arrivals[i][:], int(unsafe.Sizeof(control{})))
	}
	return s, nil
}

// shareByPair has the kernel deal packets out to the n sockets on s's port by their
// sender and receiver. Left to itself it goes by the sender alone, and one shard would
// have to carry all that the leader sends.
func (s *socket) shareByPair(n int) error {
	if n == 1 {
		return nil // the kernel would refuse
	}
	const ipHeader, source, destination = 1<<32 - 0x100000, 12, 16 // the first is SKF_NET_OFF
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: ipHeader + source},
		{Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: ipHeader + destination},
		{Code: unix.BPF_ALU | unix.BPF_ADD | unix.BPF_X},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(n)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	return unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
		&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

func (b *batch) prepare(i int, data []byte, controlSize int) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	h := &b.headers[i]
	h.Name, h.Namelen = (*byte)(unsafe.Pointer(&b.peers[i])), unix.SizeofSockaddrInet4
	h.Iov, h.Iovlen = &b.vectors[i], 1
	h.Control = (*byte)(unsafe.Pointer(&b.controls[i]))
	h.SetControllen(controlSize)
}

// receive takes in what is waiting, and returns the number of arrivals.
func (s *socket) receive() int {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.in.headers)), batchSize, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

// take returns arrival i of the last receive, and readies its place for the next.
func (s *socket) take(i int) arrival {
	h := &s.in.headers[i]
	a := arrival{from: s.in.peers[i].Addr, data: s.arrivals[i][:h.size], size: max(int(h.size), 1)}
	for rest := unsafe.Slice(h.Control, h.Controllen); len(rest) >= unix.SizeofCmsghdr; {
		header := (*unix.Cmsghdr)(unsafe.Pointer(&rest[0]))
		switch data := unsafe.Pointer(&rest[unix.CmsgLen(0)]); header.Level {
		case unix.SOL_SOCKET:
			a.at = time.Unix((*unix.Timespec)(data).Unix())
		case unix.IPPROTO_IP:
			a.to = (*unix.Inet4Pktinfo)(data).Addr
		case unix.SOL_UDP:
			a.size = int(*(*int32)(data))
		}
		rest = rest[unix.CmsgSpace(int(header.Len)-unix.CmsgLen(0)):]
	}
	h.SetControllen(int(unsafe.Sizeof(control{})))
	return a
}

// send delivers packets to their nodes, and returns how many
// the kernel refused.
func (s *socket) send(packets []*packet) (failed int) {
	for chunk := range slices.Chunk(packets, batchSize) {
		for i, p := range chunk {
			peer := &s.out.peers[i]
			peer.Family, peer.Addr = unix.AF_INET, address(listenNet(s.port), p.to)
			binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&peer.Port))[:], listenPort(s.port))
			source := (*struct {
				unix.Cmsghdr
				unix.Inet4Pktinfo
			})(unsafe.Pointer(&s.out.controls[i]))
			source.Level, source.Type, source.Spec_dst = unix.IPPROTO_IP, unix.IP_PKTINFO, address(advertiseNet, p.from)
			source.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
			s.out.prepare(i, p.data[:p.size], unix.CmsgSpace(unix.SizeofInet4Pktinfo))
		}
		for i := 0; i < len(chunk); {
			n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&s.out.headers[i])), uintptr(len(chunk)-i), 0, 0, 0)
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
	events, timeout := unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(limit))
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&events)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// sleep sleeps for d, or less.
func sleep(d time.Duration) {
	if span := unix.NsecToTimespec(int64(d)); d > 0 {
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
	}
}
