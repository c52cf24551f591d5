package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// watchEscrows collects the serials of those that the witnesses are asked to keep from now on.
func (n *network) watchEscrows() map[uint64]bool {
	serials := map[uint64]bool{}
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if e, ok := m.(*wire.Escrow); ok {
			serials[e.Label.Serial] = true
		}
		return false
	}
	return serials
}

// A hundred approvals come in 2 s, in no order.
func TestApprovalsThatTrickleInShareEscrowsThatDoNotGrow(t *testing.T) {
	prereq.Long(t)
	const witnesses, threshold, approvals = 150, 105, 100
	keys := fakebls.NewNetwork(witnesses, threshold)
	n := newNetwork(t, 1, func(n *network) { n.keys = keys })
	next := testnet.Must(keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, keys.Authority.Verifier(), threshold, keys.Roster.Listings()[1:])))
	r := n.leader()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	escrows, confirmed := n.watchEscrows(), 0
	watch, fetched := n.drop, 0
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if c, ok := m.(*wire.Chunk); ok && c.Digest.Size != len(next.Bytes()) {
			fetched += c.Digest.Size
		}
		return watch(from, to, m)
	}
	for _, i := range n.Rand.Perm(witnesses)[:approvals] {
		w := keys.Roster.Witnesses[i]
		r.Approve(w.Name, fakebls.SignerOf(w).Sign(cosign.ApprovalMessage(keys.Roster.ID(), next.ID())), func(err error) {
			n.must(err)
			confirmed++
		})
		n.Wake(r.peer)
		n.Run(20 * time.Millisecond)
	}
	n.await(2*time.Second, "the last confirmation", func() bool { return confirmed == approvals })
	if len(escrows) > 9 {
		t.Errorf("there were %d escrows", len(escrows))
	}
	if each := fetched / witnesses / len(escrows); each == 0 || each > 300 {
		t.Errorf("a witness has fetched %d bytes for each", each)
	}
}

// Witnesses keep only their sum, to which later ones are added.
func TestApprovalsOutlastTheLossOfEveryDiskBetweenThem(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next := n.successor(n.keys.Authority)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.must(n.call(n.leader(), func(done func(error)) { n.leader().ProposeRoster(next.Roster, done) }))
	var want []string
	for _, i := range []int{3, 1} {
		n.must(n.approve(n.leader(), i, i, next.Roster))
		n.rebuild()
		n.must(n.approve(n.leader(), 3, 3, next.Roster))
		want = slices.Insert(want, 0, n.keys.Roster.Witnesses[i].Name)
		if h, _, err := n.followers()[0].Handover(); err != nil || !slices.Equal(h.Approved, want) {
			t.Fatalf("the proposal is %+v, %v, and %v have approved", h, err, want)
		}
	}
	n.must(n.approve(n.leader(), 0, 0, next.Roster))
	n.await(time.Minute, "the handover", n.hasHandedOver)
}

// That takes no token, so any one witness can do it.
func TestARepeatedApprovalDrawsNoEscrows(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.followers()[0]
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.must(n.approve(r, 0, 0, next.Roster))
	escrows := n.watchEscrows()
	for range 20 {
		n.must(n.approve(r, 0, 0, next.Roster))
	}
	if len(escrows) > 1 {
		t.Errorf("there were %d escrows", len(escrows))
	}
}

func TestPowerCutsDuringARestorationLoseNoOrder(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, all := range []bool{false, true} {
		for after := time.Duration(0); after < 200*time.Millisecond; after += 25 * time.Millisecond {
			t.Run(fmt.Sprint(all, after), func(t *testing.T) {
				n := newNetwork(t, 3)
				n.must(n.addToken("alice"))
				n.must(n.addToken("bob"))
				old := n.backUpAll()
				n.must(n.revoke("alice"))
				n.must(n.addToken("carol"))
				n.must(n.addToken("dave"))
				n.restoreAll(old)
				claimed := false
				n.drop = func(_, _ core.Peer, m wire.Message) bool {
					_, answer := m.(*wire.Promise)
					claimed = claimed || answer
					return false
				}
				n.await(time.Minute, "the claim", func() bool { return claimed })
				n.Run(150*time.Millisecond + after)
				cut := n.replicas
				if !all {
					cut = []*replica{n.leader()}
				}
				n.kill(cut...)
				n.start(cut...)
				n.hasTokens("bob", "carol", "dave")
			})
		}
	}
}
