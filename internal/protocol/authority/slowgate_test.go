package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/snapshot"
)

// In a slowGateNetwork each of the gate's examinations in the background takes that long.
func slowGateNetwork(t *testing.T, replicas int, each time.Duration) *network {
	n := newNetwork(t, replicas)
	for _, r := range n.replicas {
		r.gateTime = each
	}
	return n
}

// slowGateChange takes 1.4 MB, for which a request waits 45 s.
func slowGateChange(n *network, prefix string) snapshot.Change {
	var names []string
	for i := range 6000 {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return n.change(names...)
}

// Nothing fails. The gate takes a while over one change, as it does to verify a large signed zone.
func TestBugAChangeThatTheGateTakesLongOverIsPublished(t *testing.T) {
	t.Parallel()
	long(t)
	for _, replicas := range []int{1, 3} {
		for _, each := range []time.Duration{25 * time.Second, 35 * time.Second} { // the first is the control
			t.Run(fmt.Sprint(replicas, " replicas ", each), func(t *testing.T) {
				n := slowGateNetwork(t, replicas, each)
				c := slowGateChange(n, "a")
				n.must(n.submit(n.leader(), c))
				copies := storedCopies(n, c)
				if n.Run(5 * time.Minute); n.numberOf(c) == 0 {
					_, known := n.leader().Receipt(c.ID)
					t.Errorf("acknowledged when it was on %d disks, and not published 5 minutes later (still known: %v)", copies, known)
				}
			})
		}
	}
}

// No one examination is long. Several changes are sent side by side, and wait for each other.
func TestBugAChangeThatQueuesAtTheGateIsPublished(t *testing.T) {
	t.Parallel()
	long(t)
	for _, count := range []int{3, 4} { // the first is the control
		t.Run(fmt.Sprint(count, " changes"), func(t *testing.T) {
			n := slowGateNetwork(t, 3, 9*time.Second)
			leader := n.leader()
			for i := range count {
				c := slowGateChange(n, fmt.Sprint("n", i, "-"))
				leader.offer(c, func(err error) {
					if err == nil {
						n.acked = append(n.acked, c)
					}
				})
			}
			n.Wake(leader.peer)
			n.Run(5 * time.Minute)
			for i, c := range n.acked {
				if n.numberOf(c) == 0 {
					t.Errorf("change %d of %d was acknowledged, and is not published 5 minutes later", i+1, len(n.acked))
				}
			}
		})
	}
}

// The gate's verdict is there when the replica wakes, but the request has timed out. The sender's repeat is published.
func TestAChangeAtTheGateOutlastsAPause(t *testing.T) {
	n := slowGateNetwork(t, 1, 2*time.Second)
	r, c := n.replicas[0], n.largeChange("a")
	r.offer(c, func(error) {})
	n.Wake(r.peer)
	n.Run(time.Second)
	r.paused = true
	n.Run(time.Minute)
	n.resume(r)
	n.Run(time.Second) // the request has timed out
	n.must(n.submit(r, c))
	n.awaitPublished(c, 9*time.Second)
}
