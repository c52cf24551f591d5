package guard

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// openDevice attaches to the device that [Install] made. Each read and each write is one IP packet.
func openDevice() (*os.File, error) {
	if _, err := net.InterfaceByName(deviceName); err != nil {
		return nil, errNotInstalled
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("opening /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(deviceName) // which fails only for a long name
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("attaching to %s, which one guard of the right user may do: %w", deviceName, err)
	}
	return os.NewFile(uintptr(fd), deviceName), nil
}

// reservePort returns a TCP port that the kernel gives to no other socket while the file is open, and on which nothing listens.
func reservePort() (uint16, *os.File, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, nil, err
	}
	file := os.NewFile(uintptr(fd), "port")
	// The port is shared only after it is chosen, so that it is one that nothing else has.
	err = errors.Join(unix.Bind(fd, &unix.SockaddrInet4{}), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	bound, nameErr := unix.Getsockname(fd)
	if err != nil || nameErr != nil {
		return 0, nil, errors.Join(err, nameErr, file.Close())
	}
	return uint16(bound.(*unix.SockaddrInet4).Port), file, nil
}

// onDevice makes a socket share the reserved port, and send only to the device.
func onDevice(_, _ string, conn syscall.RawConn) error {
	return control(conn, func(fd int) error {
		return errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.BindToDevice(fd, deviceName), freeBind(fd))
	})
}

// fromAnyAddress lets a socket have the resolver's source address, which may be any of a prefix that is routed to this machine.
func fromAnyAddress(_, _ string, conn syscall.RawConn) error { return control(conn, freeBind) }

// freeBind holds for IPv6 too.
func freeBind(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_IP, unix.IP_FREEBIND, 1) }

func control(conn syscall.RawConn, set func(fd int) error) error {
	var inner error
	outer := conn.Control(func(fd uintptr) { inner = set(int(fd)) })
	return errors.Join(outer, inner)
}
