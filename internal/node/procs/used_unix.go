//go:build unix

package procs

import (
	"syscall"
	"time"
)

// TimeUsed returns the processor time of this process so far.
func TimeUsed() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on wrong arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
