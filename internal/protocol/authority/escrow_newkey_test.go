package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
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

// Escrows reach a threshold of the present roster and only two of the next. Nobody has stolen anything.
func TestAChangeOfTheKeyWaitsForTheEscrowHoweverLongItTakes(t *testing.T) {
	long(t)
	n, next := proposeNewKey(t)
	r := n.leader()
	slow := true
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		e, ok := m.(*wire.Escrow)
		i, listed := n.keys.Roster.Index(string(to))
		return ok && (slow && (!listed || i == 3) || e.Label.Ballot.Generation == 2)
	}
	n.must(n.revoke("alice"))
	n.must(n.addToken("bob"))
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.Run(70 * time.Second)
	slow = false
	n.await(10*time.Second, "the handover", func() bool { return r.Status().Generation == 2 })

	// The replicas lose their disks before they have made a new escrow. Of the two witnesses
	// that had the old one all along, one does not answer, and one denies it.
	n.drop, n.Path = nil, func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if a, ok := m.(*wire.Promise); ok && from == core.Witness(n.keys.Roster, 1) {
			return nil, 0
		} else if ok && from == core.Witness(n.keys.Roster, 2) {
			denial := *a
			denial.Orders, m = nil, &denial
		}
		return n.path(from, to, m)
	}
	n.config.Key, n.config.NextKey, n.config.Later = n.config.NextKey.(*cosign.AuthorityKey), nil, next.Roster
	n.rebuild()
	n.hasTokens("bob")
}

// The replicas lose their disks while the handover is pending, and again when it has been published.
func TestARebuildLeavesAnEscrowThatTheKeyOfAPendingHandoverOpens(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, keys := range []string{"the present key", "both keys"} {
		t.Run(keys, func(t *testing.T) {
			n, next := proposeNewKey(t)
			r, key := n.leader(), n.config.NextKey.(*cosign.AuthorityKey)
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, piece := m.(*wire.Piece)
				return piece && r.HandoverIssued()
			}
			for i := range 3 {
				n.must(n.approve(r, i, i, next.Roster))
			}
			n.await(10*time.Second, "the handover", r.HandoverIssued)
			if n.Run(2 * time.Second); r.Status().Generation != 1 {
				t.Fatal("the handover is not pending")
			}
			n.wipe(n.replicas...)
			if keys == "the present key" {
				n.config.NextKey = nil
			}
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				e, ok := m.(*wire.Escrow)
				if ok && e.Label.Ballot.Generation == 1 && (len(e.Label.Seals) < 2 || len(e.Label.Seals[1]) < len(e.Label.Seals[0])) {
					t.Fatal("an escrow lacks the next key's seal")
				}
				return ok && e.Label.Ballot.Generation == 2
			}
			n.start(n.replicas...)
			n.await(2*time.Minute, "the publication", func() bool { return n.replicas[0].Status().Generation == 2 })
			n.Run(time.Second)
			n.config.Key, n.config.NextKey, n.config.Later, n.drop = key, nil, next.Roster, nil
			n.rebuild()
			n.hasTokens("alice")
		})
	}
}
