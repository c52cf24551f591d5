package authority_test

import (
	"testing"
	"time"
)

// After a rebuild, a thousand old ones come back from the witnesses.
func TestNewFullCertificatesDoNotWaitForOldOnes(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.config.Interval = 125 * time.Millisecond })
	n.Run(1000 * n.config.Interval)
	served := n.justAfterAFull()
	n.loseAllReplicas()
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
	n.Run(4 * time.Second)
	for range 450 {
		n.Run(100 * time.Millisecond)
		for _, r := range n.replicas {
			if newest, _ := r.Full().Newest(); r.Full().Outdated(r.head()) {
				t.Fatalf("%s is at statement %d, and its newest full certificate is of %d", r.peer, r.head(), newest)
			}
		}
	}
	n.servesAgain(served, 2*time.Minute)
}
