//go:build !linux

package writeapi

import "syscall"

// isClosed needs Linux, on which replicas run.
func isClosed(syscall.Conn) bool { return false }
