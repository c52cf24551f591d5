package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

func TestBugAThiefWhoRemovesTheReplicasKeepsTheKeyFromChanging(t *testing.T) {
	if knownbug.Open(t, "F2095") {
		return
	}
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
func TestBugAThiefWhoPublishesKeepsALoneReplicaFromChangingTheKey(t *testing.T) {
	if knownbug.Open(t, "F2097") {
		return
	}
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
