package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

func TestBugAKeyBesideAFirstRecordOfAnEarlierReleaseSignsTwice(t *testing.T) {
	if knownbug.Open(t, "F2004", "w0 signs a second statement|w0 should refuse .* signed = true") {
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
