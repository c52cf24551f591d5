package catchup

import (
	"cmp"
	"slices"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

const (
	// A snapshot that peers are fetching is kept, though the log moves on. For pinnedSurely
	// statements, in which a million names come at 2 MB a second, no other peer has a say in
	// that. Of older ones, which share less memory with the head, maxPins are kept.
	pinnedSurely = 64
	maxPins      = 8
	pinnedFor    = 10 * time.Second

	// The young pins take no further one once they hold pinnedBytes of memory, and nor do the old.
	// The earlier ones stay, since their transfers are nearer to the end.
	pinnedBytes = 96 << 20
)

// A pin keeps a snapshot that a peer is fetching.
type pin struct {
	ledger.Version
	until time.Time // when it is let go, unless it is asked for again
}

// beside returns the most memory that p holds beside a later version.
func (p pin) beside(later ledger.Version) int64 {
	return min(later.Copied-p.Copied, int64(p.Snapshot.Loose()))
}

// pin returns a recent snapshot, or nil. It keeps that for a while if there is room.
func (v *server) pin(now time.Time, n uint64) *snapshot.Snapshot {
	i, found := slices.BinarySearchFunc(v.pins, n, func(p pin, n uint64) int { return cmp.Compare(p.Number, n) })
	if found {
		v.pins[i].until = now.Add(pinnedFor)
		return v.pins[i].Snapshot
	}
	version := v.ledger.VersionAt(n)
	if version.Snapshot != nil && v.heldBy(v.pins[v.oldPins():]) < pinnedBytes {
		v.pins = slices.Insert(v.pins, i, pin{version, now.Add(pinnedFor)})
	}
	return version.Snapshot
}

// oldPins counts those that are past [pinnedSurely].
func (v *server) oldPins() int {
	head := v.ledger.Head().Number
	count := 0
	for count < len(v.pins) && v.pins[count].Number+pinnedSurely < head {
		count++
	}
	return count
}

// heldBy returns the most memory that some pins hold beside the head.
func (v *server) heldBy(pins []pin) (bytes int64) {
	later := v.ledger.VersionAt(v.ledger.Head().Number)
	for _, p := range slices.Backward(pins) {
		bytes += p.beside(later)
		later = p.Version
	}
	return bytes
}

// unpin lets go of the snapshots for which nobody asks any more, and of the old ones for which there is no room.
func (v *server) unpin(now time.Time) {
	v.pins = slices.DeleteFunc(v.pins, func(p pin) bool { return !now.Before(p.until) })
	old := v.oldPins()
	kept := min(old, maxPins)
	for kept > 1 && v.heldBy(v.pins[:kept-1]) >= pinnedBytes {
		kept--
	}
	v.pins = slices.Delete(v.pins, kept, old)
}
