package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// runWithSerialSigners runs the network, and returns how many statements it published. The
// stand-in for a signer makes any number of signatures at once. An ssh-agent makes one at a time.
func (n *network) runWithSerialSigners(d time.Duration, serial bool) uint64 {
	first := n.head()
	for end := n.Now().Add(d); n.Now().Before(end); n.Run(2 * time.Millisecond) {
		for _, r := range n.running() {
			for i := 1; serial && i < len(r.syncs); i++ {
				if turn := r.syncs[i-1].at.Add(r.signTime); r.syncs[i].at.Before(turn) {
					r.syncs[i].at = turn
				}
			}
		}
	}
	return n.head() - first
}

// A signer that takes 300 ms is sound, by docs/keys.md, and keeps up with the ticks. After one pause
// it never does again: a stamp that has waited for a second is asked for anew, behind all the others.
func TestBugTheLogResumesAfterASignerHasPaused(t *testing.T) {
	if knownbug.Open(t, "F58") {
		return
	}
	for name, serial := range map[string]bool{"control: many at once": false, "one at a time": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, withOutsideKeys)
			r := n.replicas[0]
			r.signTime = 300 * time.Millisecond
			if got := n.runWithSerialSigners(20*time.Second, serial); got < 19 {
				t.Fatalf("only %d statements in the 20 s before the pause", got)
			}
			r.syncs = append(r.syncs, pendingSync{n.Now().Add(4 * time.Second), func() {}})
			if got := n.runWithSerialSigners(10*time.Minute, serial); got < 500 {
				t.Errorf("%d statements in the ten minutes after a pause of 4 s; the replica says: %s", got, r.Status().Problem)
			}
			r.signTime = time.Millisecond // so that the log can be audited
			n.Run(time.Minute)
		})
	}
}
