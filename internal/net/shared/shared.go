// Package shared lets many requests share one question, which is asked only after each of them has come.
package shared

import (
	"context"
	"sync"
	"time"
)

// A Question is asked at most once in each period. It is safe for concurrent use.
type Question struct {
	period time.Duration
	ask    func() error

	mu      sync.Mutex
	next    *Answer   // of the asking that has not begun yet; or nil
	askedAt time.Time // when the last began
}

// An Answer is the outcome of one asking.
type Answer struct {
	done chan struct{}
	err  error // set before done is closed
}

// New returns a question. Several calls of ask may be under way at once.
func New(period time.Duration, ask func() error) *Question {
	return &Question{period: period, ask: ask}
}

// Next returns the answer to an asking that begins after this call.
func (q *Question) Next() *Answer {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &Answer{done: make(chan struct{})}
		time.AfterFunc(time.Until(q.askedAt.Add(q.period)), q.begin)
	}
	return q.next
}

func (q *Question) begin() {
	q.mu.Lock()
	answer := q.next
	q.next = nil
	q.askedAt = time.Now()
	q.mu.Unlock()
	answer.err = q.ask()
	close(answer.done)
}

// Done is closed once the answer has come.
func (a *Answer) Done() <-chan struct{} { return a.done }

// Poll returns the answer, if it has come.
func (a *Answer) Poll() (come bool, err error) {
	select {
	case <-a.done:
		return true, a.err
	default:
		return false, nil
	}
}

// Wait returns the answer, or the error of ctx.
func (a *Answer) Wait(ctx context.Context) error {
	select {
	case <-a.done:
		return a.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
