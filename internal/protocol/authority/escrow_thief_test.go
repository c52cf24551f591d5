package authority_test

import (
	"crypto"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// The thief outbids the leader once. Its label of the leader's next ballot then reaches the witnesses before the claim.
func TestAThiefWhoOvertakesAClaimCannotKeepTheKeyFromChanging(t *testing.T) {
	long(t)
	t.Parallel()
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
