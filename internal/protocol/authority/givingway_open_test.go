package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugALeaderWithAnUnevenSignerKeepsTheLead(t *testing.T) {
	if knownbug.Open(t, "F2441") {
		return
	}
	n := newNetwork(t, 3, withOutsideKeys)
	slow, head := n.leader(), n.head()
	for range 25 {
		slow.signTime = 460 * time.Millisecond
		n.Run(700 * time.Millisecond)
		slow.signTime = 300 * time.Millisecond
		n.Run(500 * time.Millisecond)
	}
	if got := n.head() - head; got < 28 && n.leader() == slow {
		t.Errorf("it still leads, after %d statements in 30 s", got)
	}
}

func TestBugSlowSignersKeepALeaderWithAFullDisk(t *testing.T) {
	if knownbug.Open(t, "F2442") {
		return
	}
	n := newNetwork(t, 3, withOutsideKeys)
	for _, r := range n.replicas {
		r.signTime = 360 * time.Millisecond
	}
	n.Run(10 * time.Second)
	full := n.leader()
	full.refuse("write", "stored-")
	if err := n.confirm(full, n.largeChange("a")); n.leader() == full {
		t.Errorf("it still leads, and the batch gets: %v", err)
	}
}
