package report

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// CPU returns the processor time of a running process, or 0.
func CPU(pid int) time.Duration {
	var now unix.Timespec
	if pid != 0 {
		unix.ClockGettime(int32(^pid<<3|2), &now) // as clock_getcpuclockid(3) has it
	}
	return time.Duration(now.Nano())
}

// PSS returns the proportional set size of a running process in bytes, or 0.
func PSS(pid int) int64 {
	return ReadNumber(fmt.Sprintf("/proc/%d/smaps_rollup", pid), `\nPss:\s*(\d+)`) << 10
}

// ReadNumber returns the number that a pattern's group finds in one of the
// kernel's files, or 0.
func ReadNumber(path, pattern string) int64 {
	n, _ := strconv.ParseInt(find(path, pattern), 10, 64)
	return n
}

func find(path, pattern string) string {
	data, _ := os.ReadFile(path)
	if match := regexp.MustCompile(pattern).FindSubmatch(data); match != nil {
		return string(match[1])
	}
	return ""
}
