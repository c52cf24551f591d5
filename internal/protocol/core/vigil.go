package core

import (
	"sync/atomic"
	"time"
)

// leastSleep is what the two clocks may drift apart by between two steps.
const leastSleep = 10 * time.Millisecond

// A Vigil notices that the machine has been suspended: the steady clock stands still meanwhile, and
// the date does not. A date that is set forward looks the same. So it may end a lease, and never a wait.
type Vigil struct {
	clock        Clock
	steady, wall time.Time    // at its start
	ahead        atomic.Int64 // how much further the date had moved by the last [Vigil.Woke]
}

// NewVigil begins one.
func NewVigil(c Clock) *Vigil { return &Vigil{clock: c, steady: c.Now(), wall: c.Wall()} }

// Slept reports whether that has happened since the last [Vigil.Woke]. It is safe for concurrent use.
func (v *Vigil) Slept() bool {
	before := time.Duration(v.ahead.Load())
	return v.clock.Wall().Sub(v.wall)-v.clock.Now().Sub(v.steady) > before+leastSleep
}

// Woke tells forget for how long the machine has slept, if it has, and only then begins anew. It is for the start of each step.
func (v *Vigil) Woke(forget func(time.Duration)) {
	// The clocks are read in the other order here, so that a wait between two readings is never taken for sleep.
	steady := v.clock.Now().Sub(v.steady)
	ahead := v.clock.Wall().Sub(v.wall) - steady
	if v.Slept() {
		forget(max(ahead-time.Duration(v.ahead.Load()), leastSleep))
	}
	v.ahead.Store(int64(ahead))
}
