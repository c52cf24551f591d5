package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// The case of e2e's test with a real agent: all signers pause, and after 10 s only the leader's comes back.
func TestTheLogResumesSoonAfterAllSignersHavePaused(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for size, each := range map[int]time.Duration{1: 300 * time.Millisecond, 3: 400 * time.Millisecond} {
		t.Run(fmt.Sprint(size, " replicas"), func(t *testing.T) {
			n := newNetwork(t, size, withOutsideKeys)
			for _, r := range n.replicas {
				r.signTime = each
			}
			n.runWithSerialSigners(10*time.Second, true)
			leader := n.leader()
			for _, r := range n.replicas {
				pause := 2 * time.Minute
				if r == leader {
					pause = 10 * time.Second
				}
				r.syncs = append(r.syncs, pendingSync{n.Now().Add(pause), func() {}})
			}
			n.runWithSerialSigners(40*time.Second, true)
			if got := n.runWithSerialSigners(30*time.Second, true); got < 15 {
				t.Errorf("from 30 to 60 s after the signer came back, %d statements were published", got)
			}
			for _, r := range n.replicas {
				r.signTime = time.Millisecond // so that the log can be audited
			}
			n.Run(2 * time.Minute)
		})
	}
}
