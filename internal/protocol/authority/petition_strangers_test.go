package authority_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAThiefWhoRemovesTheReplicasCannotKeepTheKeyFromChanging(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	next, r := n.successor(key), n.replicas[0]
	forged := &orders.Orders{Replicas: []core.Peer{core.Replica("thief")}}
	for _, r := range n.replicas {
		forged.Removed = append(forged.Removed, r.Address())
	}
	n.startEscrowThief(&escrowThief{entries: forged.Entries()})
	n.Run(30 * time.Second)

	t.Log("the answer to the proposal:", n.proposeAt(r, next.Roster))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.changeTheKeyAt(r, next)
}

// The stolen replica of two goes on publishing, and does not talk to the other.
func TestAThiefWhoPublishesCannotKeepALoneReplicaFromChangingTheKey(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 2, withRealKeys)
	next, r, stolen := n.successor(key), n.followers()[0], n.leader().Address()
	n.kill(r)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from.IsReplica() && to.IsReplica() }
	n.publishes(5, time.Minute)
	n.config.NextKey = key
	n.start(r)
	n.publishes(20, time.Minute)

	t.Log("the answer to the proposal:", n.proposeAt(r, next.Roster))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(time.Second)
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(time.Minute, "the survivor to lead", r.Serving)
	n.must(n.call(r, func(done func(error)) { r.ExpelReplica(stolen, done) }))
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
}

func TestEmptyReplicasChangeTheKeyThoughAThiefHasListedOthers(t *testing.T) {
	long(t)
	n, next := besiege(t, &escrowThief{entries: (&orders.Orders{Revision: 1, Replicas: []core.Peer{core.Replica("thief")}}).Entries()})
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	r := n.replicas[0]
	n.await(time.Minute, "the siege", r.Besieged)
	t.Log("the answer to the proposal:", n.proposeAt(r, next.Roster))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.changeTheKeyAt(r, next)
}

// The stolen replica leads, and the others see themselves removed.
func TestReplicasThatAStolenLeaderHasRemovedChangeTheKey(t *testing.T) {
	long(t)
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	next, stolen, rest := n.successor(key), n.leader(), n.followers()
	for _, r := range rest {
		n.must(n.call(stolen, func(done func(error)) { stolen.ExpelReplica(r.Address(), done) }))
	}
	n.kill(rest...)
	n.config.NextKey = key
	n.start(rest...)
	r := rest[0]
	n.await(time.Minute, "the siege", r.Besieged)
	t.Log("the answer to the proposal:", n.proposeAt(r, next.Roster))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(time.Second)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == stolen.peer && to.IsReplica() }
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(time.Minute, "the lead", r.Serving)
	n.must(n.call(r, func(done func(error)) { r.ExpelReplica(stolen.Address(), done) }))
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
}

// Nobody has stolen anything. The commands go to the replicas that are kept out, and then to the leader.
func TestReplicasDoNotBesiegeALeaderThatHasTheNextKey(t *testing.T) {
	long(t)
	t.Parallel()
	for name, keepOut := range map[string]func(n *network) []*replica{
		"a rebuild has replaced them": func(n *network) []*replica {
			old, head, listed := n.running(), n.head(), n.config.Replicas
			n.kill(old...)
			n.config.Rebuild = true
			n.moveTo(1, new(disk.Memory))
			n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
			n.config.Rebuild, n.config.Replicas = false, listed
			n.start(old...)
			return old
		},
		"one is cut off from the others": func(n *network) []*replica {
			far := n.followers()[0]
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return from.IsReplica() && to.IsReplica() && (from == far.peer || to == far.peer)
			}
			return []*replica{far}
		},
	} {
		t.Run(name, func(t *testing.T) {
			key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
			n := newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
			out := keepOut(n)
			if n.Run(time.Minute); slices.ContainsFunc(out, func(r *replica) bool { return r.Besieged() }) {
				t.Error("the leader is taken for a thief")
			}
			next, leader := n.successor(key), n.leader()
			term := leader.Status().Term
			for _, r := range append(out, leader) {
				n.proposeAt(r, next.Roster)
				for i := range 3 {
					n.approve(r, i, i, next.Roster)
				}
			}
			if n.Run(10 * time.Second); n.leader() != leader || leader.Status().Term != term {
				t.Error("the leader was outbid")
			}
		})
	}
}
