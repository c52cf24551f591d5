// Package procs keeps a replica on one processor for as long as that is ample.
//
// While Go has a processor to spare, it wakes a second thread whenever a goroutine
// becomes ready, and that thread nearly always finds nothing to do. For a replica,
// which works for some microseconds at a time, this is a third of its cost
// (journal/the-leaders-wake-ups.md). But on one processor, heavy work would keep
// the protocol waiting. So the process takes all its processors again as soon as
// such work is announced ([Expect]) or shows in its use of time ([Turn]).
//
// The number of processors belongs to the whole process, and so does the state of
// this package. Unless [Ration] is running, it does nothing.
package procs

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// Heavy is the work that is too much for one turn of the machine on one processor: a quarter
	// of the time between a leader's beats. It is over what every statement takes of a leader of
	// 2,000, which sends to 500 witnesses in one turn, and under what it takes to ask them all.
	Heavy = 20 * time.Millisecond

	// GOMAXPROCS is raised when over 50% of a core is used during busyWindow. It goes back
	// to 1 after a calmWindow with under 25%, and no heavy work.
	busyWindow = 100 * time.Millisecond
	calmWindow = 2 * time.Second
)

var (
	narrow   atomic.Bool
	expected atomic.Int64 // nanoseconds of work, in this turn
	wanted   = make(chan struct{}, 1)
	recent   meter // belongs to the machine's goroutine
)

// Ration runs until ctx ends. The processors that the process has now are the most
// that it will take, so GOMAXPROCS is the ceiling.
func Ration(ctx context.Context) {
	most := runtime.GOMAXPROCS(0)
	use := func(n int) {
		runtime.GOMAXPROCS(n)
		narrow.Store(n < most)
	}
	defer use(most)
	for m := new(meter); ; {
		m.share(time.Now())
		var over <-chan time.Time
		if !narrow.Load() {
			over = time.After(calmWindow)
		}
		select {
		case <-ctx.Done():
			return
		case <-wanted:
			use(most)
		case <-over:
			if m.share(time.Now()) < 0.25 {
				use(1)
			}
		}
	}
}

// Narrow reports whether the process is being kept on one processor.
func Narrow() bool { return narrow.Load() }

// Expect announces about that much work. Any goroutine may call it.
func Expect(work time.Duration) {
	if expected.Add(int64(work)) < int64(Heavy) {
		return
	}
	expected.Store(0)
	select {
	case wanted <- struct{}{}:
		// The change has to wait if garbage is being collected, and the caller must not.
		if narrow.Load() {
			runtime.Gosched()
		}
	default:
	}
}

// Turn is for the goroutine that drives the machine to call after each turn.
func Turn(now time.Time) {
	expected.Store(0)
	if narrow.Load() && now.Sub(recent.at) >= busyWindow && recent.share(now) > 0.5 {
		Expect(Heavy)
	}
}

// A meter measures the time that the process uses.
type meter struct {
	at   time.Time
	used time.Duration
}

// share returns how much of one processor has been used since the last call.
func (m *meter) share(now time.Time) float64 {
	last := *m
	*m = meter{now, TimeUsed()}
	return float64(m.used-last.used) / float64(now.Sub(last.at))
}
