package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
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

// The only replica has lost its trail.
func TestBugANodeThatWasAwayCatchesUpThoughNoReplicaHasTheHashes(t *testing.T) {
	if knownbug.Open(t, "F125", `^at \d+ of \d+ after 10m0s`) {
		return
	}
	w := prunedWorld(t, 33)
	if err := w.start(replica, sample().Tips[0].Roster, 240).disk.Remove("ledger.hashes.0"); err != nil {
		panic(err)
	}
	w.reach(240, 10*time.Minute)
}
