package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

// Nobody has stolen anything. Being besieged is what makes them take a petition, and then claim against the true leader.
func TestBugReplicasThatARebuildReplacedAreBesieged(t *testing.T) {
	if knownbug.Open(t, "F2440") {
		return
	}
	n := newNetwork(t, 3)
	old, head := n.running(), n.head()
	n.kill(old...)
	n.config.Rebuild = true
	listed := n.config.Replicas
	n.moveTo(1, new(disk.Memory))
	n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	n.config.Rebuild, n.config.Replicas = false, listed
	n.start(old...)
	if n.Run(time.Minute); old[0].Besieged() || old[1].Besieged() || old[2].Besieged() {
		t.Error("the old replicas take the new one for a thief")
	}
}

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
