package fakebls

import (
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// The simulator is worth something only if the fake answers as BLS would.
func TestAnswersLikeBLS(t *testing.T) {
	net := testnet.New(4, 3)
	verdicts := func(crypto core.Crypto, signer func(int) core.Signer) []bool {
		message := []byte("message")
		piece := func(i int) cosign.Signature { return signer(i).Sign(message) }
		sum := func(s ...cosign.Signature) cosign.Signature { return testnet.Must(crypto.Add(s)) }
		plus := signer(3).Sign([]byte("other"))
		minus := plus
		minus[0] ^= negated
		_, err := crypto.Add([]cosign.Signature{piece(0), {}})
		return append(crypto.Verify(net.Roster, message,
			cosign.Aggregate{Signers: cosign.Set{0b0011}, Signature: sum(piece(0), piece(1))},
			cosign.Aggregate{Signers: cosign.Set{0b0111}, Signature: sum(piece(0), piece(1))},
			cosign.Aggregate{Signers: cosign.Set{0b0011}, Signature: sum(piece(0), piece(1), piece(1))},
			cosign.Aggregate{Signers: cosign.Set{0b1000}, Signature: plus},
			cosign.Aggregate{Signers: cosign.Set{0b0001}, Signature: sum(piece(0), plus)},
			cosign.Aggregate{Signers: cosign.Set{0b0011}, Signature: sum(sum(piece(0), plus), sum(piece(1), minus))},
			cosign.Aggregate{Signers: cosign.Set{0}, Signature: sum(plus, minus)},
			cosign.Aggregate{Signers: cosign.Set{0b10001}, Signature: piece(0)},
		), err == nil)
	}
	want := []bool{true, false, false, false, false, true, false, false, false}
	if got := verdicts(new(core.BLS), func(i int) core.Signer { return net.Keys[i] }); !slices.Equal(got, want) {
		t.Errorf("BLS: got %v, want %v", got, want)
	}
	if got := verdicts(new(Crypto), func(i int) core.Signer { return SignerOf(net.Roster.Witnesses[i]) }); !slices.Equal(got, want) {
		t.Errorf("fake: got %v, want %v", got, want)
	}
}
