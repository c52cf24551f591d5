package dev

import "syscall"

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// giveWay makes the calling thread a better neighbour. In earnest the replicas
// have machines of their own; here they would queue behind 2,000 witnesses, and
// take each other for dead. And Go's monitor thread naps for 20 µs at a time,
// unless its timers are allowed to be late.
func giveWay() {
	syscall.Setpriority(syscall.PRIO_PROCESS, 0, 10)
	syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, 2_000_000, 0)
}
