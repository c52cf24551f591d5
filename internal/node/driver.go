package node

import (
	"context"
	"errors"
	"time"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/node/slack"
	"halden.example/halden/internal/protocol/core"
)

// maxUrgent bounds the replicas' messages in a row. Without it, a node that cannot keep up
// with its leader would hear one witness for each full queue of those.
const maxUrgent = 16

const slowTurn = 300 * time.Millisecond

// An alarm is a [slack.Alarm].
type alarm interface {
	Set(time.Duration)
	Rung() <-chan struct{}
}

// A driver is the one goroutine that touches a machine.
type driver struct {
	machine core.Machine
	env     core.Env
	alarm   alarm
	urgent  <-chan transport.Delivery
	inbox   <-chan transport.Delivery
	calls   chan func()     // whose callers wait
	posts   chan func()     // whose callers do not
	worked  <-chan struct{} // in the background
	stopped chan struct{}
	warned  time.Time
}

func newDriver(m core.Machine, env core.Env, alarm alarm, urgent, inbox <-chan transport.Delivery) *driver {
	return &driver{
		machine: m, env: env, alarm: alarm, urgent: urgent, inbox: inbox,
		calls: make(chan func()), posts: make(chan func(), 64), stopped: make(chan struct{}),
	}
}

// run drives the machine until ctx ends.
func (d *driver) run(ctx context.Context) {
	defer close(d.stopped)
	for began := d.env.Clock.Now(); ; {
		due := d.machine.Wake()
		now := d.env.Clock.Now()
		d.noteTurn(now.Sub(began), now)
		procs.Turn(now)
		d.alarm.Set(min(due.Sub(now), time.Hour))
		slack.Shed()
		if !due.After(now) {
			slack.Rouse() // it will not wait, and others may want the processor
		}

		var m transport.Delivery
		var call func()
		select {
		case <-ctx.Done():
			return
		case <-d.alarm.Rung():
		case <-d.worked:
		case m = <-d.urgent:
		case m = <-d.inbox:
		case call = <-d.calls:
		case call = <-d.posts:
		}
		if began = d.env.Clock.Now(); call != nil {
			call()
		} else if m.Message != nil {
			d.machine.Receive(m.From, m.Message)
		}
		d.drain()
	}
}

// drain hands the machine what else is waiting.
func (d *driver) drain() {
	inARow := 0
	for range core.MaxBurst {
		// Replicas go first, and then wait for one message of a witness.
		if len(d.urgent) > 0 && inARow < maxUrgent {
			m := <-d.urgent
			d.machine.Receive(m.From, m.Message)
			inARow++
			continue
		}
		inARow = 0
		select {
		case m := <-d.inbox:
			d.machine.Receive(m.From, m.Message)
		case call := <-d.calls:
			call()
		default:
			if len(d.urgent) == 0 {
				return
			}
		}
	}
}

// noteTurn tells the operator when the machine has been deaf for long enough to
// miss a statement or lose the lead.
func (d *driver) noteTurn(took time.Duration, now time.Time) {
	if took > slowTurn && now.Sub(d.warned) > 10*time.Second {
		d.warned = now
		d.env.Log.Warn("the node stalled: its disk or its processor may be overloaded", "for", took.Round(time.Millisecond))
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
