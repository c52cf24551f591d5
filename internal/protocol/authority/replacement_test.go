package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
)

// replaceOneOfTwo replaces the leader, which runs on. Then the other replica's power
// fails, and it gets a disk from between the addition and the removal.
func (n *network) replaceOneOfTwo() (removed, restored *replica) {
	removed, restored, fresh := n.leader(), n.followers()[0], n.listNewcomer()
	n.must(n.call(removed, func(done func(error)) { removed.AddReplica(string(fresh.peer[1:]), done) }))
	old := restored.disk.Clone()
	n.must(n.call(removed, func(done func(error)) { removed.RemoveReplica(removed.Address(), done) }))
	n.publishes(5, 10*time.Second)
	n.start(fresh)
	n.publishes(10, 15*time.Second)
	n.kill(restored)
	restored.disk = old
	return removed, restored
}

func TestBugAReplacedReplicaOfTwoIsNotElectedByAnOldDisk(t *testing.T) {
	if knownbug.Open(t, "F300") {
		return
	}
	n := newNetwork(t, 2)
	removed, restored := n.replaceOneOfTwo()
	n.start(restored)
	for end := n.Now().Add(20 * time.Second); n.Now().Before(end); n.Run(time.Millisecond) {
		if removed.Status().Leading {
			t.Fatal("it knows of its removal, and leads")
		}
	}
}

func TestBugTheLogGoesOnWithADiskFromBeforeOneOfTwoWasReplaced(t *testing.T) {
	if knownbug.Open(t, "F302") {
		return
	}
	n := newNetwork(t, 2)
	removed, restored := n.replaceOneOfTwo()
	n.kill(removed)
	n.start(restored)
	n.publishes(3, time.Minute)
}

// One of two is removed while a newcomer does not run yet, and the other loses its power just then.
func TestBugAPowerCutDuringAReplacementDoesNotStopTheLog(t *testing.T) {
	if knownbug.Open(t, "F301") {
		return
	}
	for after := time.Duration(0); after <= 200*time.Millisecond; after += 25 * time.Millisecond {
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			n := newNetwork(t, 2)
			stays, removed, fresh := n.leader(), n.followers()[0], n.listNewcomer()
			n.must(n.call(stays, func(done func(error)) { stays.AddReplica(string(fresh.peer[1:]), done) }))
			n.must(n.call(stays, func(done func(error)) { stays.RemoveReplica(removed.Address(), done) }))
			n.Run(after)
			n.kill(stays)
			n.start(stays)
			before := n.head()
			if n.Run(time.Minute); n.head() < before+5 {
				t.Errorf("a minute later the head is %d", n.head())
			}
			n.start(fresh)
			n.publishes(5, 20*time.Second)
			n.kill(removed)
		})
	}
}
