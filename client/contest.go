package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// trial is how long a server has a payload to itself, and how long the next gets, from its first byte, to show its pace.
const trial = time.Second

// A contest is the downloads of one payload or snapshot. Nothing but another server shows whether the first is
// slow or the client's own link is, so the next is asked after a second. But on a thin link two downloads
// halve each other. So a latecomer stands back after its trial, for as long as the others
// deliver at least half of what it did, and at most for a second a megabyte.
type contest struct {
	size      int
	bytes     atomic.Int64 // that have come, from all servers
	returning atomic.Bool  // one that stood back has yet to show its pace, so the others wait
}

var errStandingBack = errors.New("another server is about as fast")

// contend downloads from one server, at its turn.
func contend[T any](c *contest, s server, download func(server) (T, error)) (none T, _ error) {
	var own, pace atomic.Int64
	counted := s
	counted.heard = func(bytes int) {
		own.Add(int64(bytes))
		c.bytes.Add(int64(bytes))
		s.heard(bytes)
	}

	ctx, end := context.WithCancelCause(s.ctx)
	defer end(nil)
	onTrial := counted
	onTrial.ctx = ctx
	onTrial.heard = func(bytes int) {
		if before := c.bytes.Load(); before > 0 && bytes > 0 && own.Load() == 0 {
			go func() {
				if mine, others := c.measure(ctx, &own, before); own.Load() < int64(c.size/2) && others >= mine/2 {
					pace.Store(mine)
					end(errStandingBack)
				}
			}()
		}
		counted.heard(bytes)
	}
	if data, err := download(onTrial); err == nil || context.Cause(ctx) != errStandingBack {
		return data, err
	}
	if err := c.standBack(s, pace.Load()); err != nil {
		return none, err
	}
	return download(counted)
}

// measure returns the bytes of a latecomer and of the others in the first trial at whose end it is no longer speeding
// up, as a new connection does for many round trips. before is what all had sent when it began.
func (c *contest) measure(ctx context.Context, own *atomic.Int64, before int64) (mine, others int64) {
	owns, alls := []int64{0}, []int64{before} // after each half of a trial
	half := func(n int) int64 { return owns[n] - owns[n-1] }
	for n := 1; ; n++ {
		select {
		case <-ctx.Done():
			return 0, 0
		case <-time.After(trial / 2):
		}
		if owns, alls = append(owns, own.Load()), append(alls, c.bytes.Load()); n >= 2 && half(n) <= half(max(n-2, 1))*3/2 {
			mine = owns[n] - owns[n-2]
			return mine, alls[n] - alls[n-2] - mine
		}
	}
}

// standBack waits while the others keep up with half of pace, which is in bytes a trial.
// If they have sent a whole payload meanwhile and the contest is not over, that was a false one.
func (c *contest) standBack(s server, pace int64) error {
	whole := c.bytes.Load() + int64(c.size)
	for left := atAMegabyteASecond(c.size); left > 0 && c.bytes.Load() < whole; left -= trial {
		s.heard(stride) // it has not stalled
		before := c.bytes.Load()
		select {
		case <-s.over:
			return errLate
		case <-time.After(trial):
		}
		if c.bytes.Load()-before <= pace/2 && !c.returning.Swap(true) {
			time.AfterFunc(2*trial, func() { c.returning.Store(false) })
			break
		}
	}
	return s.ctx.Err()
}
