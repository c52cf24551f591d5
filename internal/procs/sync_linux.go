package procs

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// Fdatasync is [syscall.Fdatasync], but lets other goroutines have the only processor
// meanwhile. Go would leave it with the waiting thread until its monitor thread had
// looked twice, which package slack makes a long time.
func Fdatasync(fd int) error {
	if !narrow.Load() {
		return syscall.Fdatasync(fd)
	}
	if errno := blockingCall(syscall.SYS_FDATASYNC, uintptr(fd)); errno != 0 {
		return errno
	}
	return nil
}

// Without a processor, a goroutine may neither grow its stack nor call the race detector.
//
//go:nosplit
//go:norace
func blockingCall(trap, argument uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, argument, 0, 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// Go exports neither of these, but has undertaken to keep them (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
