//go:build amd64 || arm64

package transport

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// watch returns an epoll instance that is readable while the socket is. It stands between
// the socket and Go's poller, which would otherwise also wake a thread for every packet
// that leaves, to say that there is room for the next.
func watch(socket int) (*os.File, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetNonblock(epoll, true), // which makes Go poll it
	); err != nil {
		unix.Close(epoll)
		return nil, err
	}
	return os.NewFile(uintptr(epoll), "epoll"), nil
}
