package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
)

// F2004.
func TestAKeyBesideAFirstRecordThatNamesNoKeySitsOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, fresh := n.nodes[0], new(disk.Memory)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	n.check(Create(fresh, string(w.name)))
	n.check(fresh.Remove(ownerName))
	n.check(fresh.Sync())
	n.restart(w, fresh)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SittingOut)
}
