package witness

import (
	"syscall"
	"testing"

	"halden.example/halden/internal/testkit/testnet"
)

// A fillingFile has room until it is filled, as on a disk that copies on write.
type fillingFile struct {
	inMemory
	undestroyed error
}

func (f *fillingFile) Fill([]byte) error { return syscall.ENOSPC }
func (f *fillingFile) Destroy() error    { return f.undestroyed }

// F5093
func TestAnExportThatCannotBeWrittenRetiresNothing(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.Kill(w.name)
	if ExportTo(w.disk, new(fillingFile)) == nil {
		t.Fatal("the export has succeeded")
	}
	n.restart(w, w.disk)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
}

func TestAnExportThatMayStillBeReadRetiresTheFolder(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.Kill(w.name)
	if ExportTo(w.disk, &fillingFile{undestroyed: syscall.EIO}) == nil {
		t.Fatal("the export has succeeded")
	}
	if !testnet.Must(openRecord(w.disk)).Exported {
		t.Error("two records may sign")
	}
}
