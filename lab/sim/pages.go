package sim

import (
	"bufio"
	"bytes"
	"io"
	"time"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The prices of a snapshot on disk, from BenchmarkRegistry in package pages.
const (
	// pagedLevelCost is added to that of [core.Rehashing]: pages are read and checked, and later saved.
	pagedLevelCost = 4 * time.Microsecond
	// looseBytes are held in memory for each name that differs from the last save.
	looseBytes = 6 << 10
)

// A keeper is the [ledger.Keeper] of a node in a world whose zone belongs on disk. No page is written: all
// nodes share each snapshot in memory, and a state file has only its root. The work is charged as if they did not.
type keeper struct {
	*world
	spend func(time.Duration)
	saved *snapshot.Snapshot // staged or restored last; nil before that
}

// Adopt exchanges a snapshot that was assembled for the one that its sources hold.
func (k *keeper) Adopt(s *snapshot.Snapshot) *snapshot.Snapshot {
	if k.snapshots[s.Root()] == nil {
		k.snapshots[s.Root()] = s
	}
	return k.snapshots[s.Root()]
}

func (k *keeper) Large(s *snapshot.Snapshot) bool { return s.Size() > k.large }

// Due is the rule of package pages for memory. Laps are in the price of a level.
func (k *keeper) Due(s *snapshot.Snapshot) bool {
	if k.saved == nil {
		return true
	}
	type loose struct{ saved, now snapshot.Hash }
	return k.shared.once(loose{k.saved.Root(), s.Root()}, func() any {
		size := 0
		for range snapshot.Differences(k.saved, s) {
			if size += looseBytes; size > k.large/2 {
				return true
			}
		}
		return false
	}).(bool)
}

func (k *keeper) Stage(s *snapshot.Snapshot) (io.WriterTo, error) {
	k.saved = s
	root := s.Root()
	return bytes.NewReader(root[:]), nil
}

func (k *keeper) Restore(r *bufio.Reader) (*snapshot.Snapshot, error) {
	var root snapshot.Hash
	if _, err := io.ReadFull(r, root[:]); err != nil {
		return nil, err
	}
	if k.saved = k.snapshots[root]; k.saved == nil {
		return nil, disk.ErrCorrupt
	}
	return k.saved, nil
}

// NewAssembler returns one that checks each part, and keeps only its hash.
func (k *keeper) NewAssembler(root snapshot.Hash, parts int) (*snapshot.Assembler, error) {
	return snapshot.NewPager(sink{k.spend}, k.large).NewAssembler(root, parts)
}

// Scrub reads nothing, since no scenario's fault changes a byte.
func (k *keeper) Scrub(_ io.WriterTo, size int) { k.spend(time.Duration(readCost * float64(size))) }

// A sink is a [snapshot.Store] that charges for pages, and drops them.
type sink struct{ spend func(time.Duration) }

func (s sink) Spill() func() snapshot.Draft          { return func() snapshot.Draft { return s } }
func (sink) Damaged(*snapshot.DamageError)           {}
func (sink) Keeps(snapshot.Shelf, uint32) bool       { return true }
func (s sink) Commit(uint32) (snapshot.Shelf, error) { return s, nil }
func (sink) Close()                                  {}
func (sink) ReadPage(snapshot.Place, []byte) error   { return disk.ErrCorrupt }
func (sink) Prefetch(snapshot.Place)                 {}

func (s sink) Append(page []byte) (snapshot.Place, error) {
	s.spend(time.Duration(writeCost * float64(len(page))))
	return snapshot.Place{File: 1, Size: uint32(len(page))}, nil
}
