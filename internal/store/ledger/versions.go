package ledger

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// A ledger keeps the snapshots of its last statements, for peers and readers that have just heard of one.
// They share memory with the head, but a short change to a large name copies all of that name. So they are
// bounded by the bytes that they really hold.

// A Version is the snapshot after one statement.
type Version struct {
	Number   uint64
	Snapshot *snapshot.Snapshot
	// Copied is the memory that each earlier version held beside its successor, summed since the ledger was opened.
	// So the versions from one to another hold no more, beside the later, than the difference of their two sums.
	Copied int64

	replaced int64 // [Ledger.Replaced], when it became the head
}

const (
	// Over usualRecent versions are kept only while they hold no more than [Ledger.mostLoose] beside the head, with their pages on disk.
	usualRecent = 4
	// Over leastRecent are kept only while they hold no more than mostHeld of memory.
	leastRecent = 2
	mostHeld    = 3 * pages.Large
)

// mostLoose is about the most memory that one snapshot takes. What is beyond that is in pages.
func (l *Ledger) mostLoose() int { return 2 * cmp.Or(l.config.Large, pages.Large) }

// keepVersion adds that of a new head. It needs l.mu.
func (l *Ledger) keepVersion() {
	l.recent = append(l.recent, Version{l.head.Number, l.head.Snapshot, l.copied, l.replaced})
	for l.hasTooManyVersions() {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
}

func (l *Ledger) hasTooManyVersions() bool {
	count := len(l.recent)
	held := l.copied - l.recent[0].Copied
	withPages := held
	if l.keeper.Large(l.head.Snapshot) {
		withPages = l.replaced - l.recent[0].replaced
	}
	return count > l.config.Recent || count > usualRecent && withPages > int64(l.mostLoose()) || count > leastRecent && held > mostHeld
}

// VersionAt returns the version after statement n. It has no snapshot unless n is recent.
func (l *Ledger) VersionAt(n uint64) Version {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, v := range l.recent {
		if v.Number == n {
			return v
		}
	}
	return Version{}
}

// SnapshotAt returns the snapshot after statement n, or nil unless n is recent.
func (l *Ledger) SnapshotAt(n uint64) *snapshot.Snapshot { return l.VersionAt(n).Snapshot }

// An edit copies the run that holds its name, which is about so many times its own size.
const copiedByAnEdit = 32

// Replaced returns how many bytes of snapshots later ones have replaced, since the ledger was opened. Whoever holds on to
// old snapshots keeps those. It is at least their memory. For their pages on disk it is an estimate.
func (l *Ledger) Replaced() int64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.replaced
}
