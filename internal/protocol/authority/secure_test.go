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

// The leader hears the wiped replica, and so drops its old life from the voters, but
// cannot get the log to the new one.
func TestAWipedReplicaStillCountsTowardsTheCopiesThatAnAcknowledgementNeeds(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			wiped, away := n.followers()[0], n.followers()[1:replicas/2]
			n.wipe(wiped)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				copies := replicates(m)
				return copies && to == wiped.peer || (!from.IsReplica() || !to.IsReplica()) && !isEscrow(m)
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
			if err := revoke(); err != authority.ErrNotSafe {
				t.Errorf("an order with a bare majority: %v", err)
			}
			n.onlyEscrows()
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
		n.must(inEffect(n.call(fresh, func(done func(error)) { fresh.RemoveReplica(string(old.peer[1:]), done) })))
		n.publishes(3, 4*time.Second)
		n.kill(old)
	}
	n.config.Replicas = known
	n.start(away)
	n.recovers()
}

// The order to add it overtakes the new leader's entry that strikes it off. One time in twenty it comes
// before that entry is even made. The replica then keeps its vote, and orders rightly wait for its disk.
func TestAReplicaThatIsAddedAgainAtOnceHoldsUpNoOrder(t *testing.T) {
	t.Parallel()
	struckOff := 0
	for seed := range uint64(8) {
		if newSeeded(t, seed, 3).addAgainAtOnce() {
			struckOff++
		}
	}
	if struckOff < 5 {
		t.Errorf("it was struck off in only %d runs of 8", struckOff)
	}
}

func (n *network) addAgainAtOnce() (struckOff bool) {
	old, r := n.leader(), n.followers()[0]
	n.must(n.call(r, func(done func(error)) { r.RemoveReplica(string(old.peer[1:]), done) }))
	n.kill(old)
	err := n.call(r, func(done func(error)) { r.AddReplica(string(old.peer[1:]), done) })
	struckOff = slices.ContainsFunc(n.leader().Replicas(), func(s authority.ReplicaInfo) bool { return !s.Voter })
	if struckOff {
		n.must(err)
		n.must(n.addToken("alice"))
	} else if err != authority.ErrNotSafe {
		n.t.Errorf("while it has its vote, an order without it: %v", err)
	}

	n.start(old)
	n.recovers()
	n.kill(old)
	if err := n.revoke("alice"); err != authority.ErrNotSafe {
		n.t.Errorf("once it has voted again, an order without it: %v", err)
	}
	return struckOff
}
