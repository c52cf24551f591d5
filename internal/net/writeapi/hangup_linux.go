package writeapi

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosed reports whether either end has closed a socket, even if not all has been read from it.
func isClosed(socket syscall.Conn) (closed bool) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		_, _ = unix.Poll(polled, 0) // it fails only if it has nothing to report
		closed = polled[0].Revents != 0
	})
	return closed || err != nil
}
