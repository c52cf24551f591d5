package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

var little = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Age: 20 * time.Millisecond}}

// prunedWorld has witnesses that keep only their last twenty statements or so.
func prunedWorld(t *testing.T, own uint64) *world {
	w := newWorld(t, own, 240)
	w.ledgers = little
	for i := 1; i < witnesses; i++ {
		if floor := w.start(witness(i), sample().Tips[0].Roster, 240).ledger.Floor(); floor < 200 {
			t.Fatalf("it keeps from %d on", floor)
		}
	}
	return w
}

func TestANewNodeNeedsNoArchive(t *testing.T) {
	w := prunedWorld(t, 0)
	w.start(replica, sample().Tips[0].Roster, 240)
	w.start(self, sample().Tips[0].Roster, 0)
	w.reach(240, 3*time.Second)
	w.Run(time.Minute)
	if s := w.nodes[self].Status(); s.MissingStatements+s.MissingCertificates > 0 {
		t.Errorf("it still looks for the past: %+v", s)
	}
}

func TestANodeThatWasAwayFindsTheOneThatKeepsEverything(t *testing.T) {
	w := prunedWorld(t, 33)
	w.reach(240, 10*time.Second)
	w.mend()
}

// Only the replica's trail can prove that the log extends what it has, and it takes nothing without that proof.
func TestBugANodeThatWasAwayLongerThanAnybodyKeepsCatchesUp(t *testing.T) {
	w := prunedWorld(t, 33)
	w.start(replica, sample().Tips[0].Roster, 240)
	w.reach(240, 10*time.Minute)
}

// The replica's limit in bytes is less than the hashes of the log take.
func TestANodeThatWasAwayCatchesUpUnderAnyLimitInBytes(t *testing.T) {
	w := prunedWorld(t, 33)
	w.ledgers.Limits.Bytes = 2000
	w.start(replica, sample().Tips[0].Roster, 240)
	w.reach(240, 10*time.Minute)
}

// worldWithoutHashes has an only replica that has lost its trail.
func worldWithoutHashes(t *testing.T, own uint64) *world {
	w := prunedWorld(t, own)
	testnet.Must(0, w.start(replica, sample().Tips[0].Roster, 240).disk.Remove("ledger.hashes.0"))
	return w
}

// F125. It stopped before the handovers, between them, or after.
func TestANodeThatWasAwayCatchesUpThoughNoNodeHasTheHashes(t *testing.T) {
	for _, own := range []uint64{33, 131, 165} {
		w := worldWithoutHashes(t, own)
		n := w.nodes[self]
		n.Reach(240, "")
		w.Wake(self)
		if w.Run(proofPatience - callLasts); n.number() != own {
			t.Fatalf("from %d, it has not waited for a proof", own)
		}
		w.await(240, time.Minute)
		if _, err := n.ledger.Statement(own); err != nil {
			t.Errorf("it has lost what it had: %v", err)
		}
	}
}

// An earlier release has also lost the proof from one handover to the next.
func TestANodeCatchesUpThoughNoProofLeadsOnFromAHandover(t *testing.T) {
	for _, own := range []uint64{0, 131} {
		w := worldWithoutHashes(t, own)
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			if ask, ok := m.(*wire.AskAnchor); ok && ask.From == 120 {
				ask.From = 131
			}
			return m
		}
		w.reach(240, 3*proofPatience)
	}
}

// The witnesses say that they have pruned, and the replica has a log that does not extend the head.
func TestANodeThatIsShownAFalseProofByAReplicaStays(t *testing.T) {
	w := prunedWorld(t, 33)
	w.start(replica, sample().Tips[0].Roster, 240)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if a, ok := m.(*wire.Anchor); ok && len(a.Proof) > 0 && a.Proof[0] == testnet.Must(w.nodes[replica].ledger.ProveTree(120, 33))[0] {
			a.Proof[0][0]++
		}
		return m
	}
	w.nodes[self].Reach(240, "")
	w.Wake(self)
	if w.Run(3 * proofPatience); w.nodes[self].number() != 33 {
		t.Error("it has gone on")
	}
}

func TestTimeWithoutAnswersDoesNotCountTowardsGoingWithoutAProof(t *testing.T) {
	w := worldWithoutHashes(t, 33)
	w.nodes[self].Reach(240, "")
	w.Wake(self)
	w.Run(time.Minute)
	w.tamper = func(_, _ core.Peer, _ wire.Message) wire.Message { return nil }
	w.Run(2 * proofPatience)
	w.tamper = nil
	if w.Run(time.Minute); w.nodes[self].number() != 33 {
		t.Error("it has gone on")
	}
}
