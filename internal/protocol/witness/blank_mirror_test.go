package witness

import (
	"fmt"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// F5091
func TestAStartFromAnEmptyFolderCostsTheTrueOneNothing(t *testing.T) {
	for _, boots := range []bool{false, true} {
		for starts := 1; starts <= 2; starts++ {
			t.Run(fmt.Sprint("boots=", boots, ",starts=", starts), func(t *testing.T) {
				n, w := mirrored(t)
				n.entrust(w)
				folder := w.disk
				w.disk = new(disk.Memory)
				if boots {
					w.mirror = new(disk.Memory)
				}
				for range starts {
					n.restore(w, w.disk)
					n.wantObstacle(w, SittingOut)
				}
				n.restore(w, folder)
				n.wantObstacle(w, "")
				n.wantKept(w)
				n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
			})
		}
	}
}

// No peer shows the notice, so only the mirror can tell the first folder.
func TestARecordThatBeganEmptyJoinsTheMirrorBeforeItAsksForTheSeat(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	first := w.disk.Clone()
	n.restore(w, new(disk.Memory))
	n.leftOut = 1
	n.advance(head, 1, n.nodes...)
	n.lastRequest()
	n.hideNotices()
	n.restore(w, first)
	n.wantObstacle(w, SittingOut)
	if !w.Status().Forgetful {
		t.Error("the first folder keeps drafts again")
	}
}

func TestARecordThatBeganEmptyMirrorsItsVotes(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	n.restore(w, new(disk.Memory))
	n.leftOut = 1
	head = n.advance(head, 1, n.nodes...)
	head = n.advance(n.carry(head, n.lastRequest(), n.nodes...), cosign.Window-1, n.nodes...)
	backup := w.disk.Clone()
	n.wantPiece(w, n.propose(after(head, "a"), w))
	n.restore(w, backup)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SignedAnother)
}
