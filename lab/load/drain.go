package load

import (
	"context"
	"time"
)

// drainLimit is how long a run may go on after its end, for its backlog to be published.
const drainLimit = 3 * time.Minute

// drain waits, with no new load, until the probe has every change that was sent. That
// tells a change that is late from one that is lost. The faults that are in force stay.
func (l *Load) drain(ctx context.Context, say func(string, ...any)) {
	if l.Draining == nil || l.drained() {
		return
	}
	say("the load has ended; waiting for %d changes", l.unanswered.Load())
	began, head, patience := time.Now(), l.Head(), l.Draining()
	for moved := began; !l.drained() && time.Since(moved) < patience && time.Since(began) < drainLimit; {
		if SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) != nil {
			return
		}
		if h := l.Head(); h > head {
			head, moved = h, time.Now()
		}
	}
	l.Recorder.Drained(now())
	say("after %.1f s, %d changes are left", time.Since(began).Seconds(), l.unanswered.Load())
}

func (l *Load) drained() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unanswered.Load() == 0 && uint64(len(l.probed)) >= l.confirmed
}
