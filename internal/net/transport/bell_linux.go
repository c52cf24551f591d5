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

// A bell wakes a socket's reader. It is an epoll instance that stands between the
// socket and Go's poller, which would otherwise wake a thread for every packet
// that arrives, wanted or not, and again for every packet that leaves.
type bell struct {
	file          *os.File
	raw           syscall.RawConn
	socket, timer int
	muted         bool // it rings for the timer only
}

func newBell(socket int) (*bell, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	b := &bell{socket: socket}
	b.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err = errors.Join(err,
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, b.socket, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, b.timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetNonblock(epoll, true), // which makes Go poll it
	)
	b.file = os.NewFile(uintptr(epoll), "bell")
	b.raw, _ = b.file.SyscallConn() // it fails only on a nil file
	if err != nil {
		b.close()
		return nil, err
	}
	return b, nil
}

// await calls receive until it reports true. Unless gather is 0, its first wait
// lasts that long whatever arrives.
func (b *bell) await(receive func() bool, gather time.Duration) error {
	patient := gather > 0
	return b.raw.Read(func(epoll uintptr) bool {
		if receive() {
			return true
		}
		if patient != b.muted {
			var event unix.EpollEvent
			if b.muted = patient; !b.muted {
				event.Events = unix.EPOLLIN
			}
			unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, unix.EPOLL_CTL_MOD, uintptr(b.socket), uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		if patient {
			after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(gather))}
			unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(b.timer), 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
		}
		patient = false
		return false
	})
}

// SetReadDeadline ends a wait at that time.
func (b *bell) SetReadDeadline(t time.Time) error { return b.file.SetReadDeadline(t) }

// close returns once every call through raw has.
func (b *bell) close() error { return errors.Join(b.file.Close(), unix.Close(b.timer)) }
