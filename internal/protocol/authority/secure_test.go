package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The leader hears the wiped replica, but cannot get its plans to it.
func TestAWipedReplicaLowersNoBarForAConfirmation(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			wiped, away := n.followers()[0], n.followers()[1:replicas/2]
			n.wipe(wiped)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				return replicates(m) && to == wiped.peer || !from.IsReplica() || !to.IsReplica()
			}
			n.start(wiped)
			n.Run(3 * time.Second)
			n.kill(away...)
			c := n.change("a")
			leader := n.leader()
			revoke := func() error { return n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }) }
			if err := n.confirm(leader, c); !errors.Is(err, authority.ErrUnavailable) {
				t.Errorf("with a bare majority and no witnesses: %v", err)
			}
			if err := revoke(); !mayBeOutranked(err) {
				t.Errorf("an order with a bare majority: %v", err)
			}
			n.drop = nil
			n.recovers()
			n.must(revoke())
			n.insist(c)
		})
	}
}

func TestAReplicaFollowsALeaderThatJoinedWhileItWasAway(t *testing.T) {
	n := newNetwork(t, 3)
	away, first, second := n.followers()[0], n.followers()[1], n.leader()
	n.kill(away)
	known := n.config.Replicas
	for _, old := range []*replica{first, second} {
		fresh := n.newReplica()
		n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
		n.start(fresh)
		n.must(n.call(old, func(done func(error)) { old.AddReplica(string(fresh.peer[1:]), done) }))
		n.recovers()
		n.must(n.call(fresh, func(done func(error)) { fresh.RemoveReplica(string(old.peer[1:]), done) }))
		n.publishes(3, 4*time.Second)
		n.kill(old)
	}
	n.config.Replicas = known
	n.start(away)
	n.recovers()
}

func TestAReplicaThatIsAddedAgainAtOnceHoldsUpNoOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeeded(t, seed, 3)
		old, r := n.leader(), n.followers()[0]
		n.must(n.call(r, func(done func(error)) { r.RemoveReplica(string(old.peer[1:]), done) }))
		n.kill(old)
		n.must(n.call(r, func(done func(error)) { r.AddReplica(string(old.peer[1:]), done) }))
		n.must(n.addToken("alice"))
		n.start(old)
		n.recovers()
		n.kill(old)
		n.must(n.revoke("alice"))
	}
}

// The thief has a key that the transport believes: a retired one, or a removed replica's. A listed replica is the control.
func TestAReplicaThatIsNotListedCanNeitherChangeTheZoneNorTakeTheLead(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{false, true} {
		t.Run(fmt.Sprint("listed ", listed), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, victim, sender, c := n.leader(), n.followers()[0], core.Peer("@thief"), n.change("stolen")
			forward := &wire.Forward{Changes: wire.Changes{n.forgeChange(c)}}
			if listed {
				sender, n.acked = n.followers()[1].peer, append(n.acked, c)
				forward.Sent = n.followers()[1].Stamp()
			} else { // so that its change is not dropped as late
				forward.Sent = time.Minute
				leader.NoteKeepalive(sender, forward.Sent)
			}
			leader.Receive(sender, forward)
			if n.publishes(3, 5*time.Second); (n.numberOf(c) != 0) != listed {
				t.Errorf("the change is in statement %d", n.numberOf(c))
			}
			if victim.hear(sender, forgeLead()); victim.heardTheThief() != listed {
				t.Errorf("its status is %+v", victim.Status())
			}
		})
	}
}

func TestAReplicaThatIsNotListedGainsNothingFromAFailOverOrARestart(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *network, victim *replica){
		"fail-over": func(n *network, _ *replica) { n.kill(n.leader()) },
		"restart":   func(n *network, victim *replica) { n.kill(victim); n.start(victim) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			victim := n.followers()[0]
			n.Run(time.Second)
			fault(n, victim)
			for range 5000 {
				victim.hear("@thief", forgeLead())
				if n.Run(time.Millisecond); victim.heardTheThief() {
					t.Fatal("it follows the thief")
				}
			}
			n.recovers()
		})
	}
}
