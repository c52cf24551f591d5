package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAGoodStatementCostsOneSyncAndARestampNone(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.Run(2 * time.Second)
	tip := n.genesis
	for range 3 {
		tip = after(tip, "a")
		before := w.disk.Counts().Syncs
		n.wantPiece(w, n.propose(tip, w))
		n.wantPiece(w, n.propose(tip, w))
		n.send(n.certificate(tip), w)
		n.send(n.certificate(tip), w)
		if syncs := w.disk.Counts().Syncs - before; syncs != 1 {
			t.Errorf("statement %d took %d syncs", tip.Number, syncs)
		}
	}
	if s := w.Status(); s.Head != 3 || s.Certificates != 3 || !s.Serving {
		t.Errorf("want three certificates, each verified once; have %+v", s)
	}
}

func TestRule1OnlyTheAuthorityMayPropose(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")

	p := n.proposal(tip, 0)
	p.Stamp = testnet.Generation(2, 1, 1).Authority.Stamp(tip.Checkpoint, p.Stamp.Statement, p.Stamp.Roster, p.Stamp.Time)
	n.wantRefusal(w, p, Forged)

	p = n.proposal(tip, 0)
	p.Statement = after(n.genesis, "b").Bytes
	n.wantRefusal(w, p, Forged)
}

func TestRule1TheStampMustBeFresh(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")
	n.wantRefusal(w, n.proposal(tip, 5100*time.Millisecond), Stale)
	n.wantRefusal(w, n.proposal(tip, -5100*time.Millisecond), Stale)
	for _, age := range []time.Duration{4900 * time.Millisecond, -4900 * time.Millisecond} {
		p := n.proposal(tip, age)
		n.send(p, w)
		n.wantPiece(w, p)
	}
}

func TestRule2AForkIsRefusedAndProved(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.advance(n.genesis, 2, w)
	good := after(head, "a")
	n.wantRefusal(w, n.proposal(altered(head, good, func(s *cosign.Statement) { s.History[0]++ }), 0), Fork)
	n.wantEvidence(cosign.Fork, w)
	n.wantPiece(w, n.propose(good, w)) // the lie has not used up the number
}

func TestRule2TheStampMustNameTheLogThatTheStatementMakes(t *testing.T) {
	n := newNetwork(t, 4, 3)
	tip := *after(n.genesis, "a")
	tip.Root[0]++
	n.wantRefusal(n.nodes[0], n.proposal(&tip, 0), Fork)
}

func TestRule2APublishedStatementIsAnsweredWithItsCertificate(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	old := n.advance(n.genesis, 1, w)
	n.advance(old, 1, w)
	n.wantRefusal(w, n.proposal(old, 0), AlreadyPublished)
	answers := received[*wire.Published](n, w)
	if len(answers) != 1 || testnet.Must(n.keys.Roster.OpenCertificate(answers[0].Certificate)).Checkpoint != old.Checkpoint {
		t.Errorf("want certificate 1 in answer, have %v", answers)
	}
}

func TestRule3AHiddenChangeIsRefusedAndProved(t *testing.T) {
	for before := range 4 {
		n := newNetwork(t, 4, 3)
		w := n.nodes[0]
		head := n.advance(n.genesis, before, w)
		good := after(head, "a")
		bad := altered(head, good, func(s *cosign.Statement) { s.Snapshot = after(head, "b").Snapshot.Root() })
		n.wantRefusal(w, n.proposal(bad, 0), HiddenChange)
		n.wantEvidence(cosign.HiddenChange, w)
		n.wantPiece(w, n.propose(good, w))
	}
}

func TestRule4TheWindowMovesOnlyWithCertificates(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, first := n.nodes[0], after(n.genesis, "a")
	tip := first
	for range cosign.Window {
		n.wantPiece(w, n.propose(tip, w))
		tip = after(tip, "a")
	}
	n.wantRefusal(w, n.proposal(tip, 0), FarAhead)

	p := n.propose(tip, w)
	n.send(n.certificate(first), w)
	n.wantPiece(w, p)
}

func TestRule4APowerCutDoesNotBringBackOldNumbers(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, old := n.nodes[0], after(n.genesis, "a")
	n.isolate(w)
	last := n.advance(n.genesis, cosign.Window+2, w)
	n.Kill(w.name)
	n.lose = nil
	n.restart(w, w.disk)
	if w.Status().Head != 0 {
		t.Fatal("the test needs the certificates to have been lost with the power")
	}
	n.wantRefusal(w, n.proposal(old, 0), FarBehind)

	// What it signed is all in its record, so the newest certificate restores the rest.
	n.send(n.certificate(last), w)
	if _, err := w.Ledger().Payload(1); err != nil || w.Status().Head != last.Number {
		t.Errorf("head %d, first payload: %v", w.Status().Head, err)
	}
}

func TestRule5OneStatementANumber(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, a, b := n.nodes[0], after(n.genesis, "a"), after(n.genesis, "b")
	n.wantPiece(w, n.propose(a, w))
	n.wantRefusal(w, n.proposal(b, 0), SignedAnother)
	n.wantEvidence(cosign.TwoStamps, w)
	n.wantRefusal(w, n.proposal(after(b, "b"), 0), SignedAnother)

	n.restart(w, w.disk)
	n.wantRefusal(w, n.proposal(b, 0), SignedAnother)
	n.wantPiece(w, n.propose(a, w))
}

func TestRule5SigningBindsThePredecessorsToo(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, a := n.nodes[0], after(n.genesis, "a")
	n.wantRefusal(w, n.proposal(a, time.Minute), Stale)
	n.wantPiece(w, n.propose(after(a, "a"), w))
	n.restart(w, w.disk)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
}

func TestAWitnessOnALostBranchFollowsTheCertifiedOne(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.leftOut = 1
	w, others := n.nodes[0], n.nodes[1:]
	lost := after(n.genesis, "lost")
	n.wantPiece(w, n.propose(lost, w))
	n.wantPiece(w, n.propose(after(lost, "lost"), w))

	head := n.advance(n.genesis, 1, others...)
	n.Run(3 * time.Second)
	if w.Ledger().Head().Root != head.Root || len(w.Evidence()) == 0 {
		t.Fatalf("want the certified head and the proof, have %+v", w.Status())
	}
	n.wantRefusal(w, n.proposal(after(head, "a"), 0), SignedAnother)
	head = n.advance(head, 1, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

func TestProposalsMayComeInAnyOrder(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	var proposals []*wire.Proposal
	for tip := n.genesis; tip.Number < 5; {
		tip = after(tip, "a")
		proposals = append(proposals, n.proposal(tip, 0))
	}
	for _, p := range slices.Backward(proposals) {
		n.send(p, w)
	}
	for _, p := range proposals {
		n.wantPiece(w, p)
	}
}

func TestCertificatesMayComeInAnyOrder(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tips := n.nodes[0], []*ledger.Tip{after(n.genesis, "a")}
	for len(tips) < 4 {
		tips = append(tips, after(tips[len(tips)-1], "a"))
	}
	n.send(n.certificate(tips[3]), w) // before its statement
	for _, tip := range tips {
		n.propose(tip, w)
	}
	for _, i := range []int{1, 0, 1, 2, 3} {
		n.send(n.certificate(tips[i]), w)
	}
	for _, tip := range tips {
		testnet.Must(w.Ledger().CertificateAt(tip.Number))
	}
	if s := w.Status(); s.Signed != 0 || s.Certificates != 4 {
		t.Errorf("want no piece for what is published, and one check of each certificate; have %+v", s)
	}
}

func TestMissingPredecessorsAreFetchedFromPeers(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, first := n.nodes[0], after(n.genesis, "a")
	// Changes too large to be enclosed in an answer have to be fetched in turn.
	second := must(first.Next(nil, manyChanges(200), nil))
	n.propose(first, n.nodes[1:]...)
	n.propose(second, n.nodes[1:]...)
	p := n.propose(after(second, "a"), w)
	n.Run(time.Second)
	n.wantPiece(w, p)
}

func manyChanges(count int) (list []byte) {
	for i := range count {
		list = append(list, changes("name"+time.Duration(i).String())...)
	}
	return list
}

func TestARelayThatTampersNeitherBlamesNorBlocks(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, relay := n.nodes[0], n.nodes[1]
	p := n.proposal(after(n.genesis, "a"), 0)
	for _, tamper := range []func(*wire.Proposal){
		func(p *wire.Proposal) { p.Changes = changes("evil") },
		func(p *wire.Proposal) { p.Changes = nil },
		func(p *wire.Proposal) { p.Statement = after(n.genesis, "evil").Bytes },
		func(p *wire.Proposal) { p.Stamp.Root[0]++ },
	} {
		bad := *p
		tamper(&bad)
		w.Receive(relay.name, &bad)
	}
	n.Run(time.Second)
	if len(w.released) > 0 {
		t.Fatal("signed without having seen the changes")
	}
	n.send(p, w)
	n.wantPiece(w, p)
	if len(w.Evidence()) > 0 {
		t.Errorf("the authority is blamed: %v", w.Evidence())
	}
}

func TestHandover(t *testing.T) {
	n := newNetwork(t, 4, 3)
	old, fresh := n.keys, testnet.Generation(2, 5, 3)
	// w0 and w1 stay, w2 gets a new key, w3 leaves and w4 joins.
	listings := old.Roster.Listings()
	next := &testnet.Network{Authority: old.Authority, Keys: []*cosign.SecretKey{old.Keys[0], old.Keys[1], fresh.Keys[2], fresh.Keys[4]}}
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, []cosign.Listing{
		listings[0], listings[1], fresh.Keys[2].Listing(listings[2].Witness), fresh.Roster.Listings()[4],
	})))
	stays, rekeyed, leaves := n.nodes[0], n.nodes[2], n.nodes[3]
	rekeyed.config.NextSigner = fresh.Keys[2]
	n.restart(rekeyed, rekeyed.disk)
	joins := n.add("w4", Config{Signer: fresh.Keys[4], TransportKey: fresh.TransportKeys[4]})
	head := n.advance(n.genesis, 2, n.nodes...)
	n.wantObstacle(joins, NotListed)

	handover := func(h *cosign.Handover) *ledger.Tip {
		good := must(head.Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
		for _, w := range n.nodes {
			n.check(w.keepBatch(good.Statement.Batch, next.Roster.Bytes()))
		}
		return altered(head, good, func(s *cosign.Statement) { s.Handover = h })
	}
	tooFew := &cosign.Handover{Roster: next.Roster.ID(), Approvals: old.Sign(cosign.ApprovalMessage(old.Roster.ID(), next.Roster.ID()), 0, 2)}
	n.wantRefusal(stays, n.proposal(handover(tooFew), 0), Fork)

	head = handover(old.Approve(next.Roster))
	n.wantPiece(rekeyed, n.propose(head, n.nodes...))
	first := after(head, "a")
	n.wantRefusal(stays, n.proposal(first, 0), OtherRoster)

	n.send(n.certificate(head), n.nodes...)
	n.wantRefusal(stays, n.proposal(altered(head, first, func(s *cosign.Statement) { s.History[0]++ }), 0), Fork)
	retired := n.propose(altered(head, first, func(s *cosign.Statement) { s.Roster = old.Roster.ID() }), n.nodes...)
	n.keys = next
	p := n.propose(first, n.nodes...)
	n.Run(time.Second)
	for _, w := range []*node{stays, rekeyed, joins} {
		n.wantPiece(w, p)
	}
	if n.signed(leaves, p) || len(n.pieces[wire.RoundOf(&retired.Stamp)]) > 0 {
		t.Error("the old roster still signs")
	}
}
