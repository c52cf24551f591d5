package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F2808: the last replica's round trip to the witnesses is longer than a poll.
func TestALoneReplicaOnASlowLinkLeads(t *testing.T) {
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
