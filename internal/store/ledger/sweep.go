package ledger

import (
	"errors"
	"slices"
	"syscall"
)

// sweep deletes the files to which a durable state no longer refers. What a crash or an
// error leaves behind, the next sweep finds.
func (l *Ledger) sweep(s *state) error {
	names, err := l.fsys.List()
	for _, segment := range numbered(names, segmentPrefix) {
		if segment < s.oldest && err == nil {
			err = l.removeSegment(segment, s.floor, func(record) bool { return false })
		}
	}
	for _, volume := range numbered(names, volumePrefix) {
		if i := slot(volume) * volumeSlots; (i+volumeSlots).number() <= s.floor && err == nil {
			err = l.fsys.Remove(i.volume())
		}
	}
	return err
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// makeRoom is [Ledger.sweep] for a state that the disk has no room for. A crash would bring back
// the state before, to which the pruned segments are then holes until it prunes them again. So those
// that follow that state stay, and those with a roster, which it reads before it knows of any copy.
// Unless their copies are synced, so do those with a stray or a record that is kept.
func (l *Ledger) makeRoom(s *state, synced bool) error {
	needed := func(r record) bool {
		return r.kind == kindRoster || !synced && r.kind < indexedKinds && (r.number >= s.floor ||
			slices.ContainsFunc(s.kept, func(k keptPlace) bool { return k.slot == slotOf(r.kind, r.number) }))
	}
	names, err := l.fsys.List()
	for _, segment := range numbered(names, segmentPrefix) {
		if segment < min(s.oldest, l.saved.segment()) && err == nil {
			err = l.removeSegment(segment, s.floor, needed)
		}
	}
	return err
}

// removeSegment deletes a segment unless one of its records is needed. It is the only list of its
// batches, so it goes after them.
func (l *Ledger) removeSegment(segment int, floor uint64, needed func(record) bool) error {
	f, err := l.fsys.Open(segmentFile(segment))
	if err != nil {
		return err
	}
	defer f.Close()
	var payloads []uint64
	spare := false
	_, _, err = scanFile(f, placeOf(segment, 0), func(r record, _ place) {
		if spare = spare || needed(r); r.kind == kindPayload && r.number < floor {
			payloads = append(payloads, r.number)
		}
	})
	if err != nil || spare {
		return err
	}
	for _, n := range payloads {
		if err := l.fsys.Remove(archivedBatch(n)); err != nil {
			return err
		}
	}
	if err := errors.Join(l.fsys.SyncArchive(), l.fsys.Sync()); err != nil {
		return err
	}
	return l.fsys.Remove(segmentFile(segment))
}
