package witness

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

func (n *network) preview(number uint64, changes []byte) *wire.Preview {
	p := &wire.Preview{Number: number, Changes: changes}
	copy(p.Signature[:], ed25519.Sign(n.keys.Authority.PrivateKey(), p.Message(n.keys.Roster.ID())))
	return p
}

func TestAPreviewCompletesAProposal(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, first, rest := n.nodes[0], changes("first"), changes("rest")
	tip := must(n.genesis.Next(nil, slices.Concat(first, rest), nil))
	n.send(n.preview(1, first), w)
	forged := n.preview(1, changes("other"))
	forged.Number++
	if n.send(forged, w); len(w.released) > 0 {
		t.Fatal("it signed on the word of a preview")
	}
	p := n.proposal(tip, 0)
	p.Changes = rest
	n.send(p, w)
	if n.wantPiece(w, p); !slices.Equal(w.record.votes[0].Changes, tip.Changes) {
		t.Error("the vote on disk lacks the previewed changes")
	}
}

func TestAPreviewCannotHideAChange(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, hidden, listed := n.nodes[0], changes("hidden"), changes("listed")
	honest := must(n.genesis.Next(nil, listed, nil))
	both := must(n.genesis.Next(nil, slices.Concat(hidden, listed), nil))
	n.send(n.preview(1, hidden), w)
	if n.propose(altered(n.genesis, honest, func(s *cosign.Statement) { s.Snapshot = both.Snapshot.Root() }), w); len(w.released) > 0 {
		t.Fatal("it signed a snapshot with a change that was only previewed")
	}
}

func TestAWrongPreviewCostsNothing(t *testing.T) {
	for _, ahead := range [][]byte{changes("other"), changes("right")[:20]} {
		n := newNetwork(t, 1, 1)
		w := n.nodes[0]
		n.send(n.preview(1, ahead), w)
		n.wantPiece(w, n.propose(must(n.genesis.Next(nil, changes("right"), nil)), w))
	}
}
