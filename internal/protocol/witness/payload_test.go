package witness

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/pacer"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// stream sends a segment to the witnesses, as a leader would.
func (n *network) stream(segment []byte) cosign.Digest {
	s := stream.NewSender(n.env, stream.SenderConfig{
		Roster: n.keys.Roster, Pacer: pacer.New(n.env), Alive: func(int) bool { return true },
		Sign: func(message []byte) []byte { return ed25519.Sign(n.keys.Authority.PrivateKey(), message) },
	})
	t := s.Send(segment)
	s.Wake()
	n.Run(50 * time.Millisecond)
	return t.Digest
}

func (n *network) proposalOf(tip *ledger.Tip, rest []byte, parts ...cosign.Digest) *wire.Proposal {
	p := n.proposal(tip, 0)
	p.Parts, p.Changes = parts, rest
	return p
}

func TestSegmentsCompleteAProposal(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, first, second, rest := n.nodes[0], changes("first"), manyChanges(300), changes("rest")
	tip := must(n.genesis.Next(nil, slices.Concat(first, second, rest), nil))
	p := n.proposalOf(tip, rest, n.stream(first), cosign.DigestOf(second))
	if n.send(p, w); len(w.released) > 0 {
		t.Fatal("it signed changes that it has not seen")
	}
	n.stream(second)
	if n.wantPiece(w, p); !slices.Equal(w.record.votes[0].Changes, tip.Changes) {
		t.Error("the vote on disk lacks the changes that came ahead")
	}
}

func TestASegmentCannotHideAChange(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, hidden, listed := n.nodes[0], changes("hidden"), changes("listed")
	honest := must(n.genesis.Next(nil, listed, nil))
	both := must(n.genesis.Next(nil, slices.Concat(hidden, listed), nil))
	lie, d := altered(n.genesis, honest, func(s *cosign.Statement) { s.Snapshot = both.Snapshot.Root() }), n.stream(hidden)
	for _, p := range []*wire.Proposal{n.proposalOf(lie, listed, d), n.proposalOf(lie, nil, d), n.proposalOf(lie, listed)} {
		if n.send(p, w); len(w.released) > 0 {
			t.Fatal("it signed a snapshot with a change that the statement does not name")
		}
	}
}

func TestAWrongListOfPartsDoesNotKeepOutTheRightOne(t *testing.T) {
	for _, streamed := range []bool{false, true} {
		n := newNetwork(t, 2, 2)
		w, liar, right := n.nodes[0], n.nodes[1].name, changes("right")
		tip := must(n.genesis.Next(nil, right, nil))
		wrong, p := cosign.DigestOf(changes("wrong")), n.proposalOf(tip, nil, cosign.DigestOf(right))
		if streamed {
			n.stream(changes("wrong"))
		}
		lie := &wire.Proposal{Stamp: p.Stamp, Statement: p.Statement, Parts: []cosign.Digest{wrong}}
		w.Receive(liar, lie)
		n.send(p, w)
		w.Receive(liar, lie)
		if n.stream(right); len(w.released) == 0 || len(w.Evidence()) > 0 {
			t.Errorf("it has released %d pieces, and holds %d pieces of evidence", len(w.released), len(w.Evidence()))
		}
	}
}

func TestChangesThatTheStreamHasLostAreFetched(t *testing.T) {
	n := newNetwork(t, 2, 2)
	w, data := n.nodes[0], manyChanges(300)
	tip := must(n.genesis.Next(nil, data, nil))
	n.propose(tip, n.nodes[1])
	p := n.proposalOf(tip, nil, cosign.DigestOf(data))
	w.Receive(n.nodes[1].name, p)
	n.World.Wake(w.name)
	if n.Run(time.Second); len(w.released) == 0 {
		t.Error("it has not signed")
	}
}
