package readapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While others wait, a reader loses its turn if one write of largeSize takes this long.
	// That is about half of the least pace that [request.writer] allows.
	stalledAfter = 500 * time.Millisecond
	// watchEvery is how often that is looked for.
	watchEvery = 50 * time.Millisecond
)

// turns are the places for large responses. Each is charged to its reader's address. The
// addresses that wait take turns, and nobody keeps them waiting by reading nothing, or by
// holding over half of the places.
type turns struct {
	places chan struct{} // holds a value for each that is taken

	mu      sync.Mutex
	readers map[string]*reader // by address, while it has a turn
	waiting int                // turns, of all readers
}

// A reader is the requests from one address.
type reader struct {
	front   chan struct{} // holds a value while one of them waits for a place; the others wait here
	turns   int           // waiting, held or lost
	waiting int
	held    int
}

// A turn is one request's place.
type turn struct {
	all     *turns
	address string
	began   time.Time
	lost    bool
	writing atomic.Pointer[time.Time] // since when a write has been under way, or nil
}

func newTurns(places int) *turns {
	return &turns{places: make(chan struct{}, places), readers: map[string]*reader{}}
}

// take waits for a place, and returns nil if ctx ends first.
func (a *turns) take(ctx context.Context, address string) *turn {
	a.mu.Lock()
	r := a.readers[address]
	if r == nil {
		r = &reader{front: make(chan struct{}, 1)}
		a.readers[address] = r
	}
	r.turns, r.waiting, a.waiting = r.turns+1, r.waiting+1, a.waiting+1
	a.mu.Unlock()

	placed := enter(ctx, r.front)
	if placed {
		placed = enter(ctx, a.places)
		<-r.front
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if r.waiting, a.waiting = r.waiting-1, a.waiting-1; !placed {
		a.leave(address)
		return nil
	}
	r.held++
	return &turn{all: a, address: address, began: time.Now()}
}

func enter(ctx context.Context, room chan struct{}) bool {
	select {
	case room <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (a *turns) leave(address string) {
	r := a.readers[address]
	if r.turns--; r.turns == 0 {
		delete(a.readers, address)
	}
}

func (t *turn) release() {
	t.all.mu.Lock()
	defer t.all.mu.Unlock()
	if !t.lost {
		t.all.readers[t.address].held--
	}
	t.all.leave(t.address)
	<-t.all.places
}

// watch calls cut if the turn is lost before stop is called.
func (t *turn) watch(cut func()) (stop func()) {
	stopped := make(chan struct{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ticks := time.Tick(watchEvery); !t.loses(); {
			select {
			case <-ticks:
			case <-stopped:
				return
			}
		}
		cut()
	})
	return func() { close(stopped); watcher.Wait() }
}

// loses reports whether the turn must go to one who waits.
func (t *turn) loses() bool {
	a := t.all
	a.mu.Lock()
	defer a.mu.Unlock()
	r, writing := a.readers[t.address], t.writing.Load()
	stalled := a.waiting > 0 && writing != nil && time.Since(*writing) >= stalledAfter
	greedy := a.waiting > r.waiting && r.held > (cap(a.places)+1)/2 && time.Since(t.began) >= longestQueue/2
	if t.lost = stalled || greedy; t.lost {
		r.held--
	}
	return t.lost
}
