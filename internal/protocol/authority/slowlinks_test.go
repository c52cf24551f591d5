package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
)

// F2808: the last replica's round trip to the witnesses is longer than a poll.
func TestALoneReplicaOnASlowLinkLeads(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{480 * time.Millisecond, 550 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			n := newNetwork(t, 3)
			last := n.followers()[0]
			n.kill(n.followers()[1], n.leader())
			last.delay = delay
			n.publishes(3, 30*time.Second)
			last.delay = 0
			n.recovers()
		})
	}
}

// F2809: the round trip between the replicas is longer than the lease, and all are near the witnesses.
func TestReplicasThatAreTooFarApartForALeaseGoOnAsIfCutOff(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{1800 * time.Millisecond, 1950 * time.Millisecond, 2200 * time.Millisecond, 2900 * time.Millisecond, 3400 * time.Millisecond} {
		for dead := range 2 {
			t.Run(fmt.Sprint(trip, " with ", dead, " dead"), func(t *testing.T) {
				n := newNetwork(t, 3)
				n.kill(n.followers()[:dead]...)
				n.Run(3 * time.Second)
				n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
					m, delay := n.path(from, to, m)
					if from.IsReplica() && to.IsReplica() {
						delay += trip / 2
					}
					return m, delay
				}
				n.Run(20 * time.Second)
				for i := range 3 {
					c := n.change(fmt.Sprint("a", i))
					n.await(10*time.Second, "a change", func() bool {
						return slices.ContainsFunc(n.running(), func(r *replica) bool { return n.confirm(r, c) == nil })
					})
				}
				n.Path = n.path
				n.Run(5 * time.Second)
				n.recovers()
			})
		}
	}
}

func TestALoneReplicaOnASlowLinkToItsOnlyWitnessLeads(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(1, 1) })
	last := n.followers()[0]
	n.kill(n.followers()[1], n.leader())
	last.delay = time.Second
	n.publishes(3, 30*time.Second)
	last.delay = 0
	n.recovers()
}

// The first claim waits for every replica.
func TestALogBeginsThoughAReplicaIsTooFarForALease(t *testing.T) {
	newNetwork(t, 3, func(n *network) {
		n.meddle = func() {
			n.replicas[2].delay = 1100 * time.Millisecond
			n.publishes(3, 30*time.Second)
			n.replicas[2].delay = 0
		}
	})
}

// F2809: the round trip between the replicas is just under the lease.
func TestReplicasThatAreNearlyTooFarApartGiveTheirHead(t *testing.T) {
	n := newNetwork(t, 3)
	n.trip = 1850 * time.Millisecond
	n.Run(20 * time.Second)
	given := 0
	for range 100 {
		told := false
		for _, r := range n.running() {
			r.ConfirmHead(func(err error) {
				if err == nil && !told {
					told = true
					given++
				}
			})
			n.Wake(r.peer)
		}
		n.Run(100 * time.Millisecond)
	}
	if n.Run(4 * time.Second); given < 90 {
		t.Errorf("a replica gives its head in %d of 100 looks", given)
	}
	n.trip = 10 * time.Millisecond
	n.Run(5 * time.Second)
}
