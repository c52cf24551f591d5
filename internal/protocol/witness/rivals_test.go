package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func TestARivalInTheRecordOutlastsCatchingUp(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.advance(n.genesis, 2, n.nodes...)
	n.isolate(w)
	n.wantPiece(w, n.propose(after(head, "b"), w))
	n.Kill(w.name)
	n.leftOut = 1
	n.lose = func(_, _ core.Peer, m wire.Message) bool { _, gossip := m.(*wire.Gossip); return gossip }
	head = n.advance(head, 30, n.nodes[1:]...)
	n.restart(w, w.disk)
	n.advance(head, 1, n.nodes...) // so its gossip has a newer stamp to show
	n.lose = nil
	n.Run(10 * time.Second)
	if w.head.Number != 33 {
		t.Fatalf("it has not caught up: %+v", w.Status())
	}
	n.wantEvidence(cosign.StampAgainstCertificate, n.nodes...)
}

// The certificate of its number comes only after the vote is gone, and the witness has lost power.
func TestARivalIsKeptUntilItsCertificateComes(t *testing.T) {
	for _, kind := range []cosign.EvidenceKind{cosign.StampAgainstCertificate, cosign.TwoCertificates} {
		n := newNetwork(t, 1, 1)
		w, first, rival := n.nodes[0], after(n.genesis, "a"), after(n.genesis, "b")
		n.propose(first, w)
		n.advance(first, 1, w)
		n.check(w.ledger.Sync())
		n.check(w.record.settle(2))
		if kind == cosign.TwoCertificates {
			n.send(n.certificate(rival), w)
		} else {
			n.propose(rival, w)
		}
		n.Run(3 * time.Second)
		n.restart(w, w.disk)
		n.send(n.certificate(first), w)
		n.Run(3 * time.Second)
		n.wantEvidence(kind, w)
	}
}

// handOver publishes the handover to next after head, and has next sign from then on.
func (n *network) handOver(head *ledger.Tip, next *testnet.Network) *ledger.Tip {
	head = must(head.Next(next.Roster.Bytes(), nil, n.keys.Approve(next.Roster)))
	for _, w := range n.nodes {
		n.check(w.keepBatch(head.Statement.Batch, next.Roster.Bytes()))
	}
	n.propose(head, n.nodes...)
	n.send(n.certificate(head), n.nodes...)
	n.keys = next
	return head
}

func TestAHandoverToNewWitnessesTakesTheEvidenceAlong(t *testing.T) {
	n := newNetwork(t, 4, 3)
	old, all := n.keys, testnet.Generation(2, 8, 6)
	head := n.advance(n.genesis, 1, n.nodes...)
	n.send(twoStamps(n), n.nodes...)
	next := &testnet.Network{Authority: old.Authority, Keys: all.Keys[4:]}
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, all.Roster.Listings()[4:])))
	for i := 4; i < 8; i++ {
		n.advance(n.genesis, 1, n.add(core.Witness(all.Roster, i), Config{Signer: all.Keys[i], TransportKey: all.TransportKeys[i]}))
	}
	n.advance(n.handOver(head, next), 1, n.nodes[4:]...)
	n.Run(20 * time.Second)
	n.keys = old
	n.wantEvidence(cosign.TwoStamps, n.nodes...)
}

// A thief of the old key goes on signing, at numbers that are the new key's.
func TestNoProofAgainstOneKeyDisplacesThatAgainstAnother(t *testing.T) {
	n := newNetwork(t, 4, 3)
	old, w := n.keys, n.nodes[0]
	next := &testnet.Network{Authority: testnet.Generation(2, 1, 1).Authority, Keys: old.Keys}
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Authority.Verifier(), 3, old.Roster.Listings())))
	n.handOver(n.advance(n.genesis, 1, n.nodes...), next)
	cheat := func(keys *testnet.Network, number uint64) {
		stamp := func(root byte) *cosign.Stamp {
			return new(keys.Authority.Stamp(cosign.Checkpoint{Origin: testnet.Origin, Number: number, Root: cosign.Hash{root}}, cosign.Hash{root}, keys.Roster.ID(), 1))
		}
		n.send(&wire.Evidence{Text: cosign.NewTwoStamps(stamp(1), stamp(2)).Bytes()}, w)
	}
	cheat(next, 10)
	for number := range uint64(3 * evidence.MaxOfKind) {
		cheat(old, 5+number)
	}
	n.check(w.ledger.Sync())
	n.restart(w, w.disk)
	for _, keys := range []*testnet.Network{old, next} {
		if !slices.ContainsFunc(w.Evidence(), func(e *cosign.Evidence) bool { return keys.Roster.CheckEvidence(e) == nil }) {
			t.Errorf("it has no proof against the key of roster %d", keys.Roster.Generation)
		}
	}
}

// F2031. No certificate of number 1 is ever given out, and every peer has dropped its vote.
func TestARivalAtANumberWithoutACertificateMakesEvidence(t *testing.T) {
	for _, then := range []string{"nothing", "its certificate", "a change of key"} {
		n := newNetwork(t, 4, 3)
		w, others, first, rival, keys := n.nodes[0], n.nodes[1:], after(n.genesis, "a"), after(n.genesis, "b"), n.keys
		if n.isolate(w); then != "its certificate" {
			n.wantPiece(w, n.propose(rival, w))
		}
		n.leftOut = 1
		n.propose(first, others...)
		head := n.advance(first, 1, others...)
		for _, o := range others {
			n.check(o.record.settle(2))
		}
		n.lose = nil
		n.RunUntil(5*time.Second, func() bool { return w.head.Number == head.Number })
		switch then {
		case "its certificate":
			n.send(n.certificate(rival), w)
		case "a change of key":
			next := &testnet.Network{Authority: testnet.Generation(2, 1, 1).Authority, Keys: keys.Keys}
			next.Roster = testnet.Must(keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Authority.Verifier(), 3, keys.Roster.Listings())))
			n.advance(n.handOver(head, next), 1, n.nodes...)
		}
		n.Run(20 * time.Second)
		n.keys = keys
		if n.wantEvidence(cosign.StampAgainstCertificate, n.nodes...); len(received[*wire.Evidence](n, w)) > 0 {
			t.Errorf("after %s, the release before would take it for a forgery", then)
		}
	}
}

// F2474. Every witness would keep the padding, and send it to its peers and to every replica.
func TestPaddingIsTakenOffEvidence(t *testing.T) {
	n := newNetwork(t, 4, 3)
	plain := twoStamps(n).Text
	padded := testnet.Must(cosign.ParseEvidence(plain))
	padded.Payload = make([]byte, 180_000)
	n.send(&wire.Evidence{Text: padded.Bytes()}, n.nodes[0])
	n.Run(3 * time.Second)
	n.wantEvidence(cosign.TwoStamps, n.nodes...)
	for _, w := range n.nodes {
		if size := len(w.Evidence()[0].Bytes()); size != len(plain) {
			t.Errorf("%s keeps %d bytes, and %d would do", w.name, size, len(plain))
		}
	}
}
