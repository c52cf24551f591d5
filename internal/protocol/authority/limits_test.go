package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// knownTwenty is the full network at a hundredth of its size: 14 must sign, and 5 may lie.
func knownTwenty(n *network) { n.keys = fakebls.NewNetwork(20, 14) }

// knownWipeWitness starts a witness again with its key and an empty disk.
func (n *network) knownWipeWitness(i int) {
	w := n.keys.Roster.Witnesses[i]
	c := witness.Config{Roster: n.keys.Roster, FS: new(disk.Memory), Signer: fakebls.SignerOf(w), TransportKey: n.keys.TransportKeys[i], Replicas: n.config.Replicas, Address: w.Name}
	n.Kill(core.Peer(w.Name))
	n.Start(core.Peer(w.Name), n.crypto(), func(env core.Env) core.Machine {
		n.witnesses[env.Self] = testnet.Must(witness.New(env, c))
		return n.witnesses[env.Self]
	})
}

// knownAllowEquivocation takes out the harness's own check, so that a test can see what follows.
func (n *network) knownAllowEquivocation() {
	checked := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		clear(n.stamped)
		return checked(from, to, m)
	}
}

// knownMayBeLost tells the audit of a change that was not acknowledged, if it was published all the same.
func (n *network) knownMayBeLost(c snapshot.Change) snapshot.Change {
	n.t.Cleanup(func() {
		if n.Run(5 * time.Second); n.numberOf(c) != 0 {
			n.acked = append(n.acked, c)
		}
	})
	return c
}

// L2. At least three quarters of the witnesses are honest, running and reachable throughout.
func TestBugSitOutsStopTheLogForGood(t *testing.T) {
	prereq.Long(t)
	if knownbug.Open(t, "F78", "ten minutes later the log is still at") {
		return
	}
	for _, c := range []struct{ wiped, dead int }{{6, 0}, {7, 0}, {1, 5}, {2, 5}} {
		t.Run(fmt.Sprint(c.wiped, " wiped and ", c.dead, " dead"), func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty)
			for i := range c.dead {
				n.Kill(core.Witness(n.keys.Roster, 19-i))
			}
			for i := range c.wiped {
				n.knownWipeWitness(i)
			}
			n.Run(time.Second)
			head := n.head()
			if n.Run(10 * time.Minute); n.head() == head {
				t.Errorf("ten minutes later the log is still at %d", head)
			}
		})
	}
}

// L11, first case. No disk is rolled back: the folders are empty.
func TestBugEmptyDisksEquivocate(t *testing.T) {
	t.Parallel()
	for _, late := range []time.Duration{0, 200 * time.Millisecond} {
		t.Run(fmt.Sprint("the signers answer ", late, " later"), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
			n.untilPhase(900 * time.Millisecond)
			// An outage, in which only two witnesses of seven see the pending statement.
			signer := func(p core.Peer) bool { return p == "w0" || p == "w1" }
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return (from.IsReplica() || signer(from)) != (to.IsReplica() || signer(to))
			}
			n.commit(n.leader(), n.knownMayBeLost(n.change("pending")))
			n.Run(3 * time.Second)
			n.wipe(n.replicas...)
			n.acked, n.drop = nil, nil
			direct := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := direct(from, to, m)
				if signer(from) {
					return m, delay/2 + late
				}
				return m, delay
			}
			n.start(n.replicas...)
			n.recovers()
		})
	}
}

// knownForgetAStatement has the leader and one follower hold a statement, which six witnesses of
// twenty sign. The leader returns with a disk from a second before, that follower is silent, and
// the six are 300 ms further away than the rest.
func (n *network) knownForgetAStatement(rollBack bool) {
	leader, has, lacks := n.leader(), n.followers()[0], n.followers()[1]
	signer := func(p core.Peer) bool { i, ok := n.keys.Roster.Index(string(p)); return ok && i < 6 }
	n.untilPhase(700 * time.Millisecond)
	old := leader.disk.Clone()
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		inside := func(p core.Peer) bool { return p == leader.peer || p == has.peer || signer(p) }
		return inside(from) != inside(to) || from == lacks.peer || to == lacks.peer
	}
	leader.Submit(n.knownMayBeLost(n.change("pending")), func(error) {})
	n.Wake(leader.peer)
	n.Run(time.Second)
	if n.kill(leader, has); rollBack {
		leader.disk = old
	}
	n.drop = nil
	direct := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := direct(from, to, m)
		if signer(from) {
			delay += 300 * time.Millisecond
		}
		return m, delay
	}
	n.start(leader)
}

// L11, second case: one old disk, and one replica that is down.
func TestBugOneOldReplicaDiskEquivocates(t *testing.T) {
	t.Parallel()
	for _, rollBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rolled back ", rollBack), func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty)
			n.knownForgetAStatement(rollBack)
			n.publishes(3, 10*time.Second)
		})
	}
}

// What L11 does not say. Five liars answer the claim, and then sign nothing. The other fifteen
// and two replicas are able, but six have signed one statement and nine the other.
func TestBugAnHonestEquivocationStopsTheLogForGood(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, rollBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rolled back ", rollBack), func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty)
			n.knownAllowEquivocation()
			n.knownForgetAStatement(rollBack)
			liar := func(p core.Peer) bool { i, ok := n.keys.Roster.Index(string(p)); return ok && i >= 15 }
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				switch m.(type) {
				case *wire.Piece, *wire.Report:
					return liar(from)
				}
				return false
			}
			head := n.head()
			if n.Run(time.Minute); n.head() == head {
				n.start(slices.DeleteFunc(slices.Clone(n.replicas), func(r *replica) bool { return r.Replica != nil })...)
				if n.Run(10 * time.Minute); n.head() == head {
					t.Errorf("ten minutes after the third replica is back, the log is still at %d", head)
				}
			}
		})
	}
}

// The change has been confirmed.
func TestBugOldDisksLoseAnAcknowledgedChange(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, old int }{{3, 1}, {3, 2}, {1, 1}} {
		t.Run(fmt.Sprint(c.old, " of ", c.replicas), func(t *testing.T) {
			n := newNetwork(t, c.replicas)
			n.untilPhase(300 * time.Millisecond)
			var disks []*disk.Memory
			for _, r := range n.replicas[:c.old] {
				disks = append(disks, r.disk.Clone())
			}
			n.must(n.confirm(n.leader(), n.change("a")))
			n.kill(n.replicas...)
			for i, old := range disks {
				n.replicas[i].disk = old
			}
			majority := c.replicas/2 + 1
			n.start(n.replicas[:majority]...)
			n.publishes(2, 10*time.Second)
			n.start(n.replicas[majority:]...)
			n.recovers() // and the audit looks for the change
		})
	}
}

// Three liars are the first to say that they hold a certificate. The authority then goes down, just
// as it has served it. Every signer is up.
func TestBugOnlyLiarsHoldAServedCertificate(t *testing.T) {
	t.Parallel()
	for _, lie := range []bool{false, true} {
		t.Run(fmt.Sprint("they lie ", lie), func(t *testing.T) {
			n := newNetwork(t, 3, knownTwenty, func(n *network) { n.loss = 0 })
			n.untilPhase(900 * time.Millisecond)
			leader, number := n.leader(), n.head()+1
			var first []core.Peer
			direct := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if p, ok := m.(*wire.Published); ok && from == leader.peer && !to.IsReplica() {
					if p.Hold && len(first) < 3 {
						first = append(first, to)
					}
					if lie || !slices.Contains(first, to) {
						return nil, 0 // liars throw it away, and the rest are lost or still in the leader's queue
					}
				}
				return direct(from, to, m)
			}
			n.await(2*time.Second, "a request to hold", func() bool { return len(first) == 3 })
			for _, p := range first {
				if lie {
					leader.Receive(p, &wire.Held{Number: number})
				}
			}
			n.Wake(leader.peer)
			n.Run(150 * time.Millisecond)
			if leader.head() >= number {
				t.Fatal("it is served on the word of three holders")
			}
			// From now on, honest witnesses get the certificate only when they are asked to hold it.
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if p, ok := m.(*wire.Published); ok && from.IsReplica() && !to.IsReplica() && (!p.Hold || lie && slices.Contains(first, to)) {
					return nil, 0
				}
				return direct(from, to, m)
			}
			n.await(3*time.Second, "enough holders", func() bool { return leader.head() >= number })
			served := testnet.Must(leader.Ledger().CertificateAt(number))
			n.Path = direct
			n.kill(n.replicas...)
			signers := testnet.Must(cosign.ParseCertificate(n.keys.Roster, served)).Aggregate.Signers
			for i := range signers.All() {
				n.witnesses[core.Witness(n.keys.Roster, i)].Want(number)
				n.Wake(core.Witness(n.keys.Roster, i))
			}
			n.Run(time.Minute)
			for _, w := range n.witnesses {
				if _, err := w.Ledger().CertificateAt(number); err == nil {
					n.start(n.replicas...)
					return
				}
			}
			t.Errorf("statement %d was served, and a minute later none of its %d signers can give its certificate", number, signers.Count())
		})
	}
}

// As TestWitnessesThatAreAllBehindABusyLogCatchUpSoon, with batches.
func TestBugBatchesAreFetchedOneAfterAnother(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, batches := range []int{1, 10, 30} {
		t.Run(fmt.Sprint(batches, " batches"), func(t *testing.T) { allMissBatches(t, batches) })
	}
}

func allMissBatches(t *testing.T, batches int) {
	n := newNetwork(t, 3)
	for i := range batches {
		c := n.largeChange(fmt.Sprint("a", i%2))
		n.must(n.submit(n.leader(), c))
		n.awaitPublished(c, 5*time.Second)
	}
	n.untilPhase(700 * time.Millisecond)
	for i := range n.keys.Roster.Witnesses {
		n.Kill(core.Witness(n.keys.Roster, i))
		n.startWitness(n.keys, i)
	}
	began := n.Now()
	// They count as able 3 s after their start, and a tick may then wait 3 s.
	if n.publishes(1, 2*time.Minute); n.Now().Sub(began) > 7*time.Second {
		t.Errorf("the log stood still for %v", n.Now().Sub(began))
	}
}

// The batches outweigh the zone, so the witnesses jump.
func TestVeryManyMissedBatchesAreFetchedInTime(t *testing.T) {
	prereq.Long(t)
	allMissBatches(t, 240)
}
