package authority_test

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// F2031 and F2474.
func TestEvidenceUnderEitherTagIsKeptWithoutItsPadding(t *testing.T) {
	n := newNetwork(t, 2)
	for tag, r := range n.replicas {
		stamp := func(b byte) *cosign.Stamp {
			return new(n.keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: 2, Root: cosign.Hash{b}}, cosign.Hash{b}, n.keys.Roster.ID(), 1))
		}
		e := cosign.NewTwoStamps(stamp(1), stamp(2))
		e.Payload = make([]byte, 180_000)
		m := wire.Evidence{Text: e.Bytes()}
		r.Receive("w1", []wire.Message{&m, &wire.EvidenceAgainstLater{Evidence: m}}[tag])
		if kept := r.Evidence(); len(kept) != 1 || len(kept[0].Payload) > 0 {
			t.Errorf("tag %d: it keeps %d proofs, or the padding", tag, len(kept))
		}
	}
}
