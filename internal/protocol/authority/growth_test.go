package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// listNewcomer returns a replica that is in the configuration of all that start from now on.
func (n *network) listNewcomer() *replica {
	fresh := n.newReplica()
	n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
	return fresh
}

// The guide adds a replica first, and starts it afterwards. No order needs its disk.
func TestAReplicaIsAddedBeforeItRuns(t *testing.T) {
	t.Parallel()
	for size := 1; size <= 4; size++ {
		t.Run(fmt.Sprint("to ", size), func(t *testing.T) {
			n := newNetwork(t, size)
			fresh := n.listNewcomer()
			for _, r := range n.running() {
				n.must(n.call(r, func(done func(error)) { r.AddReplica(string(fresh.peer[1:]), done) }))
			}
			n.start(fresh)
			if n.recovers(); size != 2 {
				return
			}
			n.wipe(fresh)
			n.Run(2 * time.Second)
			n.must(n.addToken("alice"))
			n.rebuild()
			if n.hasTokens("alice"); !n.leader().lists(fresh) {
				t.Error("the newcomer is out")
			}
		})
	}
}

// The old disk and those that it hears are a majority of the list that it remembers, and half of the present one.
func TestADiskFromBeforeTheGroupGrewUndoesNoOrder(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint("from ", size), func(t *testing.T) {
			n := newNetwork(t, size)
			restored, others, fresh := n.leader(), n.followers(), n.listNewcomer()
			leaked := orders.Token{Name: "alice", Hash: [32]byte{1}}
			n.must(n.call(restored, func(done func(error)) { restored.AddToken(leaked, done) }))
			n.Run(time.Second)
			old, lagging := restored.disk.Clone(), others[:size/2]
			n.kill(lagging...)
			n.start(fresh)
			n.add(restored, fresh)
			n.must(n.call(restored, func(done func(error)) { restored.RevokeToken("alice", done) }))

			n.kill(restored)
			restored.disk = old
			n.cut(append(others[size/2:], fresh)...)
			n.start(append(lagging[:size/2:size/2], restored)...)
			n.Run(20 * time.Second)
			n.drop = nil
			n.recovers()
			if found, _ := n.leader().Bearer(leaked.Hash); found != nil {
				t.Error("the token is back")
			}
		})
	}
}

// restoreAloneAndCutOff brings back the disk and the configuration from when the first replica was the only one.
func (n *network) restoreAloneAndCutOff() *replica {
	first := n.replicas[0]
	old := first.disk.Clone()
	for range 2 {
		fresh := n.listNewcomer()
		n.start(fresh)
		n.add(first, fresh)
	}
	n.kill(first)
	first.disk, n.config.Replicas = old, n.config.Replicas[:1]
	n.cut(first)
	n.start(first)
	n.Run(10 * time.Second)
	return first
}

func TestASoleLeaderGivesWayOnceItHearsThatItsGroupHasAnother(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.restoreAloneAndCutOff()
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == first.peer && !to.IsReplica() || to == first.peer && !from.IsReplica()
	}
	n.await(5*time.Second, "it to follow", func() bool { return len(first.Replicas()) == 3 })
	n.drop = nil
	n.recovers()
}

// apart drops what passes between one replica and the others.
func (n *network) apart(r *replica) {
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && to.IsReplica() && (from == r.peer || to == r.peer)
	}
}

// It reaches the witnesses. The network fails the test if two statements are stamped at one number.
func TestAnOldDiskWithAnOldConfigurationSeesTheLogGoOnWithoutIt(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.restoreAloneAndCutOff()
	n.apart(first)
	n.publishes(30, 35*time.Second)
	if err := n.call(first, func(done func(error)) { first.RevokeToken("alice", done) }); err == nil || first.Serving() {
		t.Errorf("it serves, or has confirmed an order: %v", err)
	}
	n.drop = nil
	n.recovers()
}

func TestASoleOldDiskThatWasCutOffJoinsTheOnlyOtherReplica(t *testing.T) {
	n := newNetwork(t, 1)
	first, token := n.replicas[0], orders.Token{Name: "alice", Hash: [32]byte{1}}
	old, fresh := first.disk.Clone(), n.listNewcomer()
	n.start(fresh)
	n.add(first, fresh)
	n.must(n.call(first, func(done func(error)) { first.AddToken(token, done) }))
	n.kill(first)
	first.disk, n.config.Replicas = old, n.config.Replicas[:1]
	n.cut(first)
	n.start(first)
	n.Run(10 * time.Second)
	n.drop = nil
	n.recovers()
	if found, _ := n.leader().Bearer(token.Hash); found == nil {
		t.Error("the token is gone")
	}
}

// The others are down when it comes back, so the log stands still.
func TestAnOldDiskWithAnOldConfigurationLeadsByTheListOfTheWitnesses(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.restoreAloneAndCutOff()
	n.kill(n.replicas[1:]...)
	n.apart(first)
	if n.Run(20 * time.Second); !first.Serving() || len(first.Replicas()) != 3 {
		t.Errorf("it does not serve, or lists %+v", first.Replicas())
	}
	n.drop, n.config.Replicas = nil, []core.Peer{first.peer, n.replicas[1].peer, n.replicas[2].peer}
	n.start(n.replicas[1:]...)
	n.Run(10 * time.Second)
	n.recovers()
}

// The old disk has the others as removed, and they have been added back since.
func TestASoleOldDiskHearsThoseThatWereAddedBack(t *testing.T) {
	t.Parallel()
	for _, cutFor := range []time.Duration{0, 10 * time.Second} {
		t.Run(fmt.Sprint("cut off for ", cutFor), func(t *testing.T) {
			n := newNetwork(t, 3)
			first, others := n.leader(), n.followers()
			for _, r := range others {
				n.remove(first, r)
			}
			old := first.disk.Clone()
			for _, r := range others {
				r.disk = new(disk.Memory)
				n.start(r)
				n.add(first, r)
			}
			n.kill(first)
			first.disk, n.config.Replicas = old, []core.Peer{first.peer}
			n.cut(first)
			n.start(first)
			n.Run(cutFor)
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return from == first.peer && !to.IsReplica() || to == first.peer && !from.IsReplica()
			}
			n.await(10*time.Second, "it to follow", func() bool { return len(first.Replicas()) == 3 })
			n.drop = nil
			n.recovers()
		})
	}
}

// It has the authority's key, and when it wakes it still names the leader that it had.
func TestAReplicaThatSleptThroughItsRemovalDoesNotDeposeASoleLeader(t *testing.T) {
	n := newNetwork(t, 3)
	old, sole, asleep := n.leader(), n.followers()[0], n.followers()[1]
	var last *wire.Keepalive
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if k, ok := m.(*wire.Keepalive); ok && from == asleep.peer && !asleep.paused {
			last = k
		}
		return false
	}
	n.Run(time.Second)
	asleep.paused = true
	stale := *last
	n.must(inEffect(n.call(old, func(done func(error)) { old.RemoveReplica(asleep.Address(), done) })))
	n.publishes(2, 5*time.Second)
	n.remove(sole, old)
	asleep.inbox = nil
	n.resume(asleep)
	for range 20 {
		stale.Sent += time.Hour
		sole.Receive(asleep.peer, &stale)
		n.Run(100 * time.Millisecond)
	}
	n.kill(asleep)
	n.publishes(2, 3*time.Second)
}

// A replica is replaced: the newcomer is added, and the leader is removed before that one runs.
func TestTheLeaderOfTwoIsRemovedWhileANewcomerDoesNotRunYet(t *testing.T) {
	n := newNetwork(t, 2)
	old, fresh := n.leader(), n.listNewcomer()
	n.must(n.call(old, func(done func(error)) { old.AddReplica(string(fresh.peer[1:]), done) }))
	n.must(n.call(old, func(done func(error)) { old.RemoveReplica(old.Address(), done) }))
	n.publishes(5, 10*time.Second)
	n.kill(old)
	n.start(fresh)
	n.recovers()
}

// By its disk it is a majority, so it claims first. The other two have promised that, and only they reach the witnesses.
func TestBugAnOldDiskThatReachesNoWitnessGivesWayToThoseThatItDoesNotList(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.restoreAloneAndCutOff()
	n.kill(n.replicas...)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == first.peer && !to.IsReplica() || to == first.peer && !from.IsReplica()
	}
	n.start(first)
	n.Run(100 * time.Millisecond)
	n.config.Replicas = []core.Peer{first.peer, n.replicas[1].peer, n.replicas[2].peer}
	n.start(n.replicas[1:]...)
	n.publishes(3, 10*time.Second)
}

// The addresses were mistyped, so nobody will ever answer there.
func TestNothingWaitsForReplicasThatNeverRan(t *testing.T) {
	n := newNetwork(t, 1)
	r, typos := n.replicas[0], []string{"typo", "another"}
	for _, address := range typos {
		n.must(n.call(r, func(done func(error)) { r.AddReplica(address, done) }))
	}
	n.Run(time.Second)
	n.kill(r)
	n.start(r)
	n.recovers()
	for _, address := range typos {
		n.must(n.call(r, func(done func(error)) { r.ExpelReplica(address, done) }))
	}
}

// Each reaches the witnesses, and neither is a majority. They must not take the lead from each other for ever.
func TestAnOldDiskThatIsCutOffFromTheOnlyOtherReplicaStopsNothing(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"they meet", "the other is lost"} {
		t.Run(end, func(t *testing.T) {
			n := newNetwork(t, 1)
			first := n.replicas[0]
			old, fresh := first.disk.Clone(), n.listNewcomer()
			n.start(fresh)
			n.add(first, fresh)
			n.kill(first)
			first.disk, n.config.Replicas = old, n.config.Replicas[:1]
			n.apart(first)
			n.start(first)
			if n.publishes(55, time.Minute); first.Serving() == fresh.Serving() {
				t.Errorf("that each serves is %v", first.Serving())
			}
			if n.drop = nil; end == "the other is lost" {
				n.kill(first, fresh)
				n.start(first)
			}
			if n.recovers(); !first.lists(fresh) {
				t.Error("the other is out")
			}
		})
	}
}
