package authority_test

import (
	"crypto"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// The thief outbids the leader once. Its label of the leader's next ballot then reaches the witnesses before the claim.
func TestAThiefWhoOvertakesAClaimCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	n.startEscrowThief(new(escrowThief), 1<<62)
	n.Run(2 * time.Second)
	var ballot uint64
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		e, ok := m.(*wire.Escrow)
		if ok && e.Label.Serial == 0 {
			ballot = e.Label.Ballot
		}
		return ok && e.Label.Serial == 0
	}
	r.AddToken(tokenOf("bob"), func(error) {})
	n.Wake(r.peer)
	n.await(5*time.Second, "the claim", func() bool { return ballot > 1<<62 })
	l := wire.Label{Generation: 1, Ballot: ballot, Serial: 1 << 40, Contents: cosign.DigestOf([]byte("lost"))}
	message := append([]byte("halden-escrow/v1\n"+testnet.Origin+"\n"), wire.Marshal(&l)...)
	copy(l.Signature[:], testnet.Must(n.keys.Authority.Sign(nil, message, crypto.Hash(0))))
	for _, w := range n.witnesses {
		w.Receive(r.peer, &wire.Escrow{Label: l})
	}
	n.drop = nil
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.must(n.revoke("bob"))
}

// Again and again, the thief escrows orders that have no token, no proposal, and a replica of its own.
func TestAThiefsOrdersDoNotWithdrawAChangeOfTheKey(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r, orders := n.leader(), fsm.New()
	orders.Replicas = []core.Peer{core.Replica("thief")}
	h := &escrowThief{entries: orders.Orders(1)}
	n.startEscrowThief(h, 1<<62)
	for i := range 3 {
		n.Run(time.Second)
		n.approve(r, i, i, next.Roster)
		h.claimAgain()
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.must(n.addToken("bob"))
	n.config.Key, n.config.NextKey, n.config.Later = n.config.NextKey.(*cosign.AuthorityKey), nil, next.Roster
	n.rebuild()
	n.hasTokens("alice", "bob")
}

func (h *escrowThief) claimAgain() {
	h.claimed, h.writer = false, escrow.NewWriter(h.env, h.config, h.writer.Roster(), h.writer.Ballot().Ballot+1<<32)
}

// Here the other writer stands for a second set of replicas, which has withdrawn the roster and revoked a token.
func TestTheOrdersOfOtherReplicasAreTakenOverDuringAChangeOfTheKey(t *testing.T) {
	t.Parallel()
	for name, hasNextKey := range map[string]bool{"at once, if they have the next key": true, "otherwise after a withdrawal": false} {
		t.Run(name, func(t *testing.T) {
			n, _ := proposeNewKey(t)
			r, other := n.leader(), &escrowThief{entries: fsm.New().Orders(1)}
			n.startEscrowThief(other, 1<<62)
			if hasNextKey {
				other.writer.SignNext = func(message []byte) []byte {
					return testnet.Must(n.config.NextKey.Sign(nil, message, crypto.Hash(0)))
				}
			}
			n.Run(2 * time.Second)
			n.addToken("unsafe")
			if !hasNextKey { // their orders wait at the witnesses
				n.call(r, func(done func(error)) { r.ProposeRoster(nil, done) })
			}
			n.Run(2 * time.Second)
			n.hasTokens()
			if h, _, err := r.Handover(); h != nil || err != nil {
				t.Errorf("a roster is proposed: %+v, %v", h, err)
			}
		})
	}
}

func TestALeaderThatLacksTheNextKeyTakesNoOrdersOfAThief(t *testing.T) {
	meetAThiefWith(t, func(cosign.AuthoritySigner) cosign.AuthoritySigner { return nil })
}

func TestALeaderWhoseNextKeyDoesNotSignTakesNoOrdersOfAThief(t *testing.T) {
	meetAThiefWith(t, func(key cosign.AuthoritySigner) cosign.AuthoritySigner {
		return outsideKey{key, &replica{signerDead: true}}
	})
}

func meetAThiefWith(t *testing.T, nextKey func(cosign.AuthoritySigner) cosign.AuthoritySigner) {
	n, _ := proposeNewKey(t)
	key := n.config.NextKey
	n.kill(n.replicas...)
	n.config.NextKey = nextKey(key)
	n.start(n.replicas...)
	n.Run(15 * time.Second)
	n.startEscrowThief(&escrowThief{entries: fsm.New().Orders(1)}, 1<<62)
	n.Run(2 * time.Second)
	n.addToken("unsafe")
	if h, _, _ := n.leader().Handover(); h == nil {
		t.Error("the proposal is gone")
	}
	n.config.NextKey = key
}
