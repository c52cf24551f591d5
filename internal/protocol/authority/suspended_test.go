package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// askForHead asks r for its head, as a reader does, and fails the test if that lacks what any node had served before.
func (n *network) askForHead(r *replica, answered func(error)) {
	var served uint64
	for _, other := range n.running() {
		served = max(served, other.Held())
	}
	r.ConfirmHead(func(err error) {
		if err == nil && r.head() < served {
			n.t.Errorf("%s gives statement %d as the newest, and %d was served before it was asked", r.peer, r.head(), served)
		}
		answered(err)
	})
}

// F2801: a machine is suspended, and its steady clock stands still. That of a virtual machine may be paused with its date.
// The others go on meanwhile. What they sent in the first moments has waited in a queue, and comes half a second after the wake.
func TestAReplicaThatWasPausedDoesNotGiveItsOldHead(t *testing.T) {
	t.Parallel()
	for i := range 8 {
		leads, withDate, cutOff := i&1 != 0, i&2 != 0, i&4 != 0
		t.Run(fmt.Sprint("leads ", leads, ", with its date ", withDate, ", cut off ", cutOff), func(t *testing.T) {
			n := newNetwork(t, 3)
			r, since := n.followers()[0], n.Now()
			if leads {
				r = n.leader()
			}
			n.askForHead(r, func(error) {})
			n.Wake(r.peer)
			r.paused = true
			n.Run(400 * time.Millisecond)
			n.cut(r)
			n.publishes(5, 10*time.Second)
			queued := r.inbox
			r.suspended, r.inbox, r.paused = n.Now().Sub(since)-time.Microsecond, nil, false
			if withDate {
				r.skew = -r.suspended
			}
			if !cutOff {
				n.drop = nil
			}
			given := 0
			for step := range 300 {
				n.askForHead(r, func(err error) {
					if err == nil {
						given++
					}
				})
				if step == 50 {
					r.inbox = queued
				}
				n.resume(r)
				n.Run(10 * time.Millisecond)
			}
			if (given == 0) != cutOff {
				t.Errorf("it has given its head %d times", given)
			}
			n.drop, r.skew = nil, 0
			n.recovers()
		})
	}
}

func TestAHeadTakesTwoRoundTripsBetweenReplicas(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss, n.steady = 0, true })
	n.untilPhase(500 * time.Millisecond)
	for _, r := range n.replicas {
		began, took := n.Now(), time.Duration(0)
		n.must(n.call(r, func(done func(error)) {
			n.askForHead(r, func(err error) { took = n.Now().Sub(began); done(err) })
		}))
		if took > 2*n.trip+10*time.Millisecond {
			t.Errorf("%s took %v", r.peer, took)
		}
	}
}

// Witnesses serve a certificate as soon as they have it, and here the leader never hears that they do.
func TestNoHeadIsGivenWhileALaterCertificateIsOut(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(500 * time.Millisecond)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Held); return is }
	n.Run(time.Second)
	for _, r := range n.replicas {
		if err := n.call(r, r.ConfirmHead); err == nil {
			t.Errorf("%s gives statement %d as the newest", r.peer, r.head())
		}
	}
}
