package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
)

// A witness has moved, and its new machine dies. The old one has the record as it was before the
// move, which the witness must not take for its whole memory, however it comes by it.
func TestBugASecondExportBringsBackAnOldRecord(t *testing.T) {
	for name, comeBack := range map[string]func(old disk.FS) error{
		"control: declared restored": DeclareRestore,
		"exported and imported again": func(old disk.FS) error {
			file, err := Export(old)
			if err != nil {
				return err
			}
			return Import(old, file)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w := n.nodes[0]
			old, moved := w.disk, new(disk.Memory)
			n.check(Import(moved, testnet.Must(Export(old))))
			n.restart(w, moved)
			n.wantPiece(w, n.propose(after(n.genesis, "a"), w))

			if comeBack(old) != nil {
				return // refusing is right too
			}
			n.restart(w, old)
			n.propose(after(n.genesis, "b"), w) // the harness fails the test if it signs this too
		})
	}
}

func TestACopyOfTheFirstExportDoesNotReviveItsFolder(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	old, moved := w.disk, new(disk.Memory)
	file := testnet.Must(Export(old))
	n.check(Import(moved, file))
	n.restart(w, moved)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))

	revived := old.Clone()
	n.check(Import(revived, file))
	n.check(Import(old, testnet.Must(Export(w.disk))))
	n.restart(w, revived)
	n.wantObstacle(w, SittingOut)
	n.restart(w, old) // a real move back costs nothing
	n.wantObstacle(w, "")
}

// The witness has moved away, back and away again, and the file that once brought it back is still there.
func TestAnEarlierExportDoesNotReviveItsFolder(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	home := new(disk.Memory)
	earlier := testnet.Must(Export(w.disk))
	n.check(Import(home, earlier))
	n.restart(w, home)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))

	testnet.Must(Export(w.disk))
	n.check(Import(w.disk, earlier))
	n.restart(w, w.disk)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SittingOut)
}
