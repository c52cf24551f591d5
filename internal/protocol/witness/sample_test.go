package witness

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/witness/sample"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// A witness comes back with a disk from before a handover. Its sample is of the old roster, whose
// other witnesses have retired and know of nothing after the handover. It follows the handover,
// and must not sign before it has asked the new roster, all of which has signed what it has
// forgotten. No message is lost.
func TestBugASampleOfTheRetiredRosterCountsForTheNewOne(t *testing.T) {
	for _, backup := range []string{"control, after the handover", "before the handover"} {
		t.Run(backup, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			old, w, retired := n.keys, n.nodes[0], n.nodes
			newcomers := testnet.Generation(2, 4, 3)
			listings := newcomers.Roster.Listings()
			listings[0], newcomers.Keys[0] = old.Roster.Listings()[0], old.Keys[0]
			next := &testnet.Network{Authority: old.Authority, Keys: newcomers.Keys, TransportKeys: newcomers.TransportKeys}
			for i := 1; i < len(listings); i++ {
				listings[i].Name = fmt.Sprint("x", i)
			}
			next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, listings)))
			inOffice := []*node{w}
			for i := 1; i < len(listings); i++ {
				inOffice = append(inOffice, n.add(core.Witness(next.Roster, i), Config{Signer: next.Keys[i], TransportKey: next.TransportKeys[i], Later: next.Roster}))
			}

			first := n.advance(n.genesis, 1, n.nodes...)
			n.check(w.ledger.Sync())
			oldDisk := w.disk.Clone()
			handover := must(first.Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
			for _, w := range n.nodes {
				n.check(w.keepBatch(handover.Statement.Batch, next.Roster.Bytes()))
			}
			n.propose(handover, n.nodes...)
			n.send(n.certificate(handover), n.nodes...)
			n.Run(30 * time.Second)
			if n.check(w.ledger.Sync()); backup != "before the handover" {
				oldDisk = w.disk.Clone()
			}

			n.keys = next
			a := n.propose(after(handover, "a"), inOffice...)
			for _, w := range inOffice {
				n.wantPiece(w, a)
			}
			n.Run(3 * time.Second)
			n.restart(w, oldDisk)
			t.Logf("at statement %d, with a sample of generation %d; the retired are at %d", w.head.Number, w.sampler.Present().Roster().Generation, retired[1].head.Number)
			if b := n.propose(after(handover, "b"), w); n.signed(w, b) {
				t.Error("it has signed both, and asked none of the witnesses in office")
			}
		})
	}
}

// Or every handover would have 2,000 witnesses look for 32 peers each before they sign again.
func TestAHandoverKeepsTheAnswersOfThoseWhoStay(t *testing.T) {
	old := testnet.New(100, 70)
	listings := old.Roster.Listings()
	listings[99] = testnet.Generation(2, 1, 1).Roster.Listings()[0]
	listings[99].Name = "newcomer"
	next := testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 70, listings)))
	drawn := 0
	for seed := range uint64(300) {
		env := core.Env{Self: core.Witness(old.Roster, 0), Rand: testworld.New(seed).Rand}
		s := sample.Draw(env, old.Roster, sampleRules)
		for i := range s.Members() {
			s.Count(&s.Members()[i])
		}
		if s = s.Redrawn(env, next); !s.Complete() || s.Answers() < firstSample-1 || s.Member(core.Witness(old.Roster, 99)) != nil {
			t.Fatalf("seed %d: %d of %d have answered", seed, s.Answers(), len(s.Members()))
		}
		if m := s.Member("newcomer"); m != nil && !m.Answered {
			drawn++
		}
	}
	if drawn < 70 || drawn > 125 {
		t.Errorf("the newcomer is in %d samples of 300, where its share is 97", drawn)
	}
}
