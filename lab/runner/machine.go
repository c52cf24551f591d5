package runner

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/halden/lab/report"
	"halden.example/halden/lab/scenario"
)

// What one witness needs, with its share of the switch. The processor time is a
// bound below which no run has a chance; the report says how busy the machine was.
const (
	threadsEach = 6
	memoryEach  = 20 << 20
	diskEach    = 8 << 20
	cpuEach     = 2 * time.Millisecond // a statement
)

// checkSize says in what ways this machine is too small for a scenario.
func checkSize(s *scenario.Scenario, dir string) error {
	var lacks []error
	need := func(what string, want, have int64, fix string) {
		if have > 0 && want > have {
			lacks = append(lacks, fmt.Errorf("it needs %d %s, and has %d%s", want, what, have, fix))
		}
	}
	read := report.ReadNumber
	n := int64(s.Nodes())

	need("cores", int64(time.Duration(n)*cpuEach/s.Interval.D()), int64(runtime.NumCPU()), "")
	need("MiB of free memory", (n*memoryEach)>>20+512, read("/proc/meminfo", `MemAvailable:\s*(\d+)`)>>10, "")
	need("MiB in its cgroup", (n*memoryEach)>>20+512, read("/sys/fs/cgroup/memory.max", `(\d+)`)>>20, "")
	need("free process ids", n*threadsEach, read("/proc/sys/kernel/pid_max", `(\d+)`)-read("/proc/loadavg", `/(\d+)`), " (see kernel.pid_max)")
	need("threads in its cgroup", n*threadsEach, read("/sys/fs/cgroup/pids.max", `(\d+)`), "")
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NPROC, &limit) == nil {
		need("threads", n*threadsEach, int64(limit.Cur), " (see ulimit -u)")
	}
	files := int64(1000 + s.Readers.Followers*2)
	if s.Does(scenario.DiskFull) {
		files += 3 * n
	}
	if s.Does(scenario.Lie, scenario.Skew, scenario.SlowDisk) {
		files += n
	}
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		need("open files", files, int64(limit.Cur), " (see ulimit -n)")
	}
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) == nil {
		need("MiB of disk", (n*diskEach)>>20, int64(disk.Bavail)*disk.Bsize>>20, " under --out")
	}
	if len(lacks) == 0 {
		return nil
	}
	return fmt.Errorf("this machine is too small for %d witnesses:\n%w\nplay fewer with --witnesses, or try it with --force",
		s.Witnesses, errors.Join(lacks...))
}

// A usage is what the machine has done since it started.
type usage struct {
	lab                 time.Duration // this process's CPU
	idle, stolen, total int64         // all cores' time
	unread              int64         // UDP packets dropped at full sockets
}

func readUsage() (u usage) {
	var own syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &own)
	u.lab = time.Duration(own.Utime.Nano() + own.Stime.Nano())
	u.unread = report.ReadNumber("/proc/net/snmp", `Udp: (?:\d+ ){4}(\d+)`)
	stat, _ := os.ReadFile("/proc/stat")
	for i, field := range strings.Fields(string(stat[:min(len(stat), 200)])) {
		n, _ := strconv.ParseInt(field, 10, 64)
		if i <= 8 {
			u.total += n
		}
		if i == 8 {
			u.stolen = n
		}
		if i == 4 || i == 5 { // idle, and waiting for the disk
			u.idle += n
		}
	}
	return u
}
