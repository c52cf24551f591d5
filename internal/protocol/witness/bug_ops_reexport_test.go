package witness

import (
	"testing"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// A witness has moved, and its new machine dies. On the old one it refuses to start, and says "import
// it here again". The file was deleted by the first import, but "export" makes another without a word,
// from the record as it was before the move. The witness then takes that for its whole memory.
func TestBugASecondExportBringsBackAnOldRecord(t *testing.T) {
	if knownbug.Open(t, "F35") {
		return
	}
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
