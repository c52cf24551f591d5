package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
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
				_, raft := m.(*wire.Raft)
				return raft && to == wiped.peer || (!from.IsReplica() || !to.IsReplica()) && !isEscrow(m)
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

// The thief has a key that the transport believes: a retired one, or a removed replica's.
func TestAReplicaThatIsNotListedCanNeitherChangeTheZoneNorTakeTheLead(t *testing.T) {
	n := newNetwork(t, 3)
	leader, victim := n.leader(), n.followers()[0]
	heartbeat := n.forgeHeartbeats(victim)
	term, stolen := victim.Status().Term, n.change("stolen")
	data := snapshot.AppendChange(nil, stolen)
	leader.Receive("@thief", &wire.Forward{Entry: fsm.Encode(&fsm.Change{Fingerprint: fsm.FingerprintOf(data), Data: data})})
	victim.Receive("@thief", heartbeat(term+1))
	if n.publishes(3, 5*time.Second); n.numberOf(stolen) != 0 || victim.Status().Term != term {
		t.Errorf("the change is in statement %d, and the term has gone from %d to %d", n.numberOf(stolen), term, victim.Status().Term)
	}
}

// forgeHeartbeats listens for a second, and so learns what a removed replica's disk holds.
func (n *network) forgeHeartbeats(victim *replica) func(term uint64) *wire.Raft {
	var group, follower uint64
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if envelope, ok := m.(*wire.Raft); ok && to == victim.peer {
			inner := new(raftpb.Message)
			n.must(proto.Unmarshal(envelope.Body, inner))
			group, follower = envelope.Group, inner.GetTo()
		}
		return false
	}
	n.Run(time.Second)
	return func(term uint64) *wire.Raft {
		// With those two numbers, a replica that has just started believes it too.
		return &wire.Raft{Group: group, Last: 1, Applied: 2, Body: testnet.Must(proto.Marshal(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(7)), To: &follower, Term: &term,
		}))}
	}
}

func TestAReplicaThatIsNotListedGainsNothingFromAnElectionOrARestart(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *network, victim *replica){
		"election": func(n *network, _ *replica) { n.kill(n.leader()) },
		"restart":  func(n *network, victim *replica) { n.kill(victim); n.start(victim) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			victim := n.followers()[0]
			heartbeat, term := n.forgeHeartbeats(victim), victim.Status().Term+100
			fault(n, victim)
			for range 5000 {
				victim.Receive("@thief", heartbeat(term))
				if n.Run(time.Millisecond); victim.Status().Term >= term {
					t.Fatal("it follows the thief")
				}
			}
			n.recovers()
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
