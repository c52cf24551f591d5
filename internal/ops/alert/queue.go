package alert

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// A queue is what one channel has yet to take. So one that is broken holds up no other.
type queue struct {
	Channel
	added chan struct{} // has a value if waiting has grown

	mu        sync.Mutex
	waiting   []*delivery // the oldest first
	restUntil time.Time   // the channel has asked to be left alone
}

type delivery struct {
	id         string
	problem    error         // with the last try, if there was one
	pause      time.Duration // after it
	due        time.Time
	toldToWait int  // how often
	passedOver bool // later alerts no longer wait for it, since the fault seems to be with this one
}

const (
	// A delivery that fails is tried again after firstPause, and then less and less often.
	firstPause, longestPause = time.Second, time.Minute
	// longestRest bounds what a channel may ask for.
	longestRest = 10 * time.Minute
	// A channel that keeps telling one alert to wait may mean that alert, as with a quota of bytes. After
	// briefAfter times every other try is of its short form, and after passAfter the later ones go first.
	briefAfter, passAfter = 2, 4
)

// isTriedInShort is for the goroutine that delivers.
func (d *delivery) isTriedInShort() bool { return d.toldToWait >= briefAfter && d.toldToWait%2 == 0 }

func (q *queue) add(id string, toldToWait int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.index(id) < 0 {
		q.waiting = append(q.waiting, &delivery{id: id, toldToWait: toldToWait, passedOver: toldToWait >= passAfter})
	}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// index needs the lock.
func (q *queue) index(id string) int {
	return slices.IndexFunc(q.waiting, func(d *delivery) bool { return d.id == id })
}

func (q *queue) has(id string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.index(id) >= 0
}

// next returns the delivery that is due first, and how long until then. So one that keeps failing holds up no new alert.
func (q *queue) next() (*delivery, time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		return nil, time.Hour
	}
	d := slices.MinFunc(q.waiting, func(a, b *delivery) int { return a.due.Compare(b.due) })
	return d, max(time.Until(d.due), time.Until(q.restUntil))
}

// before returns the deliveries that should arrive before one.
func (q *queue) before(d *delivery) []*delivery {
	q.mu.Lock()
	defer q.mu.Unlock()
	older := slices.Clone(q.waiting[:q.index(d.id)])
	return slices.DeleteFunc(older, func(d *delivery) bool { return d.passedOver })
}

// inTurn returns all deliveries, the oldest first. Those that are passed over come last, by how often they were told to wait.
func (q *queue) inTurn() []*delivery {
	q.mu.Lock()
	defer q.mu.Unlock()
	turns := slices.Clone(q.waiting)
	slices.SortStableFunc(turns, func(a, b *delivery) int { return a.toldToWait/passAfter - b.toldToWait/passAfter })
	return turns
}

// rest returns how much longer the channel wants to be left alone.
func (q *queue) rest() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Until(q.restUntil)
}

// awaitRest returns false if the rest is a long one, or ctx ends first.
func (q *queue) awaitRest(ctx context.Context) bool {
	rest := q.rest()
	if rest > longestPause {
		return false
	}
	select {
	case <-ctx.Done():
	case <-time.After(rest):
	}
	return ctx.Err() == nil
}

// postpone notes a try that has failed, and returns the problem.
func (q *queue) postpone(d *delivery, err error) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	d.problem = fmt.Errorf("the alert %s is not yet delivered by --%s: %w", d.id, q.Name, err)
	d.pause = min(max(2*d.pause, firstPause), longestPause)
	d.due = time.Now().Add(d.pause)
	refusal, refused := errors.AsType[*statusError](err)
	if refused && refusal.isBusy() {
		if refusal.retryAfter > 0 {
			d.due = time.Now().Add(min(refusal.retryAfter, longestRest))
		}
		q.restUntil = d.due
		d.toldToWait++
		d.passedOver = d.passedOver || d.toldToWait >= passAfter
	}
	return d.problem
}

// remove notes a delivery that has arrived.
func (q *queue) remove(d *delivery) {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := q.index(d.id)
	for _, older := range q.waiting[:i] {
		older.passedOver = true
	}
	q.waiting = slices.Delete(q.waiting, i, i+1)
}
