package witness

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugAKeyBesideAFirstRecordOfAnEarlierReleaseSignsTwice(t *testing.T) {
	if knownbug.Open(t, "F2004") {
		return
	}
	n := newNetwork(t, 4, 3)
	w, fresh := n.nodes[0], new(disk.Memory)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	n.check(Create(fresh, string(w.name)))
	n.check(fresh.Remove(ownerName))
	n.check(fresh.Sync())
	n.restart(w, fresh)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SittingOut)
}

func TestBugARivalAtANumberWithoutACertificateMakesNoEvidence(t *testing.T) {
	if knownbug.Open(t, "F2031") {
		return
	}
	n := newNetwork(t, 4, 3)
	w, others, first := n.nodes[0], n.nodes[1:], after(n.genesis, "a")
	n.isolate(w)
	n.wantPiece(w, n.propose(after(n.genesis, "b"), w))
	n.leftOut = 1
	n.propose(first, others...)
	n.advance(first, 1, others...)
	for _, o := range others {
		n.check(o.record.settle(2))
	}
	n.lose = nil
	if n.Run(time.Minute); len(w.Evidence()) == 0 {
		t.Errorf("it keeps %d rivals, and has no evidence", len(w.suspects.all))
	}
}
