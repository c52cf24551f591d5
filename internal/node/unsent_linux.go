package node

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent lets the kernel hold only 64 KiB that it has yet to send, for each connection
// of a listener. Otherwise a reader that reads nothing would hold megabytes there, and a
// write to one that reads slowly would wait for seconds, as if it had stalled.
func limitUnsent(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 64<<10) // some sandboxes lack it
	})
}
