package dev

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// lowerPriority lowers the calling thread's priority. In production the replicas
// have machines of their own; here they would queue behind 2,000 witnesses, and
// take each other for dead.
func lowerPriority() { unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: 10}, 0) }
