//go:build !linux

package transport

import "net"

// forbidFragments does nothing here, so a narrow path that passes fragments seems wide.
func forbidFragments(*net.UDPConn) {}
