package authority_test

import (
	"crypto"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// proposeNewKey returns a network in which a roster with another key for the authority is proposed, and running.
func proposeNewKey(t *testing.T) (n *network, next *testnet.Network) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n = newNetwork(t, 3, withRealKeys, func(n *network) { n.config.NextKey = key })
	next, r := n.successor(key), n.leader()
	n.must(n.addToken("alice"))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(5 * time.Second)
	return n, next
}

// The thief uses the leader's own ballot, for a later escrow whose pages nobody has.
func TestAThiefWhoPosesAsTheLeaderCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	var l wire.Label
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if e, ok := m.(*wire.Escrow); ok {
			l = e.Label
		}
		return false
	}
	n.must(n.addToken("bob"))
	n.drop = nil
	l.Serial, l.Contents, l.Signature = 1<<40, cosign.DigestOf([]byte("lost")), [64]byte{}
	message := append([]byte("halden-escrow/v1\n"+testnet.Origin+"\n"), wire.Marshal(&l)...)
	copy(l.Signature[:], testnet.Must(n.keys.Authority.Sign(nil, message, crypto.Hash(0))))
	for _, w := range n.witnesses {
		w.Receive(r.peer, &wire.Escrow{Label: l})
	}
	if err := n.revoke("alice"); err != authority.ErrNotSafe {
		t.Fatal(err)
	}
	for i := range 3 {
		n.approve(r, i, i, next.Roster)
	}
	n.await(70*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })
	n.must(n.revoke("bob"))
}

// An escrowThief has the authority's key, and does to the escrow what a leader does.
type escrowThief struct {
	env    core.Env
	config escrow.Config
	writer *escrow.Writer

	stays   bool     // it claims a higher ballot ten times a second
	entries [][]byte // what it escrows; or nil
	claimed bool
	claimAt time.Time
}

// Uint64 makes the thief its own source of chance, so that it claims 1<<24 more than it outbids.
func (*escrowThief) Uint64() uint64 { return math.MaxUint64 }
