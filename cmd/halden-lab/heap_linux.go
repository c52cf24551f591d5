package main

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// useHugePages speeds up a large simulation, which goes from node to node all over a
// heap of gigabytes, and so misses the TLB at nearly every step. Go does not ask for
// huge pages, but it does reuse the addresses of what has been freed. Those of this
// block, which is never touched, keep the advice.
func useHugePages() {
	var machine unix.Sysinfo_t
	var data unix.Rlimit
	if unix.Sysinfo(&machine) == nil && unix.Getrlimit(unix.RLIMIT_DATA, &data) == nil {
		unix.Madvise(make([]byte, min(uint64(machine.Totalram)*uint64(machine.Unit)/4, data.Cur/4*3, 16<<30)), unix.MADV_HUGEPAGE)
		runtime.GC()
	}
}
