package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/halden/internal/net/transport"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A counter is a machine that notes how it is driven.
type counter struct {
	due                    time.Time
	rang                   time.Time
	burst, longest, inputs int
}

func (c *counter) Receive(core.Peer, wire.Message) {
	c.inputs++
	c.burst++
	c.longest = max(c.longest, c.burst)
}

func (c *counter) Wake() time.Time {
	if c.burst = 0; !time.Now().Before(c.due) {
		c.rang, c.due = time.Now(), core.Never
	}
	return c.due
}

// A timer is an alarm that keeps a test's time.
type timer struct {
	*time.Timer
	rung chan struct{}
}

func newTimer() timer {
	rung := make(chan struct{}, 1)
	return timer{time.AfterFunc(time.Hour, func() { rung <- struct{}{} }), rung}
}

func (t timer) Set(d time.Duration)   { t.Reset(d) }
func (t timer) Rung() <-chan struct{} { return t.rung }

func TestDriver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inbox := make(chan transport.Delivery, 10*core.MaxBurst)
		for range cap(inbox) {
			inbox <- transport.Delivery{Message: new(wire.Held)}
		}
		machine := &counter{due: core.Never}
		d := newDriver(machine, core.Env{Clock: systemClock{}}, newTimer(), nil, inbox)
		ctx, stop := context.WithCancel(t.Context())
		go d.run(ctx)
		synctest.Wait()
		if machine.inputs != cap(inbox) || machine.longest < 2 || machine.longest > core.MaxBurst+1 {
			t.Errorf("%d messages, in bursts of up to %d", machine.inputs, machine.longest)
		}

		// A call may make work, so Wake must be asked again after it.
		due := time.Now().Add(90 * time.Minute)
		d.do(ctx, func() { machine.due = due })
		time.Sleep(2 * time.Hour)
		d.do(ctx, func() {
			if !machine.rang.Equal(due) {
				t.Errorf("woken at %v, not %v", machine.rang, due)
			}
		})

		stop()
		synctest.Wait()
		if err := d.do(t.Context(), func() { t.Error("ran after the end") }); !errors.Is(err, errStopped) {
			t.Errorf("got %v", err)
		}
	})
}

// An outrun is a machine whose leader sends another message for each that it takes.
type outrun struct {
	counter
	urgent           chan transport.Delivery
	left, heardAfter int // messages that the leader will send; all inputs when a witness was last heard
}

func (o *outrun) Receive(from core.Peer, m wire.Message) {
	if o.counter.Receive(from, m); !from.IsReplica() {
		o.heardAfter = o.inputs
	} else if o.left--; o.left > 0 {
		o.urgent <- transport.Delivery{From: from, Message: m}
	}
}

func TestALeaderThatOutrunsANodeStarvesNeitherItsTimersNorWitnesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := &outrun{counter: counter{due: core.Never}, urgent: make(chan transport.Delivery, 128), left: 100_000}
		inbox := make(chan transport.Delivery, 200)
		for range cap(machine.urgent) {
			machine.urgent <- transport.Delivery{From: "@leader", Message: new(wire.Proposal)}
		}
		for range cap(inbox) {
			inbox <- transport.Delivery{From: "w1", Message: new(wire.AskPending)}
		}
		go newDriver(machine, core.Env{Clock: systemClock{}}, newTimer(), machine.urgent, inbox).run(t.Context())
		synctest.Wait()
		if len(inbox) > 0 || machine.longest > core.MaxBurst+1 || machine.heardAfter > 2*maxUrgent*cap(inbox) {
			t.Errorf("bursts of up to %d messages, and the last witness was heard after %d", machine.longest, machine.heardAfter)
		}
	})
}
