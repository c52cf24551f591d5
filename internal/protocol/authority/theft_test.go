package authority_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// rob has a thief at work before the operator declares the theft. It returns the declared roster, whose newcomers run.
func rob(t *testing.T, thief *escrowThief) (*network, *testnet.Network) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	n.must(n.addToken("alice"))
	n.startEscrowThief(thief)
	n.Run(5 * time.Second)
	n.config.NextKey = key
	next := n.successor(key)
	n.declareTheft(next)
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(5 * time.Second)
	return n, next
}

func withToken(name string) *orders.Orders {
	return &orders.Orders{Tokens: []*orders.Token{new(tokenOf(name))}}
}

func (n *network) wantProposed(next *testnet.Network) {
	n.t.Helper()
	for _, r := range n.running() {
		if h, _, err := r.Handover(); h == nil || h.Roster != next.Roster.ID() {
			n.t.Errorf("%s shows the proposal %+v: %v", r.peer, h, err)
		}
	}
}

func TestNoThiefKeepsADeclaredRosterFromTakingOffice(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const often = 20 * time.Millisecond
	strangers := &orders.Orders{Revision: 1, Replicas: []core.Peer{core.Replica("thief")}, Removed: []string{"r0", "r1", "r2"}}
	for name, thief := range map[string]escrowThief{
		"it never stops outbidding": {every: often},
		"it writes orders too":      {every: often, entries: withToken("thiefs").Entries()},
		"it adds a token once":      {entries: withToken("thiefs").Entries()},
		"it lists other replicas":   {entries: strangers.Entries()},
	} {
		for _, wiped := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", empty disks ", wiped), func(t *testing.T) {
				n, next := rob(t, new(thief))
				if wiped {
					n.wipe(n.replicas...)
					n.start(n.replicas...)
					n.Run(5 * time.Second)
				}
				n.wantProposed(next)
				n.changeTheKey(next)
				n.must(n.addToken("bob"))
				n.keepsTokensWithTheNewKeyAlone(next, "bob")
			})
		}
	}
}

// Each operator finds another replica, and each of those restarts.
func TestApprovalsWithoutALeaderAreSharedAndOutlastARestart(t *testing.T) {
	prereq.Long(t)
	n, next := rob(t, &escrowThief{every: 20 * time.Millisecond})
	for i, r := range n.replicas {
		n.kill(r)
		n.start(r)
		n.Run(10 * time.Second)
		if err := n.approve(r, i, i, next.Roster); err != authority.ErrNotSafe {
			t.Fatal(err)
		}
		n.Run(2 * time.Second)
	}
	n.await(70*time.Second, "the handover", func() bool { return n.replicas[0].Status().Generation == 2 })
}

func TestOnlyGenuineApprovalsFromBeforeADeclarationCount(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for forged, want := range map[bool]int{false: 1, true: 0} {
		t.Run(fmt.Sprint("forged ", forged), func(t *testing.T) {
			n, next := proposeNewKey(t)
			n.must(n.approve(n.leader(), 0, 0, next.Roster))
			if id := next.Roster.ID(); forged {
				o := &orders.Orders{Proposal: &orders.Proposal{From: n.keys.Roster.ID(), Roster: id, File: cosign.DigestOf(next.Roster.Bytes()), AfterTheft: true}}
				o.Tokens = withToken("thiefs").Tokens
				o.Approvals = []orders.Approve{{Roster: id, Witness: 1, Signature: n.keys.Keys[1].Sign([]byte("another message"))}}
				n.startEscrowThief(&escrowThief{entries: o.Entries()})
				n.Run(8 * time.Second)
				n.hasTokens("thiefs") // nothing is declared yet, so its orders count
			}
			n.declareTheft(next)
			n.recovers()
			n.hasTokens()
			if h, _, err := n.leader().Handover(); h == nil || len(h.Approved) != want {
				t.Errorf("the proposal is %+v: %v", h, err)
			}
		})
	}
}

// It resets the tokens, the replicas and the proposal, and nothing else.
func TestADeclarationKeepsTheRefusalsAndSpendsTheSecrets(t *testing.T) {
	n, next := proposeNewKey(t)
	bad := parseChange("bad", "add outside. 60 TXT x")
	if err := n.confirm(n.leader(), bad); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	n.declareTheft(next)
	n.recovers()
	if n.hasTokens(); n.leader().Refusals() != 1 || n.addToken("alice") == nil {
		t.Errorf("it has %d refusals, or takes the old secret back", n.leader().Refusals())
	}
	for _, other := range []*cosign.Roster{nil, n.successor(n.keys.Authority).Roster} {
		if err := n.proposeAt(n.leader(), other); !errors.Is(err, authority.ErrConflict) {
			t.Errorf("an order that would end the proposal: %v", err)
		}
	}
	n.wantProposed(next)
}

// F2805: the thief comes while a replica leads, which then keeps the lead through one failed renewal after another.
func TestAnOutbidLeaderNamesTheWayOut(t *testing.T) {
	prereq.Long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	n.startEscrowThief(&escrowThief{every: 20 * time.Millisecond})
	if n.Run(20 * time.Second); !strings.Contains(r.Status().Problem, "declare-theft") {
		t.Errorf("its problem is %q", r.Status().Problem)
	}
	n.declareTheft(next)
	n.changeTheKey(next)
}
