package authority_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// besiege has a thief at work before the replicas restart with the next key. It returns the roster that names that key.
func besiege(t *testing.T, thief *escrowThief) (*network, *testnet.Network) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	n.must(n.addToken("alice"))
	n.startEscrowThief(thief)
	n.Run(5 * time.Second)
	n.config.NextKey = key
	for _, r := range n.replicas {
		n.kill(r)
		n.start(r)
		n.Run(10 * time.Second)
	}
	return n, n.successor(key)
}

func (n *network) petition(r *replica, next *cosign.Roster) {
	n.t.Helper()
	n.await(time.Minute, "the proposal", func() bool {
		n.Run(time.Second)
		return inEffect(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) })) == nil
	})
}

func TestAThiefWhoNeverStopsOutbiddingCannotKeepARosterFromBeingProposed(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, entries := range map[string][][]byte{"it only claims": nil, "it writes orders too": new(orders.Orders).Entries()} {
		t.Run(name, func(t *testing.T) {
			n, next := besiege(t, &escrowThief{every: 20 * time.Millisecond, entries: entries})
			n.petition(n.replicas[0], next.Roster)
			n.startWitness(next, 3)
			n.startWitness(next, 4)
			n.changeTheKeyAt(n.replicas[0], next)
			n.keepsTokensWithTheNewKeyAlone(next, "alice")
		})
	}
}

// Each operator finds another replica, and each of those restarts.
func TestAPetitionIsSharedAndOutlastsARestart(t *testing.T) {
	prereq.Long(t)
	n, next := besiege(t, &escrowThief{every: 20 * time.Millisecond})
	if _, _, err := n.replicas[1].Handover(); err == nil {
		t.Error("without a leader, a replica denies that a roster is proposed")
	}
	n.petition(n.replicas[0], next.Roster)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i, r := range n.replicas {
		n.kill(r)
		n.start(r)
		n.Run(10 * time.Second)
		if err := n.approve(r, i, i, next.Roster); err != authority.ErrNotSafe {
			t.Fatal(err)
		}
	}
	n.await(70*time.Second, "the handover", func() bool { return n.replicas[0].Status().Generation == 2 })
}

// One replica is cut off with an approved petition. The thief leaves, and the others find a leader and withdraw the roster.
func TestAPetitionUndoesNoWithdrawal(t *testing.T) {
	prereq.Long(t)
	n, next := besiege(t, &escrowThief{every: 20 * time.Millisecond})
	stale := n.replicas[0]
	n.petition(stale, next.Roster)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, guard := m.(*wire.Guard); return guard }
	for i := range 3 {
		n.must(inEffect(n.approve(stale, i, i, next.Roster)))
	}
	n.cut(stale)
	n.Kill(core.Replica("thief"))
	n.await(time.Minute, "the withdrawal", func() bool {
		n.Run(time.Second)
		r := n.replicas[1]
		return n.call(r, func(done func(error)) { r.ProposeRoster(nil, done) }) == nil
	})
	n.wipe(n.replicas[1:]...)
	n.drop = nil
	n.Run(20 * time.Second)
	n.start(n.replicas[1:]...)
	n.Run(20 * time.Second)
	if h, _, err := stale.Handover(); h != nil || err != nil || stale.Status().Generation != 1 {
		t.Errorf("the roster is proposed again, or in office: %+v, %v", h, err)
	}
}

// approveInASiege proposes a new key, gives one approval, restarts the replicas while a thief outbids them, and gives the two others.
func approveInASiege(t *testing.T, thief *escrowThief) (*network, *testnet.Network) {
	prereq.Long(t)
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	n.must(n.addToken("alice"))
	next, r := n.successor(key), n.replicas[0]
	n.petition(r, next.Roster)
	n.must(n.approve(r, 0, 0, next.Roster))
	n.kill(n.replicas...)
	n.startEscrowThief(thief)
	n.Run(time.Second)
	n.start(n.replicas...)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.await(time.Minute, "the siege", func() bool { return r.Besieged() && n.replicas[1].Besieged() })
	n.must(inEffect(n.approve(r, 1, 1, next.Roster)))
	n.must(inEffect(n.approve(n.replicas[1], 2, 2, next.Roster)))
	return n, next
}

func TestARosterFromBeforeASiegeGetsItsApprovalsAndTakesOffice(t *testing.T) {
	n, _ := approveInASiege(t, &escrowThief{every: 20 * time.Millisecond})
	n.await(70*time.Second, "the handover", func() bool { return n.replicas[0].Status().Generation == 2 })
}

// The orders may be a thief's, or a confirmed withdrawal that the replicas' disks lack.
func TestApprovalsAloneCallNoOrdersAThiefs(t *testing.T) {
	n, next := approveInASiege(t, &escrowThief{every: 20 * time.Millisecond, entries: new(orders.Orders).Entries()})
	r := n.replicas[0]
	if n.Run(30 * time.Second); r.Status().Generation != 1 || !slices.ContainsFunc(n.replicas, func(r *replica) bool { return strings.Contains(r.Status().Problem, "halden roster propose") }) {
		t.Fatalf("the status names no way out: %+v", r.Status())
	}
	n.petition(r, next.Roster)
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.hasTokens("alice")
}

func TestAThiefWhoListsOtherReplicasCannotKeepTheKeyFromChanging(t *testing.T) {
	prereq.Long(t)
	n, next := besiege(t, &escrowThief{entries: (&orders.Orders{Replicas: []core.Peer{core.Replica("thief")}}).Entries()})
	if err := n.proposeAt(n.replicas[0], next.Roster); inEffect(err) == nil {
		t.Errorf("a replica that may have been replaced says: %v", err)
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.changeTheKeyAt(n.replicas[0], next)
	n.keepsTokensWithTheNewKeyAlone(next, "alice")
}

func TestTheSurvivorOfTwoReplicasChangesTheKeyInASiege(t *testing.T) {
	prereq.Long(t)
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 2, withRealKeys)
	next, r, stolen := n.successor(key), n.replicas[0], n.replicas[1].Address()
	n.kill(n.replicas...)
	n.startEscrowThief(&escrowThief{every: 20 * time.Millisecond})
	n.config.NextKey = key
	n.start(r)
	n.await(time.Minute, "the siege", r.Besieged)
	if err := n.proposeAt(r, next.Roster); inEffect(err) == nil {
		t.Errorf("one replica of two has the proposal: %v", err)
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(time.Second)
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(time.Minute, "the lead", r.Serving)
	n.must(n.call(r, func(done func(error)) { r.ExpelReplica(stolen, done) }))
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
}

func TestReplicasThatWereRemovedWhileTheyWereDownAreNotBesieged(t *testing.T) {
	n := newNetwork(t, 3)
	r, removed := n.leader(), n.followers()
	n.kill(removed...)
	n.publishes(4, 10*time.Second)
	for _, old := range removed {
		n.must(n.call(r, func(done func(error)) { r.ExpelReplica(string(old.peer[1:]), done) }))
	}
	n.Run(30 * time.Second)
	n.start(removed...)
	n.Run(20 * time.Second)
	for _, old := range removed {
		if err := n.proposeAt(old, nil); old.Besieged() || inEffect(err) == nil {
			t.Errorf("%s is besieged, and says of a withdrawal: %v", old.peer, err)
		}
	}
}

// F2805: the thief comes while a replica leads, which then keeps the lead through one failed renewal after another.
func TestTheKeyChangesWhileALeaderOutlastsAThief(t *testing.T) {
	prereq.Long(t)
	for name, restarts := range map[string]bool{"no replica restarts": false, "a standby restarts": true} {
		t.Run(name, func(t *testing.T) {
			key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
			n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
			next, r, standby := n.successor(key), n.leader(), n.followers()[0]
			n.must(n.addToken("alice"))
			n.startEscrowThief(&escrowThief{every: 20 * time.Millisecond})
			if n.Run(20 * time.Second); !r.Leads() || r.Besieged() {
				t.Fatal("it has not kept the lead")
			}
			if problem := r.Status().Problem; !strings.Contains(problem, "outbid") {
				t.Errorf("its problem is %q", problem)
			}
			if restarts {
				n.kill(standby)
				n.start(standby)
				n.Run(10 * time.Second)
			}
			n.petition(r, next.Roster)
			n.startWitness(next, 3)
			n.startWitness(next, 4)
			for i := range 3 {
				n.await(time.Minute, "an approval", func() bool { // as in package writeapi
					n.Run(time.Second)
					return (r.Besieged() || n.call(r, r.CatchUp) == nil) && inEffect(n.approve(r, i, i, next.Roster)) == nil
				})
			}
			n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
			n.keepsTokensWithTheNewKeyAlone(next, "alice")
		})
	}
}
