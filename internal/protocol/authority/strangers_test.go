package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func (n *network) add(via, fresh *replica) {
	n.t.Helper()
	n.must(n.call(via, func(done func(error)) { via.AddReplica(string(fresh.peer[1:]), done) }))
	n.recovers()
}

func (n *network) remove(via, old *replica) {
	n.t.Helper()
	n.must(n.call(via, func(done func(error)) { via.RemoveReplica(string(old.peer[1:]), done) }))
	n.publishes(3, 5*time.Second)
	n.kill(old)
}

func TestAReplicaFollowsALeaderThatWasAddedBackWhileItWasAway(t *testing.T) {
	n := newNetwork(t, 4)
	back, away := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), back)
	n.kill(away)
	n.wipe(back)
	n.start(back)
	n.add(n.leader(), back)
	for range 20 {
		if leader := n.leader(); leader != back {
			n.kill(leader)
			n.start(leader)
			n.recovers()
		}
	}
	if n.leader() != back {
		t.Fatal("the replica that was added back does not lead")
	}
	n.start(away)
	n.recovers()
}

// The network fails the test if two statements are stamped at one number.
func TestADiskFromBeforeTheGroupGrewWaitsForTheGroup(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"it is cut off", "all restart", "all restart but one", "its configuration is old too"} {
		t.Run(fault, func(t *testing.T) {
			n := newNetwork(t, 1)
			first := n.replicas[0]
			old := first.disk.Clone()
			for range 2 {
				fresh := n.newReplica()
				n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
				n.start(fresh)
				n.add(first, fresh)
			}
			n.kill(first)
			first.disk = old
			switch fault {
			case "it is cut off":
				n.drop = func(from, to core.Peer, _ wire.Message) bool {
					return from.IsReplica() && to.IsReplica() && (from == first.peer || to == first.peer)
				}
			case "all restart", "all restart but one":
				n.kill(n.replicas[1:]...)
				if n.start(n.replicas[1]); fault == "all restart" {
					n.start(n.replicas[2])
				}
			default:
				n.config.Replicas = n.config.Replicas[:1]
			}
			n.start(first)
			for range 2000 {
				if n.Run(10 * time.Millisecond); first.Status().Leading && len(first.Replicas()) == 1 {
					t.Fatal("it leads alone")
				}
			}
			n.drop = nil
			n.recovers()
		})
	}
}

// The third replica is silent, so nothing shows the restarted one that the leader is still the leader.
func TestTwoReplicasGoOnWhenOneOfThemIsRestarted(t *testing.T) {
	t.Parallel()
	for _, phase := range []time.Duration{100, 500, 900} {
		t.Run(fmt.Sprint(phase*time.Millisecond), func(t *testing.T) {
			n := newNetwork(t, 3)
			restarted, dead := n.followers()[0], n.followers()[1]
			n.kill(dead)
			n.untilPhase(phase * time.Millisecond)
			n.kill(restarted)
			n.start(restarted)
			n.publishes(2, 4*time.Second)
		})
	}
}

func TestARestartedReplicaThatHearsOnlyTheLeaderCatchesUp(t *testing.T) {
	n := newNetwork(t, 3)
	leader, restarted, other := n.leader(), n.followers()[0], n.followers()[1]
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == other.peer && to == restarted.peer }
	n.kill(restarted)
	n.start(restarted)
	if n.recovers(); n.leader() != leader || leader.Status().Counters.TermsLed != 1 {
		t.Error("the lead has changed hands")
	}
}

func TestARemovedReplicaIsNotHeardHoweverLongThereIsNoLeader(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), removed)
	n.silenceWitnesses() // or the victim would lead
	rest := n.running()
	n.kill(rest...)
	n.start(victim)
	for range 100 {
		victim.hear(removed.peer, forgeLead())
		if n.Run(100 * time.Millisecond); victim.heardTheThief() {
			t.Fatal("it follows the removed replica")
		}
	}
	n.drop = nil
	n.start(slices.DeleteFunc(rest, func(r *replica) bool { return r == victim })...)
	n.recovers()
}

// In a set of two the leader publishes without the other, so no standstill tells it to renew.
func TestALeaderServesAgainOnceTheOtherOfItsSetHasGone(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts ", restarts), func(t *testing.T) {
			n := newNetwork(t, 2)
			other := n.followers()[0]
			n.kill(other)
			if n.Run(2 * time.Second); restarts {
				n.start(other)
			}
			n.await(3*time.Second, "all to serve", func() bool { return n.allServe() && n.votersInTouch() == len(n.running()) })
			n.must(n.addToken("alice"))
		})
	}
}
