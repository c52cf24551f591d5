//go:build amd64 || arm64

package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An epoll is readable while one of its sockets is. It stands between them and Go's poller,
// which would otherwise also wake a thread for every packet that leaves, to say that there
// is room for the next. During a pause it watches a timer in place of the first socket.
type epoll struct {
	syscall.RawConn
	file              *os.File
	fd, socket, timer int
	paused            bool // it belongs to the reader
}

func watch(sockets []int) (_ *epoll, err error) {
	e := &epoll{socket: sockets[0]}
	if e.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	if e.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK); err != nil {
		unix.Close(e.fd)
		return nil, err
	}
	err = unix.SetNonblock(e.fd, true) // which makes Go poll it
	for _, fd := range append(sockets, e.timer) {
		err = errors.Join(err, unix.EpollCtl(e.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	if err != nil {
		unix.Close(e.fd)
		unix.Close(e.timer)
		return nil, err
	}
	e.file = os.NewFile(uintptr(e.fd), "epoll")
	e.RawConn, _ = e.file.SyscallConn() // it fails only on a nil file
	return e, nil
}

// pause makes the next wait end after d, and for no packet of the first socket. If d is 0, those end it again.
// Neither system call can fail while e is held open.
func (e *epoll) pause(d time.Duration) {
	if d == 0 && !e.paused {
		return
	}
	after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(e.timer), 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
	if e.paused == (d > 0) {
		return
	}
	var event unix.EpollEvent
	if e.paused = d > 0; !e.paused {
		event.Events = unix.EPOLLIN
	}
	unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(e.fd), unix.EPOLL_CTL_MOD, uintptr(e.socket), uintptr(unsafe.Pointer(&event)), 0, 0)
}

func (e *epoll) close() error { return errors.Join(e.file.Close(), unix.Close(e.timer)) }
