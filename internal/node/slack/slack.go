// Package slack keeps Go's monitor thread from polling.
//
// Whenever any goroutine runs, or is merely waiting for a core, that thread wakes
// every 20 µs to see whether it should be interrupted. In a node that works for a
// few milliseconds at a time, this costs as much as the work, and the busier the
// machine, the more (journal/the-monitor-thread.md). Go has no setting for it, but
// Linux lets each thread's timers be late by some time, which it calls timer slack.
//
// The monitor thread starts before any code of ours, and only a privileged process
// may change another thread's slack. So whoever starts a node gives it much, and
// the threads that do the node's work give it up. A node that is started with none
// works the same, at a higher cost.
//
// Every timer of Go's wakes that thread too, so a node's machine has an [Alarm] instead.
package slack

import "time"

// The slack with which to start each kind of node. The units in deploy say the same.
// Twice this is how long a goroutine can keep a processor from the others.
const (
	Witness = 20 * time.Millisecond
	Replica = 10 * time.Millisecond
)

const working = 500 * time.Microsecond

// Bequeath gives d to the processes that this thread starts from now on.
func Bequeath(d time.Duration) { set(d) }

// Shed makes this thread's timers punctual. Goroutines move between threads, and it
// is the last thread to have run one that waits for the next timer. So a goroutine
// that cares calls this each time before it waits.
func Shed() { set(working) }

// Rouse wakes the monitor thread, which then watches until the process is idle again.
// It sleeps through work that an [Alarm] or a packet has begun, so a goroutine that may
// keep its processor for long, without an ordinary system call, must call this.
func Rouse() { rouse() }

// Rung has a value once the time has come, and now and then before.
func (a *Alarm) Rung() <-chan struct{} { return a.rung }

func ring(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
