package pages

import (
	"bufio"
	"io"
	"runtime"
	"slices"
	"sync/atomic"
	"weak"

	"halden.example/halden/snapshot"
)

// A stray is a file that no checkpoint lists, and that takes room only for as long as some snapshot refers to it.
// Either it has the pages of a trial or a transfer, or a save has deleted it and it is still open.
type stray struct {
	file   weak.Pointer[file]
	number uint32
	size   *atomic.Int64
	named  bool
}

// addStray needs s.mu.
func (s *Store) addStray(f *file, named bool) {
	if !s.config.Repeatable {
		s.strays = append(s.strays, stray{weak.Make(f), f.number, f.size, named})
	}
}

// Collect gives back, in the background, the room of the snapshots that have been let go. It needs no room and no save.
// All work that spills begins with it. It costs a collection of the heap if over a file's worth may be free, and otherwise nothing.
func (s *Store) Collect() {
	var size int64
	s.mu.Lock()
	none := len(s.strays) == 0
	for _, f := range s.strays {
		size += f.size.Load()
	}
	s.mu.Unlock()
	if none || !s.collecting.CompareAndSwap(false, true) {
		return
	}
	s.fsys.Background(func() {
		defer s.collecting.Store(false)
		if size > int64(s.config.Large) {
			runtime.GC()
		}
		s.removeStrays()
	})
}

// removeStrays deletes those to which nothing refers. One that it cannot delete stays for the next call.
func (s *Store) removeStrays() {
	s.writing.RLock()
	defer s.writing.RUnlock()
	s.mu.Lock()
	strays, closed := slices.Clone(s.strays), s.closed
	s.mu.Unlock()
	gone := map[uint32]bool{}
	for _, f := range strays {
		gone[f.number] = !closed && f.file.Value() == nil && (!f.named || s.fsys.Remove(s.name(f.number)) == nil)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.strays = slices.DeleteFunc(s.strays, func(f stray) bool { return gone[f.number] })
}

// remove deletes some files that a checkpoint has listed. What a crash or an error leaves behind, the next start finds.
func (s *Store) remove(gone func(*file) bool) {
	s.mu.Lock()
	going := slices.DeleteFunc(slices.Clone(s.files), func(f *file) bool { return !gone(f) })
	s.files = slices.DeleteFunc(slices.Clone(s.files), gone)
	for _, f := range going {
		f.unfit.Store(true)
		s.addStray(f, false)
	}
	s.mu.Unlock()
	// An earlier process may have put its state in place, and died before that was durable.
	if len(going) == 0 || s.fsys.Sync() != nil {
		return
	}
	for _, f := range going {
		s.fsys.Remove(s.name(f.number))
	}
}

// emptyUnused empties the files in which the snapshot that has just been loaded has no page, while no other can refer to them.
// Unlike a lap that needs no room, but it reads all the pages of branches. After an error the room is left to a lap.
func (s *Store) emptyUnused(snap *snapshot.Snapshot, files shelf) {
	used := snap.Files()
	if s.fsys.Sync() != nil { // as in [Store.remove]
		return
	}
	for _, f := range files {
		if !used[f.number] && f.Truncate(0) == nil {
			f.size.Store(0)
		}
	}
}

// Compacted is for a snapshot that keeps changing and is never saved, so that no lap frees the files in which
// it still has a page. Once as much again as its size has been spilled, it returns a copy in new files.
func (s *Store) Compacted(snap *snapshot.Snapshot) *snapshot.Snapshot {
	var spilled int64
	s.mu.Lock()
	for _, f := range s.strays {
		if f.named && f.number >= s.compacted {
			spilled += f.size.Load()
		}
	}
	s.mu.Unlock()
	if spilled <= int64(snap.Size()+s.config.Large) {
		return snap
	}
	if folder, measured := s.fsys.(interface{ Free() (int64, error) }); measured {
		if free, err := folder.Free(); err == nil && free < 2*int64(snap.Size()) {
			return snap // the copy would stay in memory
		}
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(snapshot.CatchDamage(func() error { _, err := snap.WriteTo(w); return err }))
	}()
	if copied, err := s.Pager.Read(bufio.NewReader(r)); err == nil {
		snap = copied
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.compacted = s.next
	return snap
}

// lapRest is for about how many statements a lap pauses after the disk has refused it. Each try may fill the disk for a moment.
const lapRest = 16

// Due reports whether a large snapshot should be saved: to have a checkpoint at all, or to free memory or room on the disk.
// Pages that it has spilled replace others, which only a save can free.
func (s *Store) Due(snap *snapshot.Snapshot) bool {
	snap = snap.Rebased()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest = max(0, s.rest-1)
	return s.written.head == nil || snap.Spilled() || snap.Loose() > s.config.Large/2 || s.rest == 0 && (s.lapping() || s.wasteful())
}

// lapping, wasteful and planLap need s.mu.
func (s *Store) lapping() bool { return len(s.files) > 0 && s.files[0].number < s.lap }

// wasteful reports whether the files of the last save take over one and a half times what they must.
// A small file counts for an eighth of a full one, which bounds the number that are open.
func (s *Store) wasteful() bool {
	var used int64
	for _, n := range s.written.files {
		if f := s.files.find(n); f != nil {
			used += max(f.size.Load(), int64(s.config.Large/8))
		}
	}
	return 2*used > 3*s.written.total+int64(s.config.Large)
}

// planLap begins a lap if one is due. It spares the files that the last save has brought, up to the size of the
// snapshot: after a batch those are nearly all that is needed, so the lap frees much and takes little room.
func (s *Store) planLap() {
	if s.lapping() {
		return
	}
	if s.lap = 0; !s.wasteful() {
		return
	}
	s.lap = s.files[len(s.files)-1].number + 1
	var spared int64
	for _, f := range slices.Backward(s.files) {
		if len(s.brought) == 0 || f.number < s.brought[0].number || spared >= s.written.total {
			return
		}
		s.lap, spared = f.number, spared+f.size.Load()
	}
}

// Bytes returns the size of the files that have a name.
func (s *Store) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := s.files.size()
	for _, f := range s.strays {
		if f.named {
			size += f.size.Load()
		}
	}
	return size
}
