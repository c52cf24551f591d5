//go:build amd64 || arm64

package transport

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// A witness leaves symbols to gather (moderate_linux.go), and a proposal must not wait with them. So it has a second
// socket on its port, to which the kernel steers every long packet. A seal hides the kind of a message, and its length is sign enough:
// a large segment's symbols fill their packets, and a busy zone's drafts, proposals and pieces do not.

const longPacket = 1000 // bytes

// openForLong returns a socket that takes the long packets in place of main, or -1 if the kernel cannot steer them.
func openForLong(main *net.UDPConn) int {
	mainRaw, _ := main.SyscallConn() // it fails only on a nil connection
	if sharePort(mainRaw) != nil {
		return -1
	}
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { return sharePort(c) }}
	c, err := config.ListenPacket(context.Background(), "udp", main.LocalAddr().String())
	if err != nil {
		return -1
	}
	defer c.Close()
	second := c.(*net.UDPConn)
	second.SetReadBuffer(socketBuffer)
	fd, err := duplicate(second)
	if err != nil {
		return -1
	}
	if steerByLength(fd) != nil {
		unix.Close(fd)
		return -1
	}
	return fd
}

// steerByLength has the first socket that was bound to fd's port take the short packets, and the second the long ones.
func steerByLength(fd int) error {
	program, err := bpf.Assemble([]bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtLen},
		bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: longPacket, SkipTrue: 1},
		bpf.RetConstant{Val: 0},
		bpf.RetConstant{Val: 1},
	})
	if err != nil {
		return err
	}
	var filters []unix.SockFilter
	for _, i := range program {
		filters = append(filters, unix.SockFilter{Code: i.Op, Jt: i.Jt, Jf: i.Jf, K: i.K})
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(filters)), Filter: &filters[0]})
}

// duplicate returns a descriptor of udp's socket, of which Go's poller knows nothing.
func duplicate(udp *net.UDPConn) (fd int, err error) {
	raw, _ := udp.SyscallConn() // it fails only on a nil connection
	failure := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(failure, err)
}
