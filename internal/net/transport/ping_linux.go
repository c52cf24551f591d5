package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

func forbidFragments(c *net.UDPConn) {
	raw, _ := c.SyscallConn() // it fails only on a nil connection
	raw.Control(func(fd uintptr) {
		// The one for the other version of IP fails, or does no harm.
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
		unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
	})
}
