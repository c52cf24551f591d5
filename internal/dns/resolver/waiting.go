package resolver

import (
	"slices"
	"sync"
	"time"

	"halden.example/halden/internal/dns/dnsserver"
)

// These bound a light resolver's memory, whatever its DNS server asks and its servers send.
const (
	maxProving = 32   // requests that are out. Their largest answers must leave the collector half of the heap
	maxBatch   = 32   // questions for one request. So a server that is 100 ms away can give 10,000 answers a second
	maxWaiting = 2048 // questions for which no request is out
)

// A waiter is a question that needs a proof.
type waiter struct {
	*dnsserver.Query
	arrived time.Time
	own     bool // no proof that came before it will do
}

// A waitingList hands questions to at most [maxProving] workers, the newest first. After a stall or in a flood the
// oldest have been given up by their askers, and to work through those would make every later question late too.
type waitingList struct {
	patience time.Duration // how long a question may wait for a worker

	mu      sync.Mutex
	waiters []waiter // the newest last
	workers int      // that will call take again
}

// add returns the waiters that are dropped, and whether the caller must start another worker.
func (w *waitingList) add(now time.Time, waiters ...waiter) (dropped []waiter, start bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiters = append(w.waiters, waiters...)
	start = w.workers < maxProving
	if start {
		w.workers++
	}
	return w.dropOldest(now), start
}

// take returns the next questions for a worker, which must end if there are none, and the waiters that are dropped.
func (w *waitingList) take(now time.Time) (batch, dropped []waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	dropped = w.dropOldest(now)
	rest := max(len(w.waiters)-maxBatch, 0)
	batch = slices.Clone(w.waiters[rest:])
	w.waiters = slices.Delete(w.waiters, rest, len(w.waiters))
	if len(batch) == 0 {
		w.workers--
	}
	return batch, dropped
}

func (w *waitingList) dropOldest(now time.Time) (dropped []waiter) {
	for len(w.waiters) > maxWaiting || len(w.waiters) > 0 && now.Sub(w.waiters[0].arrived) >= w.patience {
		dropped = append(dropped, w.waiters[0])
		w.waiters[0] = waiter{}
		w.waiters = w.waiters[1:]
	}
	return dropped
}
