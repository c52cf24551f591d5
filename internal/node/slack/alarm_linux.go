package slack

import (
	"fmt"
	"io"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// leeway is how late an alarm may be. It spares setting one again for what is nearly the same time.
const leeway = 100 * time.Microsecond

// An Alarm is a timer of which Go's runtime knows nothing. One of Go's own wakes the
// monitor thread twice, and often the worker twice too, since Go sleeps for whole
// milliseconds and rounds down. And if it is put off, they still wake at the old time.
type Alarm struct {
	rung  chan struct{}
	timer io.Closer // a timerfd
	fd    uintptr
	at    time.Time
}

// NewAlarm returns an alarm that is not set. Its methods are for one goroutine.
func NewAlarm() (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("making a timer: %w", err)
	}
	a := &Alarm{rung: make(chan struct{}, 1), fd: uintptr(fd)}
	if a.timer, err = Watch(fd, "alarm", func() { ring(a.rung) }); err != nil {
		return nil, fmt.Errorf("watching a timer: %w", err)
	}
	return a, nil
}

// Set makes the alarm ring after d, instead of whenever it would have.
func (a *Alarm) Set(d time.Duration) {
	if d <= 0 {
		ring(a.rung)
		return
	}
	at := time.Now().Add(d)
	if late := a.at.Sub(at); late >= 0 && late <= leeway {
		return
	}
	a.at = at.Add(leeway / 2)
	after := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d + leeway/2))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0)
}

// Close frees the alarm.
func (a *Alarm) Close() { a.timer.Close() }
