package slack

import (
	"syscall"
	"time"
)

// set is a raw call, because an ordinary one would wake the monitor thread.
func set(d time.Duration) {
	syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(d), 0)
}

// Any call will do of which Go's scheduler is told.
func rouse() { syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0) }
