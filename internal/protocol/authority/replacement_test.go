package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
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

func TestBugAReplacedReplicaOfTwoDoesNotLeadAnOldDisk(t *testing.T) {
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
	n := newNetwork(t, 2)
	removed, restored := n.replaceOneOfTwo()
	n.kill(removed)
	n.start(restored)
	n.publishes(3, time.Minute)
}

// One of two is removed while a newcomer does not run yet, and the other loses its power just then.
func TestBugAPowerCutDuringAReplacementDoesNotStopTheLog(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	// The later times are around the removal's confirmation.
	for _, after := range []time.Duration{0, 25, 50, 75, 100, 125, 150, 175, 200, 300, 400, 500, 700} {
		after *= time.Millisecond
		t.Run(fmt.Sprint("after ", after), func(t *testing.T) {
			n := newNetwork(t, 2)
			stays, removed, fresh := n.leader(), n.followers()[0], n.listNewcomer()
			n.must(n.call(stays, func(done func(error)) { stays.AddReplica(string(fresh.peer[1:]), done) }))
			stays.RemoveReplica(removed.Address(), func(error) {})
			n.Wake(stays.peer)
			n.await(time.Second, "the removal to take effect", func() bool { return !stays.lists(removed) })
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

// The disk and the configuration are from before the newcomer.
func TestAnOldDiskLearnsOfTheOnlyOtherReplica(t *testing.T) {
	t.Parallel()
	for size := 1; size <= 2; size++ {
		t.Run(fmt.Sprint("from ", size), func(t *testing.T) {
			n := newNetwork(t, size)
			restored, leaked := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
			n.must(n.call(restored, func(done func(error)) { restored.AddToken(leaked, done) }))
			old, replaced, fresh := restored.disk.Clone(), n.followers(), n.listNewcomer()
			n.start(fresh)
			n.add(restored, fresh)
			for _, r := range replaced {
				n.remove(restored, r)
			}
			n.must(n.call(restored, func(done func(error)) { restored.RevokeToken("alice", done) }))
			n.kill(restored)
			restored.disk, n.config.Replicas = old, n.config.Replicas[:size]
			n.start(restored)
			n.recovers()
			if found, _ := n.leader().Bearer(leaked.Hash); found != nil {
				t.Error("the token is back")
			}
		})
	}
}

// The removed replica runs on, and hears only the old disk.
func TestAnOldDiskTakesNoRemovedReplicaBack(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower", "follower that has seen the next leader"} {
		t.Run(role, func(t *testing.T) {
			n := newNetwork(t, 2)
			restored, removed, fresh := n.leader(), n.followers()[0], n.listNewcomer()
			if role == "leader" {
				restored, removed = removed, restored
			}
			n.must(n.call(restored, func(done func(error)) { restored.AddReplica(string(fresh.peer[1:]), done) }))
			old := restored.disk.Clone()
			n.must(n.call(restored, func(done func(error)) { restored.RemoveReplica(removed.Address(), done) }))
			if role == "follower that has seen the next leader" {
				n.Run(100 * time.Millisecond)
				n.kill(restored)
				n.start(restored)
			}
			n.publishes(3, 10*time.Second)
			n.start(fresh)
			n.publishes(5, 10*time.Second)
			n.kill(restored)
			restored.disk = old
			n.cut(fresh)
			n.start(restored)
			n.staysRemoved(removed, restored, 20*time.Second)
			n.drop = nil
			n.publishes(3, 15*time.Second)
		})
	}
}

// The disk is from when the newcomer's address had been removed, and the only other replica that it knows is gone.
func TestTheLogGoesOnWithADiskFromBeforeAReplicaWasAddedBack(t *testing.T) {
	n := newNetwork(t, 3)
	leaving, restored, back := n.leader(), n.followers()[0], n.followers()[1]
	n.remove(leaving, back)
	n.wipe(back)
	n.publishes(3, 10*time.Second)
	old := restored.disk.Clone()
	n.start(back)
	n.add(leaving, back)
	n.remove(restored, leaving)
	n.publishes(5, 10*time.Second)
	n.kill(leaving, restored)
	n.config.Replicas, restored.disk = []core.Peer{restored.peer, back.peer}, old
	n.start(restored)
	n.publishes(3, time.Minute)
}

// The two that were added back have a leader, and the old disk knows neither as anything but removed.
func TestAnOldDiskFollowsAGroupOfWhichAllOthersWereAddedBack(t *testing.T) {
	n := newNetwork(t, 4)
	leaving, restored, back := n.leader(), n.followers()[0], n.followers()[1:]
	for _, r := range back {
		n.remove(leaving, r)
	}
	old := restored.disk.Clone()
	for _, r := range back {
		n.wipe(r)
		n.start(r)
		n.add(leaving, r)
	}
	n.remove(restored, leaving)
	n.kill(restored)
	restored.disk = old
	n.start(restored)
	n.recovers()
}

// It has the authority's key and runs on, and the configuration still lists it.
func TestARemovedReplicaThatRunsOnStaysRemoved(t *testing.T) {
	n := newNetwork(t, 3)
	r, victim, removed := n.leader(), n.followers()[0], n.followers()[1]
	n.remove(r, removed)
	n.kill(r, victim)
	n.start(victim, removed)
	n.staysRemoved(removed, victim, 20*time.Second)
	n.kill(removed)
	n.start(r)
	n.recovers()
}

// staysRemoved runs while a replica that was removed does too. Another, which may be alone, must go on without it.
func (n *network) staysRemoved(removed, other *replica, d time.Duration) {
	n.t.Helper()
	led := removed.Status().Counters.TermsLed
	if n.Run(d); removed.Status().Counters.TermsLed > led || removed.Serving() {
		n.t.Error("the removed replica has led, or serves")
	}
	if !other.Serving() || other.lists(removed) {
		n.t.Errorf("%s does not serve, or lists %+v", other.peer, other.Replicas())
	}
}

func TestTheLeaderOfTwoCanBeStoppedOnceItsRemovalIsConfirmed(t *testing.T) {
	t.Parallel()
	for _, asked := range []string{"leader", "follower"} {
		t.Run("at the "+asked, func(t *testing.T) {
			n := newNetwork(t, 2)
			leaving := n.leader()
			via := map[string]*replica{"leader": leaving, "follower": n.followers()[0]}[asked]
			n.must(n.call(via, func(done func(error)) { via.RemoveReplica(leaving.Address(), done) }))
			n.kill(leaving)
			n.publishes(3, 10*time.Second)
		})
	}
}

func TestALeaderThatIsRemovedDoesNotRemoveTheLastReplica(t *testing.T) {
	n := newNetwork(t, 3)
	leader, last := n.leader(), n.followers()[0]
	n.kill(n.followers()[1])
	n.Run(5 * time.Second)
	expel := func(r *replica) error {
		return n.call(last, func(done func(error)) { last.ExpelReplica(r.Address(), done) })
	}
	if n.must(expel(leader)); expel(last) == nil {
		t.Error("no listed replica runs any more")
	}
	n.insist(n.change("a"))
}
