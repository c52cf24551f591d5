package slack

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// rouseEvery bounds the reads and writes with which a client that never pauses can
// keep a processor unwatched.
const rouseEvery = 64

// Quiet returns a listener whose connections are read and written without waking the
// monitor thread. That would add noticeably to the cost of a small request.
func Quiet(l net.Listener) net.Listener { return &quietListener{Listener: l} }

type quietListener struct {
	net.Listener
	calls atomic.Uint64
}

func (l *quietListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c, err
	}
	raw, _ := tcp.SyscallConn() // it fails only on a nil connection
	return &quietConn{c, raw, l}, nil
}

// A quietConn's socket never blocks, so Go's scheduler need not be told of its calls.
type quietConn struct {
	net.Conn
	raw      syscall.RawConn
	listener *quietListener
}

func (c *quietConn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := c.call(c.raw.Read, "read", syscall.SYS_READ, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, err
}

func (c *quietConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.call(c.raw.Write, "write", syscall.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}

// call reads or writes once, waiting until the socket is ready for that.
func (c *quietConn) call(wait func(func(uintptr) bool) error, name string, trap uintptr, p []byte) (int, error) {
	if c.listener.calls.Add(1)%rouseEvery == 0 {
		Rouse()
	}
	var n uintptr
	var errno syscall.Errno
	if err := wait(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		return errno != syscall.EAGAIN
	}); err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, &net.OpError{Op: name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(name, errno)}
	}
	return int(n), nil
}
