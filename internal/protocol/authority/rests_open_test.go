package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// The other writer stands for an earlier release, which keeps only the name of a token that it revokes.
func TestBugASecretThatAnEarlierReleaseRevokedIsTakenBack(t *testing.T) {
	if knownbug.Open(t, "F2096", "the revoked secret is valid again") {
		return
	}
	n := newNetwork(t, 3, withRealKeys)
	n.must(n.addToken("alice"))
	n.startEscrowThief(&escrowThief{entries: (&orders.Orders{Revoked: []string{"alice"}}).Entries()})
	n.Run(10 * time.Second)
	if n.hasTokens(); n.addToken("alice") == nil {
		t.Error("the revoked secret is valid again")
	}
}

func TestBugReplacedReplicasBesiegeALeaderThatLacksTheirNextKey(t *testing.T) {
	if knownbug.Open(t, "F2440", "the leader is taken for a thief") {
		return
	}
	n := newNetwork(t, 3)
	old, head, listed := n.running(), n.head(), n.config.Replicas
	n.kill(old...)
	n.config.Rebuild = true
	n.moveTo(1, new(disk.Memory))
	n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	n.config.Rebuild, n.config.Replicas = false, listed
	n.config.NextKey = testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{1}), testnet.Origin))
	n.start(old...)
	if n.Run(20 * time.Second); old[0].Besieged() {
		t.Error("the leader is taken for a thief")
	}
}

func TestBugASiegeRefusesApprovalsUntilTheProposalIsRepeated(t *testing.T) {
	long(t)
	if knownbug.Open(t, "F1880", "must repeat") {
		return
	}
	n, next := proposeNewKey(t)
	n.startEscrowThief(&escrowThief{every: 20 * time.Millisecond})
	n.restartWithNextKey(n.config.NextKey)
	r := n.replicas[0]
	n.await(time.Minute, "the siege", r.Besieged)
	n.unaudited = true
	n.must(inEffect(n.approve(r, 0, 0, next.Roster)))
}

func TestBugReplicasThatReachFewWitnessesNeverClaim(t *testing.T) {
	if knownbug.Open(t, "F1501", "the log stands still") {
		return
	}
	n := newNetwork(t, 3, knownTwenty)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && n.seated(to, 6, 20) || to.IsReplica() && n.seated(from, 6, 20)
	}
	n.publishes(3, 15*time.Second)
	head := n.head()
	n.kill(n.replicas...)
	n.start(n.replicas...)
	if n.Run(30 * time.Second); n.head() < head+cosign.Window {
		t.Error("the log stands still")
	}
}

// Two replicas reach 13 of the 20 witnesses, and are cut off from a third that reaches all.
func TestBugALeaderByCouriersKeepsOutOneThatCouldPublishABatch(t *testing.T) {
	if knownbug.Open(t, "F2456", "no replica confirms the batch") {
		return
	}
	n := newNetwork(t, 3, knownTwenty)
	n.publishes(8, 30*time.Second)
	far := n.replicas[0]
	if far == n.leader() {
		far = n.replicas[1]
	}
	cut := func(a, b core.Peer) bool {
		return a.IsReplica() && a != far.peer && (b == far.peer || n.seated(b, 13, 20))
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return cut(from, to) || cut(to, from) }
	n.publishes(3, 15*time.Second)
	batch := n.largeChange("b")
	for _, r := range n.replicas {
		n.confirm(r, batch)
	}
	n.Run(40 * time.Second)
	if number, _ := far.Receipt(batch.ID); number == 0 {
		t.Error("no replica confirms the batch")
	}
}
