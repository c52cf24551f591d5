package witness

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/testkit/testnet"
)

// The replicas show the old key until they have served the handover, however long that takes.
func TestTheOldRosterMayConnectUntilTheNewOneHasPublished(t *testing.T) {
	n := newNetwork(t, 4, 3)
	old, w := n.keys, n.nodes[0]
	next := &testnet.Network{Authority: testnet.Generation(2, 1, 1).Authority, Keys: old.Keys}
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, next.Authority.Verifier(), 3, old.Roster.Listings())))
	wantOld := func(want bool, when string) {
		t.Helper()
		if got := slices.ContainsFunc(n.Admitted(w.name), func(r *cosign.Roster) bool { return r.ID() == old.Roster.ID() }); got != want {
			t.Fatalf("%s, the old roster is admitted: %v", when, got)
		}
	}
	head := must(n.advance(n.genesis, 1, n.nodes...).Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
	for _, w := range n.nodes {
		n.check(w.keepBatch(head.Statement.Batch, next.Roster.Bytes()))
	}
	n.wantPiece(w, n.propose(head, n.nodes...))
	n.send(n.certificate(head), n.nodes...)
	n.Run(2 * core.Retirement)
	wantOld(true, "long after the handover")
	n.check(w.ledger.Sync())
	if n.restart(w, w.disk); w.roster.Generation != 2 {
		t.Fatal("the witness has not kept the handover")
	}
	wantOld(true, "after a restart")

	n.keys = next
	n.advance(head, 1, n.nodes...)
	n.Run(core.Retirement / 2)
	wantOld(true, "soon after the new roster's first statement")
	n.Run(core.Retirement)
	wantOld(false, "in the end")
}

// Checking thousands of new keys takes seconds, for which a statement must not wait.
func TestAnOfferedRosterIsConfirmedOnlyOnceItIsVetted(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, next := n.nodes[0], testnet.Generation(2, 60, 42).Roster
	n.advance(n.genesis, 1, n.nodes...)
	offer := &wire.Offer{Batch: w.fetcher.Put(next.Bytes())}
	if n.send(offer, w); saysKept(n, w) {
		t.Fatal("it says at once that it has kept the roster")
	}
	n.Run(4 * payload.VetEvery)
	if n.send(offer, w); !saysKept(n, w) {
		t.Error("it never says that it has kept the roster")
	}
}

// The authority keeps the handover's certificate from the old roster, whose witnesses then lose power.
func TestNothingBelowAHandoverIsSignedAgain(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, next, first := n.nodes[0], testnet.Generation(2, 1, 1).Roster, after(n.genesis, "a")
	handover := must(first.Next(next.Bytes(), nil, n.keys.Approve(next)))
	n.check(w.keepBatch(handover.Statement.Batch, next.Bytes()))
	n.propose(first, w)
	p := n.propose(handover, w)
	if n.signed(w, p) {
		t.Fatal("it signs a handover before the statement below it is certified")
	}
	n.send(n.certificate(first), w)
	n.wantPiece(w, p)

	n.restart(w, w.disk)
	n.wantRefusal(w, n.proposal(first, 0), AlreadyPublished)
	n.wantPiece(w, n.propose(handover, w))

	for _, name := range testnet.Must(w.disk.List()) {
		if strings.HasPrefix(name, "ledger") {
			n.check(w.disk.Remove(name))
		}
	}
	n.start(w)
	n.wantRefusal(w, n.proposal(first, 0), CatchingUp)
}

func TestARetiredWitnessThatRestartsIsStranded(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, old := n.nodes[3], n.keys
	next := testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, old.Roster.Listings()[:3])))
	head := must(n.advance(n.genesis, 1, n.nodes...).Next(next.Bytes(), nil, old.Approve(next)))
	n.check(w.keepBatch(head.Statement.Batch, next.Bytes()))
	n.propose(head, w)
	n.leftOut = 1
	n.send(n.certificate(head), w)
	n.check(w.ledger.Sync())

	n.lose = func(from, _ core.Peer, _ wire.Message) bool { return from == w.name }
	if n.restart(w, w.disk); w.Stranded() {
		t.Error("it does not wait to catch up")
	}
	if n.Run(strandedAfter + time.Second); !w.Stranded() || w.Serving() || w.head.Number != head.Number {
		t.Errorf("stranded = %v, %+v", w.Stranded(), w.Status())
	}
}

// F2841.
func TestANewcomerWhoseAuditLogHasNoRoomIsNotReady(t *testing.T) {
	n := newNetwork(t, 4, 3)
	later, failure := testnet.Generation(3, 9, 7), errors.New("no space")
	w := n.add(core.Witness(later.Roster, 8), Config{Signer: later.Keys[8], TransportKey: later.TransportKeys[8], AuditRoom: func() error { return failure }})
	if n.RunUntil(time.Minute, func() bool { return w.hindrance() != DiskFailed }) || w.Status().Trouble != "no space" {
		t.Errorf("it passes for ready: %+v", w.Status())
	}
	failure = nil
	if n.Run(3 * time.Second); w.hindrance() != "" {
		t.Errorf("with room, it is held up by %q", w.hindrance())
	}
}

// It is listed by a later roster, and passes through those before as it catches up.
func TestAWitnessThatIsNotListedYetServesNoOldHead(t *testing.T) {
	n := newNetwork(t, 4, 3)
	first := after(n.genesis, "a")
	proposal, certificate := n.proposal(first, 0), n.certificate(first)
	n.Run(time.Minute)
	later := testnet.Generation(3, 9, 7)
	w := n.add(core.Witness(later.Roster, 8), Config{Signer: later.Keys[8], TransportKey: later.TransportKeys[8]})
	n.send(proposal, w)
	if n.send(certificate, w); w.head.Number != 1 || w.Serving() || w.Sure() {
		t.Fatalf("at statement %d, it serves: %v, and is sure: %v", w.head.Number, w.Serving(), w.Sure())
	}
	if n.advance(first, 1, w); !w.Serving() {
		t.Error("it does not serve a fresh head")
	}
}

func TestAWitnessThatIsNotListedDeniesNothingByAHeadThatIsSecondsOld(t *testing.T) {
	n := newNetwork(t, 4, 3)
	later := testnet.Generation(3, 9, 7)
	w := n.add(core.Witness(later.Roster, 8), Config{Signer: later.Keys[8], TransportKey: later.TransportKeys[8]})
	first := after(n.genesis, "a")
	proposal, certificate := n.proposal(first, 0), n.certificate(first)
	n.Run(3 * time.Second)
	n.send(proposal, w)
	if n.send(certificate, w); !w.Serving() || w.Sure() {
		t.Errorf("it serves: %v, and is sure: %v", w.Serving(), w.Sure())
	}
}

func TestARosterIsRebuiltFromItsDifference(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, next := n.nodes[0], n.keys.Edited(2, func(i int, w *cosign.Witness) { w.Country = []string{"NO", w.Country}[min(i, 1)] }).Roster
	n.advance(n.genesis, 1, n.nodes...)
	offer := &wire.Offer{Batch: w.fetcher.Put(rosterdiff.Make(n.keys.Roster.Bytes(), next.Bytes()))}
	if n.send(offer, w); !saysKept(n, w) {
		t.Error("it does not say that it has kept the roster")
	}
	n.restart(w, w.disk)
	if !bytes.Equal(w.find(0, cosign.DigestOf(next.Bytes())), next.Bytes()) {
		t.Error("it has not stored the whole file")
	}
}
