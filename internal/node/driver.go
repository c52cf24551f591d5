package node

import (
	"context"
	"errors"
	"runtime"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/transport"
)

// maxBurst bounds the messages between two calls of Wake, so that timers are
// served under a flood.
const maxBurst = 128

// A driver is the one goroutine that touches a machine.
type driver struct {
	machine core.Machine
	clock   core.Clock
	inbox   <-chan transport.Delivery
	calls   chan func() // whose callers wait
	posts   chan func() // whose callers do not
	stopped chan struct{}
}

func newDriver(m core.Machine, clock core.Clock, inbox <-chan transport.Delivery) *driver {
	return &driver{m, clock, inbox, make(chan func()), make(chan func(), 64), make(chan struct{})}
}

// run drives the machine until ctx ends.
func (d *driver) run(ctx context.Context) {
	defer close(d.stopped)
	oneProcessor := runtime.GOMAXPROCS(0) == 1
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		timer.Reset(min(d.machine.Wake().Sub(d.clock.Now()), time.Hour))
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case m := <-d.inbox:
			d.machine.Receive(m.From, m.Message)
		case call := <-d.calls:
			call()
		case call := <-d.posts:
			call()
		}
		if oneProcessor {
			// Let packets that came with this one be decrypted, so that a single
			// Wake, and a single sync or report, serves them all.
			runtime.Gosched()
		}
		d.drain()
	}
}

// drain hands the machine what else is waiting.
func (d *driver) drain() {
	for range maxBurst {
		select {
		case m := <-d.inbox:
			d.machine.Receive(m.From, m.Message)
		case call := <-d.calls:
			call()
		default:
			return
		}
	}
}

var errStopped = errors.New("the node is shutting down")

// do runs f on the machine's goroutine, and waits for it. If it returns an error,
// f has not run and never will.
func (d *driver) do(ctx context.Context, f func()) error {
	done := make(chan struct{})
	select {
	case d.calls <- func() { f(); close(done) }:
		<-done
		return nil
	case <-d.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// post runs f on the machine's goroutine soon, unless too many are waiting.
func (d *driver) post(f func()) {
	select {
	case d.posts <- f:
	default:
	}
}
