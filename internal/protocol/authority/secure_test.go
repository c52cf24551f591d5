package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// The leader hears the wiped replica, and so drops its old life from the voters, but
// cannot get the log to the new one.
func TestAWipedReplicaStillCountsTowardsTheCopiesThatAnAcknowledgementNeeds(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			wiped, away := n.followers()[0], n.followers()[1:replicas/2]
			n.wipe(wiped)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				_, raft := m.(*wire.Raft)
				return raft && to == wiped.peer || !from.IsReplica() || !to.IsReplica()
			}
			n.start(wiped)
			n.Run(3 * time.Second)
			n.kill(away...)
			c := n.change("a")
			if err := n.submit(n.leader(), c); !errors.Is(err, authority.ErrUnavailable) {
				t.Errorf("with a bare majority and no witnesses: %v", err)
			}
			n.silenceWitnesses()
			n.insist(c)
		})
	}
}

// The thief has a key that the transport believes: a retired one, or a removed replica's.
func TestAReplicaThatIsNotListedCanNeitherChangeTheZoneNorTakeTheLead(t *testing.T) {
	n := newNetwork(t, 3)
	var group, follower uint64
	leader, victim := n.leader(), n.followers()[0]
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if envelope, ok := m.(*wire.Raft); ok && to == victim.peer {
			inner := new(raftpb.Message)
			n.must(proto.Unmarshal(envelope.Body, inner))
			group, follower = envelope.Group, inner.GetTo()
		}
		return false
	}
	n.Run(time.Second)
	term, stolen := victim.Status().Term, n.change("stolen")
	data := snapshot.AppendChange(nil, stolen)
	leader.Receive("@thief", &wire.Forward{Entry: fsm.Encode(&fsm.Change{Mark: fsm.MarkOf(data), Data: data})})
	victim.Receive("@thief", &wire.Raft{Group: group, Body: testnet.Must(proto.Marshal(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(7)), To: &follower, Term: new(term + 1),
	}))})
	if n.publishes(3, 5*time.Second); n.numberOf(stolen) != 0 || victim.Status().Term != term {
		t.Errorf("the change is in statement %d, and the term has gone from %d to %d", n.numberOf(stolen), term, victim.Status().Term)
	}
}
