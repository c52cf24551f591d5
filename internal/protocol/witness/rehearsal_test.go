package witness

import (
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

func TestAStampFindsItsDraftApplied(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], after(n.genesis, "a")
	n.send(n.draft(tip, 1), w)
	applied := w.candidates.Rehearsed()
	if applied == nil || len(received[*wire.Piece](n, w)) > 0 {
		t.Fatal("the draft has not been applied, or has been signed")
	}
	n.wantPiece(w, n.propose(tip, w))
	if w.candidates.All()[0].Tip != applied || w.candidates.Rehearsed() != nil {
		t.Error("the draft was applied twice")
	}
}

func TestAnAppliedDraftStandsForNoOtherStatement(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, rival := n.nodes[0], after(n.genesis, "b")
	n.send(n.draft(after(n.genesis, "a"), 1), w)
	n.wantPiece(w, n.propose(rival, w))
	n.send(n.certificate(rival), w)
	if w.head.Snapshot.Root() != rival.Snapshot.Root() || w.candidates.Rehearsed() != nil {
		t.Error("it has gone by the draft, or still holds that")
	}
}

func TestADraftThatHidesAChangeIsNotSigned(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	hiding := altered(n.genesis, after(n.genesis, "a"), func(s *cosign.Statement) { s.Snapshot = after(n.genesis, "b").Snapshot.Root() })
	n.send(n.draft(hiding, 1), w)
	n.wantRefusal(w, n.proposal(hiding, 0), HiddenChange)
}
