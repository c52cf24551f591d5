package tree

import (
	"crypto/ed25519"
	"math/big"
	"testing"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/directory"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
)

// Two liars list the keys x and -x, each with a good proof of possession. Their pieces are
// valid, and their sum is the identity, which is not. The leader would blame the relay for it.
// The stand-in for BLS must show the same.
func TestKeysThatCancelDoNotFrameARelay(t *testing.T) {
	t.Run("BLS", func(t *testing.T) {
		keysThatCancel(t, new(core.BLS), func(_ cosign.Witness, key *cosign.SecretKey) core.Signer { return key })
	})
	t.Run("the stand-in", func(t *testing.T) {
		keysThatCancel(t, new(fakebls.Crypto), func(w cosign.Witness, _ *cosign.SecretKey) core.Signer { return fakebls.SignerOf(w) })
	})
}

func keysThatCancel(t *testing.T, crypto core.Crypto, signer func(cosign.Witness, *cosign.SecretKey) core.Signer) {
	keys := testnet.New(4, 3)
	x := new(big.Int).SetBytes(keys.Keys[1].Bytes())
	keys.Keys[2] = testnet.Must(cosign.ParseSecretKey(x.Sub(fr.Modulus(), x).FillBytes(make([]byte, 32))))
	listings := keys.Roster.Listings()
	listings[1].Name, listings[2].Name = "plus-x", "minus-x"
	for i := range listings {
		listings[i] = keys.Keys[i].Listing(listings[i].Witness)
	}
	roster := testnet.Must(cosign.ParseRoster(cosign.FormatRoster(testnet.Origin, 1, keys.Roster.Authority, 3, listings)))

	world, relay := testworld.New(1), core.Witness(roster, 0)
	stamp := keys.Authority.Stamp(cosign.Checkpoint{Origin: roster.Origin, Number: 1}, cosign.Hash{}, roster.ID(), world.Now().UnixMilli())
	reported := 0
	world.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if r, ok := m.(*wire.Report); ok && len(r.Signers) > 0 {
			leaders := newSum(crypto, roster, &stamp)
			if reported = len(r.Signers); leaders.addSingly([]*part{{signers: r.Signers, signature: r.Signature}}) != nil {
				t.Errorf("an honest relay is blamed for its report of %v", r.Signers)
			}
		}
		return nil, 0
	}
	var member *Member
	world.Start(relay, crypto, func(env core.Env) core.Machine {
		d := directory.NewClient(env, directory.Config{Roster: roster, Replicas: []core.Peer{leader}, TransportKey: keys.TransportKeys[0]})
		for i := 1; i < 4; i++ {
			c := wire.Contact{Name: roster.Witnesses[i].Name, Address: "somewhere"}
			copy(c.Signature[:], ed25519.Sign(keys.TransportKeys[i], c.Message(roster.Origin)))
			d.Meet([]wire.Contact{c})
		}
		member = NewMember(env, d)
		return yesMan{Member: member}
	})
	member.Receive(leader, &wire.Proposal{Stamp: stamp, Group: []int{1, 2, 3}})
	for _, together := range [][]int{{1, 2}, {3}} {
		for _, i := range together {
			member.Receive(core.Witness(roster, i), &wire.Piece{Round: wire.RoundOf(&stamp), Signature: signer(roster.Witnesses[i], keys.Keys[i]).Sign(stamp.Message())})
		}
		world.Wake(relay)
		world.Run(100 * time.Millisecond)
	}
	if reported != 3 {
		t.Errorf("the last report has %d of the 3 members", reported)
	}
}
