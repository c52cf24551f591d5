package authority_test

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// A thief has a replica's data folder, and so its credential, but not the authority's key.

// resist sends the victim a thief's message for 10 s. The thief passes each challenge on to
// the replicas that run, in the victim's name, and gives their answers as its own.
func (n *network) resist(victim *replica, thief core.Peer, m wire.Message) {
	n.t.Helper()
	var challenge, proof wire.Message
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Challenge:
			challenge = m
		case *wire.Proof:
			proof = m
			return true
		}
		_, raft := m.(*wire.Raft)
		_, keepalive := m.(*wire.Keepalive)
		return to == victim.peer && (raft || keepalive)
	}
	for range 100 {
		for _, r := range n.running() {
			if challenge != nil && r != victim {
				r.Receive(victim.peer, challenge)
			}
		}
		if victim.Receive(thief, m); proof != nil {
			victim.Receive(thief, proof)
		}
		if n.Run(100 * time.Millisecond); victim.Status().Leader == thief {
			n.t.Fatal("it follows the thief")
		}
	}
	n.drop = nil
}

func TestAReplicaThatHasLostItsDiskDoesNotHearARemovedOne(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), removed)
	n.config.Replicas = slices.DeleteFunc(slices.Clone(n.config.Replicas), func(p core.Peer) bool { return p == removed.peer })
	n.wipe(victim)
	n.start(victim)
	n.recovers()
	n.resist(victim, removed.peer, n.forgeHeartbeats(victim)(victim.Status().Term+100))
	n.recovers()
}

func TestAReplicaThatHasSeenARemovalDoesNotEvenAskForTheKey(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), removed)
	heartbeat := n.forgeHeartbeats(victim)(victim.Status().Term + 100)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if _, asks := m.(*wire.Challenge); asks && to == removed.peer {
			t.Error("it asks")
		}
		return to == victim.peer
	}
	n.kill(victim)
	n.start(victim)
	n.Run(5 * time.Second)
	victim.Receive(removed.peer, heartbeat)
	n.drop = nil
	n.recovers()
}

func TestASoleReplicaThatStartsDoesNotHearARemovedOneThatItsConfigurationLists(t *testing.T) {
	n := newNetwork(t, 2)
	victim, removed := n.leader(), n.followers()[0]
	heartbeat, term := n.forgeHeartbeats(victim), victim.Status().Term+100
	n.remove(victim, removed)
	n.kill(victim)
	n.start(victim)
	n.resist(victim, removed.peer, heartbeat(term))
	n.kill(victim)
	n.config.Replicas = []core.Peer{victim.peer}
	n.start(victim)
	n.recovers()
}

func TestAStrangerCannotMakeASoleReplicaDropItsLog(t *testing.T) {
	n := newNetwork(t, 1)
	victim, other := n.replicas[0], n.listNewcomer()
	var lie wire.Keepalive
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if k, ok := m.(*wire.Keepalive); ok && from == victim.peer {
			lie = *k
		}
		return false
	}
	n.must(n.call(victim, func(done func(error)) { victim.AddReplica(string(other.peer[1:]), done) }))
	n.Run(time.Second)
	lie.ID, lie.Leader[0] = 7, ^lie.Leader[0]
	n.resist(victim, "@thief", &lie)
	n.publishes(2, 3*time.Second)
}

func TestBugADiskFromBeforeARemovalHearsTheRemovedReplica(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	heartbeat, term, old := n.forgeHeartbeats(victim), victim.Status().Term+100, victim.disk.Clone()
	n.remove(n.leader(), removed)
	rest := slices.DeleteFunc(n.running(), func(r *replica) bool { return r == victim })
	n.kill(append(rest, victim)...)
	victim.disk = old
	n.start(victim)
	for range 10 {
		victim.Receive(removed.peer, heartbeat(term))
		if n.Run(100 * time.Millisecond); victim.Status().Term >= term {
			t.Error("it follows the removed replica")
			break
		}
	}
	n.start(rest...)
	n.recovers()
}

// To check a proof takes a tenth of a millisecond, and no budget limits a replica's messages.
func TestOnlyOneProofIsCheckedEachTimeThatAStrangerIsAsked(t *testing.T) {
	n := newNetwork(t, 2)
	sole, stranger := n.leader(), n.followers()[0]
	n.remove(sole, stranger)
	n.Run(2 * time.Minute) // for any earlier proof to lapse
	n.start(stranger)      // it has the key, and answers
	asked, spoiled := 0, true
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Challenge:
			asked++
		case *wire.Proof:
			if spoiled {
				sole.Receive(from, new(wire.Proof))
			}
		}
		return false
	}
	if n.Run(2 * time.Second); sole.Believes(stranger.peer) || asked < 2 {
		t.Errorf("a proof was checked behind a wrong one, after %d challenges", asked)
	}
	spoiled = false
	n.await(time.Second, "the right proof to count", func() bool { return sole.Believes(stranger.peer) })
	n.kill(stranger)
}

func TestAReplicaThatCannotKnowOfARemovalDoesNotHearTheThief(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"old disk", "empty disk", "cut off", "paused"} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(fault+", "+role, func(t *testing.T) {
				n := newNetwork(t, 5)
				removed, victim, via := n.followers()[0], n.followers()[1], n.followers()[2]
				if role == "leader" {
					removed = n.leader()
				}
				heartbeat, old := n.forgeHeartbeats(victim)(victim.Status().Term+100), victim.disk.Clone()
				n.cut(victim)
				victim.paused = fault == "paused"
				n.remove(via, removed)
				n.Run(10 * time.Second)
				switch victim.inbox = nil; fault {
				case "old disk":
					n.kill(victim)
					victim.disk = old
					n.start(victim)
				case "empty disk":
					n.wipe(victim)
					n.start(victim)
				case "paused":
					n.resume(victim)
				}
				says := func() (last wire.Keepalive) {
					n.drop = func(from, to core.Peer, m wire.Message) bool {
						if k, ok := m.(*wire.Keepalive); ok && from == victim.peer {
							last = *k
						}
						return to == victim.peer
					}
					n.Run(300 * time.Millisecond)
					return last
				}
				before := says()
				// It claims to lead, and to have founded a newer group.
				newer := &wire.Raft{Group: heartbeat.Group + 1, Body: testnet.Must(proto.Marshal(&raftpb.Message{To: &before.ID, Term: new(uint64(1))}))}
				for range 20 {
					victim.Receive(removed.peer, &wire.Keepalive{ID: 7})
					victim.Receive(removed.peer, heartbeat)
					victim.Receive(removed.peer, newer)
					if says().Group != before.Group || victim.Status().Term > 100 {
						t.Fatal("it hears the thief")
					}
				}
				n.drop = nil
				n.recovers()
			})
		}
	}
}
