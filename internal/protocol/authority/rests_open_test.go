package authority_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// besideAnOldLeader returns a follower whose leader's keepalives are those of an earlier release.
func besideAnOldLeader(t *testing.T) (*network, *replica) {
	n := newNetwork(t, 2, func(n *network) { n.config.LogSize = 0 })
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if k, ok := m.(*wire.Keepalive); ok {
			k.Number = 0
		}
		return n.path(from, to, m)
	}
	n.Run(time.Second)
	n.unaudited = true
	return n, n.followers()[0]
}

func TestBugA409BindsNoCopyWhileAnEarlierReleaseLeads(t *testing.T) {
	long(t)
	if knownbug.Open(t, "F2450", "a copy of the refused change is published") {
		return
	}
	n, r := besideAnOldLeader(t)
	n.sendCopiesPastTheirKey(r)
}

func TestBugARefusalBindsOnlyOneFormBesideAnEarlierRelease(t *testing.T) {
	if knownbug.Open(t, "F2452", "the other form is published") {
		return
	}
	n, r := besideAnOldLeader(t)
	refused := parseChange("k", "add a.test. 60 CNAME b.test.\nadd a.test. 60 TXT a")
	send := func(c snapshot.Change) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, true))
		s.RefusedAs(refused)
		if len(c.Edits) > 1 {
			s.MadeFrom(snapshot.Hash{1})
		}
		return n.call(r, func(done func(error)) { r.Take(s, done) })
	}
	if err := send(refused); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	if send(parseChange("k", "add a.test. 60 TXT a")) == nil {
		t.Error("the other form is published")
	}
}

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
