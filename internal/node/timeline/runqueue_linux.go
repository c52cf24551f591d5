package timeline

import (
	"bytes"
	"fmt"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A runQueue reads how long threads have been ready to run without a core.
type runQueue struct {
	threads map[int]*thread // by id
	text    [80]byte
}

type thread struct {
	schedstat int // the open file, or -1
	waited    time.Duration
}

// waited returns how long the caller's thread has waited since it last called, or 0 if the kernel does not say.
func (q *runQueue) waited() time.Duration {
	id := unix.Gettid()
	if q.threads == nil {
		q.threads = map[int]*thread{}
	}
	t, known := q.threads[id]
	if !known {
		t = new(thread)
		t.schedstat, _ = unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", id), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		q.threads[id] = t
	}
	// An ordinary call would wake Go's monitor thread, which costs more than the reading.
	n, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(t.schedstat), uintptr(unsafe.Pointer(&q.text)), uintptr(len(q.text)), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	fields := bytes.Fields(q.text[:n]) // nanoseconds on a core, nanoseconds waiting for one, and turns
	if len(fields) < 2 {
		return 0
	}
	total, _ := strconv.ParseInt(string(fields[1]), 10, 64)
	before := t.waited
	t.waited = time.Duration(total)
	if !known {
		return 0
	}
	return t.waited - before
}

func (q *runQueue) close() {
	for _, t := range q.threads {
		unix.Close(t.schedstat)
	}
	q.threads = nil
}
