package authority_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// The next roster has four of five for its threshold. One newcomer is absent, and the other has lost its record.
func TestAHandoverDoesNotCountOnANewcomerThatSitsOut(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next, leader := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
	w := next.Roster.Witnesses[3]
	c := witness.Config{Roster: n.keys.Roster, FS: new(disk.Memory), Signer: next.Keys[3], TransportKey: next.TransportKeys[3], Replicas: n.config.Replicas, Address: w.Name}
	n.Start(core.Peer(w.Name), n.crypto(), func(env core.Env) core.Machine { return testnet.Must(witness.New(env, c)) })
	for _, i := range []int{0, 1, 3} {
		n.must(n.approve(leader, i, i, next.Roster))
	}
	n.Run(30 * time.Second)
	n.publishes(3, 5*time.Second)

	n.startWitness(next, 4)
	n.await(time.Minute, "the handover", func() bool { return leader.Status().Generation == 2 })
	n.publishes(3, 5*time.Second)
}

// It was away while the roster was proposed, and comes back at any moment before a tick.
func TestTheKeyIsNotChangedWhileAReplicaThatHasBeenAwayLacksIt(t *testing.T) {
	t.Parallel()
	long(t)
	for phase := 500 * time.Millisecond; phase < time.Second; phase += 100 * time.Millisecond {
		t.Run(fmt.Sprint("back at ", phase), func(t *testing.T) {
			key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
			n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
			next, leader, away := n.successor(key), n.leader(), n.followers()[0]
			n.kill(away)
			n.config.NextKey = nil
			n.start(away)
			n.recovers()
			n.cut(away)
			n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
			n.startWitness(next, 3)
			n.startWitness(next, 4)
			for _, i := range []int{0, 1, 3} {
				n.must(n.approve(leader, i, i, next.Roster))
			}
			n.untilPhase(phase)
			n.drop, away.delay = nil, 40*time.Millisecond
			if n.Run(4 * time.Second); leader.Status().Generation != 1 {
				t.Fatal("the key was changed")
			}
			n.kill(away)
			n.config.NextKey = key
			n.start(away)
			n.await(20*time.Second, "the handover", func() bool { return leader.Status().Generation == 2 })
		})
	}
}

func TestAReplicaThatIsAddedAfterTheNewcomersHaveStartedHandsOver(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next, first := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(first, func(done func(error)) { first.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	fresh := n.listNewcomer()
	n.start(fresh)
	n.add(first, fresh)
	first.skew = time.Second // so that it gives up the lead
	n.await(20*time.Second, "the new replica to lead", func() bool { return fresh.Status().Leading })
	for _, i := range []int{0, 1, 3} {
		n.must(n.approve(fresh, i, i, next.Roster))
	}
	n.await(30*time.Second, "the handover", func() bool { return fresh.Status().Generation == 2 })
}

// The handover is pending. Two replicas come back with disks from just before it, and the third, which has
// run all along, is asked from the moment that they can claim.
func TestOldDisksTakeNoWithdrawalOfAStampedHandover(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next, leader := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
	for _, i := range []int{0, 1, 3} {
		n.must(n.approve(leader, i, i, next.Roster))
	}
	old, pending := n.backUpAll(), false
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		p, ok := m.(*wire.Proposal)
		pending = pending || ok && testnet.Must(cosign.ParseStatement(p.Statement)).Handover != nil
		return ok && pending && to != core.Witness(n.keys.Roster, 0)
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.await(time.Minute, "the handover's stamp", func() bool { return pending })
	n.Run(time.Second)

	asked, restored, away := n.replicas[2], n.replicas[:2], true
	n.kill(restored...)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == core.Witness(n.keys.Roster, 3) || away && (from == asked.peer || to == asked.peer || !from.IsReplica())
	}
	restored[0].disk, restored[1].disk = old[0], old[1]
	n.start(restored...)
	n.Run(8 * time.Second)
	away = false
	var withdrawn bool
	for range 100 {
		asked.ProposeRoster(nil, func(err error) { withdrawn = withdrawn || err == nil })
		n.Wake(asked.peer)
		n.Run(100 * time.Millisecond)
	}
	n.drop = nil
	if n.Run(20 * time.Second); withdrawn && asked.Status().Generation == 2 {
		t.Error("the withdrawal was confirmed, and the roster has taken office")
	}
}

// The witnesses have the handover's certificate, and answer no claim of the old roster. No replica has published it yet.
func TestTheLastReplicaGetsPastAHandoverThatOnlyTheWitnessesHaveTaken(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, survives := range map[string]func(*network) *replica{
		"the leader": (*network).leader,
		"a standby":  func(n *network) *replica { return n.followers()[0] },
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restarts ", restarts), func(t *testing.T) {
				n := newNetwork(t, 3, withRealKeys)
				next, leader, last := n.successor(n.keys.Authority), n.leader(), survives(n)
				n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
				n.startWitness(next, 3)
				n.startWitness(next, 4)
				given := false
				n.drop = func(from, to core.Peer, m wire.Message) bool {
					if p, ok := m.(*wire.Published); ok && p.Hold && leader.HandoverIssued() {
						given = true
					}
					return given && from.IsReplica() && to.IsReplica()
				}
				for i := range 3 {
					n.must(n.approve(leader, i, i, next.Roster))
				}
				n.await(time.Minute, "the certificate", func() bool { return given })
				n.Run(20 * time.Millisecond)
				n.kill(slices.DeleteFunc(slices.Clone(n.replicas), func(r *replica) bool { return r == last && !restarts })...)
				if n.drop = nil; restarts {
					n.start(last)
				}
				if last.Status().Generation != 1 {
					t.Fatal("it has published the handover already")
				}
				n.publishes(3, 10*time.Second)
			})
		}
	}
}

// The next roster needs both newcomers, and the second starts just after the first has died.
func TestNoHandoverGoesToWitnessesThatNeverRanTogether(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.leader()
	next.Roster = testnet.Must(n.keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Roster.Authority, 5, next.Roster.Listings())))
	n.must(n.proposeAt(r, next.Roster))
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.startWitness(next, 3)
	n.await(20*time.Second, "the first newcomer", func() bool { h, _, _ := r.Handover(); return h.Ready == 4 })
	n.Kill(core.Witness(next.Roster, 3))
	n.startWitness(next, 4)
	if n.publishes(20, 22*time.Second); r.Status().Generation != 1 {
		t.Fatal("the roster has changed")
	}
	n.runWitness(next, 3, n.witnessDisks[len(n.witnessDisks)-2])
	n.await(20*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
}
