package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/node/slack"
)

// To seal and write a packet takes about 10 µs, and a busy leader sends ten thousand a second. So a replica
// leaves the rest of a burst to another goroutine, while its machine goes on. One such goroutine fills a gigabit.
// The pacer takes the queue for part of the link, since its probes wait there too.

const (
	// A burst is the sends of burstTime. Its first directSends are not worth waking a thread for.
	burstTime   = time.Millisecond
	directSends = 8

	// With queueLength calls waiting, the next waits for room, as long as a direct send would have taken.
	queueLength = 4096
)

// A sendQueue runs a replica's sends to witnesses in the order in which they were made.
type sendQueue struct {
	calls   chan func()
	pending atomic.Int64 // calls that are queued or under way
	closed  <-chan struct{}

	mu         sync.Mutex
	burstBegan time.Time
	burstSends int
}

func newSendQueue(closed <-chan struct{}) *sendQueue {
	q := &sendQueue{calls: make(chan func(), queueLength), closed: closed}
	go q.run()
	return q
}

func (q *sendQueue) run() {
	for {
		select {
		case send := <-q.calls:
			send()
			if q.pending.Add(-1) == 0 {
				slack.Shed()
			}
		case <-q.closed:
			return
		}
	}
}

// count adds so many sends to the present burst, and reports whether they should be queued.
// On one processor the queue would only make them wait for the end of the machine's turn.
func (q *sendQueue) count(sends int, now time.Time) (queued bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now.Sub(q.burstBegan) > burstTime {
		q.burstBegan = now
		q.burstSends = 0
	}
	q.burstSends += sends
	return q.pending.Load() > 0 || q.burstSends > directSends && !procs.Narrow()
}

func (q *sendQueue) add(send func()) {
	q.pending.Add(1)
	select {
	case q.calls <- send:
	case <-q.closed:
	}
}
