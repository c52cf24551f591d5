//go:build !linux

package node

import "syscall"

// limitUnsent does nothing here, so a slow reader may be taken for a stalled one while others wait.
func limitUnsent(_, _ string, _ syscall.RawConn) error { return nil }
