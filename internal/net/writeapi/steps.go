package writeapi

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// When a fast clock is set right, the dates that it has given out look newer by as much, and a late copy could
// pass for a new request. So a date that the clock could have given before it stepped back counts as of then.

const (
	// leastStep is far above the jitter between the two clocks.
	leastStep = 50 * time.Millisecond
	// longestHeld is how late a copy is allowed for. After a longer step, a copy that is no later is still ahead of the clock.
	longestHeld = 15 * time.Minute
)

// A moment is one reading of both clocks.
type moment struct{ wall, steady time.Duration }

// An era is a time in which the wall clock has not stepped.
type era struct{ first, last moment }

// offset is how far the wall clock is ahead of the steady one.
func (m moment) offset() time.Duration { return m.wall - m.steady }

// clockSteps remembers the recent steps of the replica's wall clock.
type clockSteps struct {
	read func() moment

	mu   sync.Mutex
	eras []era // the last is the present one
}

func newClockSteps() *clockSteps {
	start := time.Now()
	return &clockSteps{read: func() moment {
		now := time.Now()
		return moment{time.Duration(now.UnixNano()), now.Sub(start)}
	}}
}

// watching looks at the clock around each request, since each answer tells the time.
func (c *clockSteps) watching(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.ServeHTTP(w, r)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.look()
	})
}

// look needs the lock.
func (c *clockSteps) look() moment {
	now, present := c.read(), len(c.eras)-1
	if present >= 0 && (now.offset()-c.eras[present].first.offset()).Abs() < leastStep {
		c.eras[present].last = now
		return now
	}
	c.eras = slices.DeleteFunc(c.eras, func(e era) bool { return now.steady-e.last.steady > longestHeld+readingLasts })
	c.eras = append(c.eras, era{now, now})
	return now
}

// age returns how long ago a request with that date may have been sent, at the most.
func (c *clockSteps) age(sent time.Time) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, date, age := c.look(), time.Duration(sent.UnixNano()), time.Since(sent)
	for _, e := range c.eras[:len(c.eras)-1] {
		// A client goes on from its last reading for a while.
		couldGive := date >= e.first.wall-maxAhead && date <= e.last.wall+readingLasts
		held := now.steady - (date - e.first.offset())
		if couldGive && held <= longestHeld {
			age = max(age, held)
		}
	}
	return age
}
