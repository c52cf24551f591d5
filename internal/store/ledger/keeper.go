package ledger

import (
	"bufio"
	"io"

	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// A Keeper holds a ledger's snapshots: see [pages.Store], which does so on a real disk.
type Keeper interface {
	// Adopt returns a snapshot with the same records, as one of the keeper's own.
	Adopt(*snapshot.Snapshot) *snapshot.Snapshot
	// Large reports whether a save writes only what is new in one of those, and Due whether such a save is due.
	Large(*snapshot.Snapshot) bool
	Due(*snapshot.Snapshot) bool
	// Stage returns what stands for a snapshot in the state file, and Restore reads that.
	Stage(*snapshot.Snapshot) (io.WriterTo, error)
	Restore(*bufio.Reader) (*snapshot.Snapshot, error)
	NewAssembler(root snapshot.Hash, parts int) (*snapshot.Assembler, error)
	// Scrub reads a large payload, which notes any damage.
	Scrub(payload io.WriterTo, size int)
}

// inPages is the keeper in the ledger's own folder. Its Pager is that of the store, or nil if all snapshots are in memory.
type inPages struct {
	*pages.Store
	*snapshot.Pager
}

func (inPages) Large(s *snapshot.Snapshot) bool { return s.Large() }

func (inPages) Scrub(payload io.WriterTo, _ int) { payload.WriteTo(io.Discard) }

func (p inPages) Restore(r *bufio.Reader) (*snapshot.Snapshot, error) {
	return p.Store.Restore(r, p.Pager)
}
