package authority_test

import (
	"fmt"
	"testing"
	"time"
)

// Ticks stay on time throughout. Only the changes' way to the witnesses becomes slow.
func TestTheStatusSaysWhenChangesFallBehind(t *testing.T) {
	n := newNetwork(t, 3)
	leader, sent := n.leader(), 0
	send := func() {
		sent++
		c := parseChange(fmt.Sprint("short-", sent), fmt.Sprintf("replace a%d.test. 60 TXT \"%070d\"\n", sent, sent))
		n.acked = append(n.acked, c)
		leader.offer(c, func(error) {})
		n.Wake(leader.peer)
		n.Run(4 * time.Millisecond)
	}
	for range 1250 { // for 5 s
		send()
		for _, r := range n.replicas {
			if s := r.Status(); s.Overdue != 0 {
				t.Fatalf("with no fault, %s calls %d of %d changes overdue", r.peer, s.Overdue, s.Backlog)
			}
		}
	}
	n.delayConfirmations(3 * time.Second)
	for range 2000 {
		send()
	}
	for _, r := range n.replicas {
		if s := r.Status(); s.Overdue == 0 || s.Overdue >= s.Backlog || s.StalledMS > 3000 {
			t.Errorf("%s calls %d of %d changes overdue, and a statement has waited %d ms", r.peer, s.Overdue, s.Backlog, s.StalledMS)
		}
	}
	n.Path = n.path
	n.await(2*time.Minute, "the end of the backlog", func() bool { return leader.Status().Backlog == 0 })
	if s := leader.Status(); s.Overdue != 0 {
		t.Errorf("%d changes are still overdue", s.Overdue)
	}
}
