package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// A thief has a replica's data folder, and so its credential, but not the authority's key.

// thiefsCount is far above that of any honest ballot in these tests.
const thiefsCount = 1000

// forgeLead returns all that a replica sends to take the lead, with an empty plan, and to feed those changes.
func forgeLead(changes ...wire.Change) []wire.Message {
	b := wire.Ballot{Generation: 1, Count: thiefsCount}
	for i := range changes {
		changes[i].Seq = uint64(i + 1)
	}
	return []wire.Message{
		&wire.Keepalive{Life: 7, Promised: b, Leads: b, Led: true},
		&wire.Summons{Ballot: b},
		&wire.Beat{Ballot: b, Feed: b},
		&wire.Plan{Rank: wire.Rank{Ballot: b, Serial: 1}, Feed: b, Settled: 1},
		&wire.Taken{Feed: b, First: 1, Last: uint64(len(changes)), Changes: changes},
	}
}

// forgeChange returns c as a replica would pass it on now.
func (n *network) forgeChange(c snapshot.Change) wire.Change {
	data, head := snapshot.AppendChange(nil, c), uint64(len(n.stamped))
	f := intake.FingerprintOf(data)
	return wire.Change{Fingerprint: f, Attempt: intake.AttemptOf(f, false), Data: data, AsOf: head, First: head}
}

func (r *replica) hear(from core.Peer, messages []wire.Message) {
	for _, m := range messages {
		r.Receive(from, m)
	}
}

func (r *replica) heardTheThief() bool { return r.Status().Term >= thiefsCount }

// resist sends the victim a thief's messages for 10 s. The thief passes each challenge on to
// the replicas that run, in the victim's name, and gives their answers as its own.
func (n *network) resist(victim *replica, thief core.Peer) {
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
		_, keepalive := m.(*wire.Keepalive)
		return to == victim.peer && (replicates(m) || keepalive)
	}
	for range 100 {
		for _, r := range n.running() {
			if challenge != nil && r != victim {
				r.Receive(victim.peer, challenge)
			}
		}
		if victim.hear(thief, forgeLead()); proof != nil {
			victim.Receive(thief, proof)
		}
		if n.Run(100 * time.Millisecond); victim.heardTheThief() {
			n.t.Fatal("it follows the thief")
		}
	}
	n.drop = nil
}

// To check a proof takes a tenth of a millisecond, and no budget limits a replica's messages.
func TestOnlyOneProofIsCheckedEachTimeThatAStrangerIsAsked(t *testing.T) {
	n := newNetwork(t, 2)
	sole, stranger := n.leader(), n.followers()[0]
	n.remove(sole, stranger)
	n.Run(2 * time.Minute) // for any earlier proof to lapse
	n.kill(sole)
	n.start(sole, stranger) // that has the key, and answers
	asked, spoiled := 0, true
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Challenge:
			if from == sole.peer {
				asked++
			}
		case *wire.Proof:
			if spoiled && to == sole.peer {
				sole.Receive(from, new(wire.Proof))
			}
		}
		return !to.IsReplica() // only a replica without a leader asks strangers
	}
	if n.Run(2 * time.Second); sole.Believes(stranger.peer) || asked < 2 {
		t.Errorf("a proof was checked behind a wrong one, after %d challenges", asked)
	}
	spoiled = false
	n.await(time.Second, "the right proof to count", func() bool { return sole.Believes(stranger.peer) })
	n.kill(stranger)
}

// The thief waits until the others have no leader, as in any fail-over, and sends each of them an empty plan.
func TestBugARemovedReplicaErasesTheLogsOfTheOthers(t *testing.T) {
	t.Parallel()
	for _, sends := range []bool{false, true} {
		t.Run(fmt.Sprint("it sends ", sends), func(t *testing.T) {
			n := newNetwork(t, 4)
			leader, removed := n.leader(), n.followers()[0]
			n.must(n.call(leader, func(done func(error)) { leader.RemoveReplica(removed.Address(), done) }))
			n.Run(3 * time.Second)
			n.kill(removed)
			rest := n.running()

			n.untilPhase(300 * time.Millisecond)
			c := n.change("a")
			n.must(n.submit(leader, c))
			for _, r := range rest {
				n.await(100*time.Millisecond, "the feed", func() bool { return r.Place(c.ID).Serial != 0 })
				r.SaveQueue() // so only the journals have it
			}
			n.Run(100 * time.Millisecond)
			n.kill(rest...)
			n.unconfirmed = nil
			n.start(rest...)
			for _, r := range rest {
				if sends {
					r.hear(removed.peer, forgeLead())
				}
			}
			head := n.head()
			if n.Run(time.Minute); n.head() <= head || n.numberOf(c) == 0 {
				t.Errorf("a minute later the log has gone from %d to %d, and the acknowledged change is in statement %d", head, n.head(), n.numberOf(c))
			}
		})
	}
}

// The thief has no token. It tells replicas that have no leader that it leads, and has taken a change.
func TestBugARemovedReplicaChangesTheZone(t *testing.T) {
	n := newNetwork(t, 4)
	leader, removed := n.leader(), n.followers()[0]
	n.must(n.call(leader, func(done func(error)) { leader.RemoveReplica(removed.Address(), done) }))
	n.Run(3 * time.Second)
	n.kill(removed)
	n.untilPhase(800 * time.Millisecond)
	rest, stolen := n.running(), n.change("stolen")
	lead := forgeLead(n.forgeChange(stolen))
	for _, m := range lead {
		if plan, ok := m.(*wire.Plan); ok {
			plan.Head = n.head() // or its feed would count as too old to inherit
		}
	}
	n.kill(rest...)
	n.start(rest...)
	for _, r := range rest {
		r.hear(removed.peer, lead)
		n.Wake(r.peer)
	}
	if n.publishes(5, 20*time.Second); n.numberOf(stolen) != 0 {
		t.Errorf("its change is published, in statement %d", n.numberOf(stolen))
	}
}

func TestAStrangerCannotMakeASoleReplicaDropItsLog(t *testing.T) {
	n := newNetwork(t, 1)
	victim, other := n.replicas[0], n.listNewcomer()
	n.must(n.call(victim, func(done func(error)) { victim.AddReplica(string(other.peer[1:]), done) }))
	n.Run(time.Second)
	n.resist(victim, "@thief")
	n.publishes(2, 3*time.Second)
}

func TestAReplicaThatCannotKnowOfARemovalDoesNotHearTheThief(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, fault := range []string{"old disk", "empty disk", "cut off", "paused"} {
		for _, role := range []string{"leader", "follower"} {
			t.Run(fault+", "+role, func(t *testing.T) {
				n := newNetwork(t, 5)
				removed, victim, via := n.followers()[0], n.followers()[1], n.followers()[2]
				if role == "leader" {
					removed = n.leader()
				}
				n.Run(time.Second)
				old := victim.disk.Clone()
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
				n.drop = func(_, to core.Peer, _ wire.Message) bool { return to == victim.peer }
				for range 20 {
					n.Run(300 * time.Millisecond)
					if victim.hear(removed.peer, forgeLead()); victim.heardTheThief() {
						t.Fatal("it hears the thief")
					}
				}
				n.drop = nil
				n.recovers()
			})
		}
	}
}

func TestAReplicaThatHasLostItsDiskDoesNotHearARemovedOne(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), removed)
	n.config.Replicas = slices.DeleteFunc(slices.Clone(n.config.Replicas), func(p core.Peer) bool { return p == removed.peer })
	n.wipe(victim)
	n.start(victim)
	n.recovers()
	n.resist(victim, removed.peer)
	n.recovers()
}

func TestASoleReplicaThatStartsDoesNotHearARemovedOneThatItsConfigurationLists(t *testing.T) {
	n := newNetwork(t, 2)
	victim, removed := n.leader(), n.followers()[0]
	n.Run(time.Second)
	n.remove(victim, removed)
	n.kill(victim)
	n.start(victim)
	n.resist(victim, removed.peer)
	n.kill(victim)
	n.config.Replicas = []core.Peer{victim.peer}
	n.start(victim)
	n.recovers()
}

func TestBugADiskFromBeforeARemovalHearsTheRemovedReplica(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.Run(time.Second)
	old := victim.disk.Clone()
	n.remove(n.leader(), removed)
	rest := slices.DeleteFunc(n.running(), func(r *replica) bool { return r == victim })
	n.kill(append(rest, victim)...)
	victim.disk = old
	n.start(victim)
	for range 10 {
		victim.hear(removed.peer, forgeLead())
		if n.Run(100 * time.Millisecond); victim.heardTheThief() {
			t.Error("it follows the removed replica")
			break
		}
	}
	n.start(rest...)
	n.recovers()
}

// The victim knows of the removal. Without a leader it asks even so, since the other may have been added back.
func TestAThiefThatClaimsToHaveBeenAddedBackIsNotHeard(t *testing.T) {
	t.Parallel()
	for _, configured := range []bool{true, false} {
		t.Run(fmt.Sprint("configured ", configured), func(t *testing.T) {
			n := newNetwork(t, 3)
			r, victim, removed := n.leader(), n.followers()[0], n.followers()[1]
			n.remove(r, removed)
			if n.kill(r); !configured {
				n.kill(victim)
				n.config.Replicas = []core.Peer{r.peer, victim.peer}
				n.start(victim)
			}
			n.silenceWitnesses()
			for range 100 {
				victim.hear(removed.peer, append(forgeLead(), new(wire.Proof)))
				if n.Run(100 * time.Millisecond); victim.heardTheThief() {
					t.Fatal("it follows the thief")
				}
			}
			n.drop = nil
			n.start(r)
			n.recovers()
		})
	}
}

// The removed replica has the key, and would answer.
func TestAReplicaThatHasALeaderDoesNotEvenAskARemovedOneForTheKey(t *testing.T) {
	n := newNetwork(t, 4)
	removed, victim := n.followers()[0], n.followers()[1]
	n.remove(n.leader(), removed)
	n.kill(victim)
	n.start(victim)
	n.Run(5 * time.Second)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if _, asks := m.(*wire.Challenge); asks && from == victim.peer && to == removed.peer {
			t.Fatal("it asks")
		}
		return false
	}
	n.start(removed)
	if victim.hear(removed.peer, forgeLead()); victim.heardTheThief() {
		t.Error("it follows the removed replica")
	}
	n.staysRemoved(removed, victim, 10*time.Second)
	n.kill(removed)
}
