package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// F2801: the steady clock of a suspended machine stands still. The others go on meanwhile, and it hears nobody when it wakes.
func TestAReplicaThatWasSuspendedDoesNotGiveItsOldHead(t *testing.T) {
	for name, choose := range map[string]func(*network) *replica{"the leader": (*network).leader, "a standby": func(n *network) *replica { return n.followers()[0] }} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			r, since := choose(n), n.Now()
			r.paused = true
			n.cut(r)
			n.publishes(5, 10*time.Second)
			r.suspended, r.inbox = n.Now().Sub(since), nil
			if r.Serving() {
				t.Error("it serves before its first step")
			}
			n.resume(r)
			for range 300 {
				if n.Run(10 * time.Millisecond); r.Serving() {
					t.Fatalf("it serves statement %d, and the log is at %d", r.head(), n.head())
				}
			}
			n.drop = nil
			n.recovers()
		})
	}
}

func TestADateThatIsSetForwardEndsALeaseOnlyForAMoment(t *testing.T) {
	n := newNetwork(t, 3)
	for _, r := range n.replicas {
		r.skew += 100 * time.Millisecond
		n.Run(10 * time.Millisecond)
		n.await(700*time.Millisecond, "it to be current", r.Current)
	}
}

// What the leader sent in the suspend's first moments has waited in a queue, and comes half a second after the wake.
func TestAStandbyThatWasSuspendedTrustsNoQueuedKeepalive(t *testing.T) {
	n := newNetwork(t, 3)
	r, since := n.followers()[0], n.Now()
	r.paused = true
	n.Run(400 * time.Millisecond)
	n.cut(r)
	n.publishes(5, 10*time.Second)
	queued := r.inbox
	r.suspended, r.inbox = n.Now().Sub(since), nil
	n.resume(r)
	n.Run(500 * time.Millisecond)
	r.inbox = queued
	n.resume(r)
	for range 300 {
		if n.Run(10 * time.Millisecond); r.Serving() {
			t.Fatalf("it serves statement %d, and the log is at %d", r.head(), n.head())
		}
	}
	n.drop = nil
	n.recovers()
}

// F2801: a virtual machine is paused with both of its clocks.
func TestBugAReplicaThatWasPausedWithItsDateGivesItsOldHead(t *testing.T) {
	if knownbug.Open(t, "F2801", "it gives statement") {
		return
	}
	n := newNetwork(t, 3)
	r, since := n.followers()[0], n.Now()
	r.paused = true
	n.publishes(5, 10*time.Second)
	r.suspended, r.skew, r.inbox = n.Now().Sub(since), since.Sub(n.Now()), nil
	if r.Current() {
		t.Errorf("it gives statement %d as the newest, and the log is at %d", r.head(), n.head())
	}
	r.skew = 0
	n.resume(r)
	n.recovers()
}
