package ledger

import (
	"errors"
	"fmt"

	"halden.example/halden/internal/store/disk"
)

// sweep deletes the files to which a durable state no longer refers. An error with one holds up no other.
// What a crash or an error leaves behind, the next sweep finds.
func (l *Ledger) sweep(s *state) error {
	names, err := l.listForSweep()
	d := l.store.duty.Load()
	for _, segment := range disk.Numbered(names, segmentPrefix) {
		switch {
		case segment >= s.oldest:
		case d != nil:
			err = errors.Join(err, l.thinToShare(segment, s.floor, d))
		default:
			err = errors.Join(err, l.deleteSegment(segment, s.floor))
		}
	}
	for _, volume := range disk.Numbered(names, volumePrefix) {
		switch i := slot(volume) * volumeSlots; {
		case (i + volumeSlots).number() > s.floor:
		case d.sparesVolume(i):
			err = errors.Join(err, l.fsys.Rename(i.volume(), shareName(i.volume())))
		default:
			err = errors.Join(err, l.fsys.Remove(i.volume()))
		}
	}
	if l.config.Trail {
		err = errors.Join(err, l.trailSkipped(s))
	}
	return err
}

// deleteSegment deletes a pruned segment and its batches. If it cannot be read, every number below the floor is
// tried for a batch. Such a segment stays only where the trail wants its hashes, since a later read may succeed.
func (l *Ledger) deleteSegment(segment int, floor uint64) error {
	failure := l.fsys.Watch()
	unread := l.freeSegment(segment, floor, 0, func(record) bool { return false })
	if unread == nil || failure() == nil {
		return unread
	}
	for ; l.unarchived < floor; l.unarchived++ {
		if err := l.fsys.Remove(archivedBatch(l.unarchived)); err != nil {
			return err
		}
	}
	if l.config.Trail {
		return unread
	}
	if err := errors.Join(l.fsys.SyncArchive(), l.fsys.Sync()); err != nil {
		return err
	}
	return l.fsys.Remove(segmentFile(segment))
}

// noteUnread takes the outcome of work without which the disk would fill up, and the last read that has failed meanwhile.
// If such a read has ended the work twice in a row, [Config.Damaged] hears of it.
func (l *Ledger) noteUnread(before *bool, what string, outcome, read error) {
	unread := read != nil && errors.Is(outcome, read)
	if unread && *before && l.config.Damaged != nil {
		l.config.Damaged(fmt.Errorf("%s: %w; %s", what, outcome, ifItKeepsFailing))
	}
	*before = unread
}

// makeRoom is [Ledger.sweep] for a state that the disk may have had no room for. A crash would bring back
// the state before, to which the pruned segments are then holes until it prunes them again. So the history
// that follows that state stays, and so do the rosters, which it reads before it knows of any copy.
// Unless their copies are synced, so do the strays and the records that are kept. A segment that
// cannot go whole is thinned of what is below the floor (cut.go).
func (l *Ledger) makeRoom(s *state, synced bool) error {
	kept := map[slot]bool{}
	for _, k := range s.kept {
		kept[k.slot] = true
	}
	d := l.store.duty.Load()
	always := func(r record) bool { return r.kind == kindRoster || d.sparesRecord(r) }
	stays := func(r record) bool {
		return always(r) || r.kind < indexedKinds && (r.number >= s.floor || kept[slotOf(r.kind, r.number)])
	}
	needed := func(r record) bool { return always(r) || !synced && stays(r) }
	old := min(l.saved, l.store.scanned)
	names, err := l.listForSweep()
	for _, segment := range disk.Numbered(names, segmentPrefix) {
		switch {
		case segment < min(s.oldest, l.saved.segment()):
			err = errors.Join(err, l.freeSegment(segment, s.floor, 0, needed))
		case segment <= s.oldest && placeOf(segment, 0) < old:
			err = errors.Join(err, l.freeSegment(segment, s.floor, old, stays))
		}
	}
	return err
}

// freeSegment deletes a pruned segment, or all of it but the records that are needed. It goes
// after its batches, of which it is the only list, and once the trail has its hashes.
// Unless tail is 0, the file stays, and so does all from that place on.
func (l *Ledger) freeSegment(segment int, floor uint64, tail place, needed func(record) bool) error {
	f, err := l.fsys.Open(segmentFile(segment))
	if err != nil {
		return err
	}
	defer f.Close()
	end, err := f.Size()
	var payloads []uint64
	var later map[uint64]bool // the payloads of the tail
	var t thinning
	if err == nil && tail != 0 && tail.segment() == segment {
		end = tail.offset()
		later, err = l.keepTail(f, tail, &t)
	}
	if err != nil {
		return err
	}
	trail := trailPatch{}
	err = l.salvage(f, segment, func(r record, offset int64) {
		if needed(r) {
			t.keep(r, offset)
		}
		switch {
		case r.kind == kindPayload && r.number < floor && !needed(r) && offset < end && !later[r.number]:
			payloads = append(payloads, r.number)
		case r.kind == kindHashes && l.config.Trail:
			trail.add(r)
		}
	})
	if err != nil {
		return err
	}
	untrailed := trail.write(l.fsys)
	if untrailed != nil && !disk.IsFull(untrailed) {
		return untrailed
	}
	for _, n := range payloads {
		if err := l.fsys.Remove(archivedBatch(n)); err != nil {
			return err
		}
	}
	if err := errors.Join(l.fsys.SyncArchive(), l.fsys.Sync()); err != nil {
		return err
	}
	if len(t) > 0 || tail != 0 {
		err = t.thin(f, end)
	} else if err = f.Close(); err == nil { // an open file keeps its room
		err = l.fsys.Remove(segmentFile(segment))
	}
	if err == nil && untrailed != nil { // on a full disk, making room comes first
		err = errors.Join(l.fsys.Sync(), trail.write(l.fsys), l.fsys.Sync())
	}
	return err
}
