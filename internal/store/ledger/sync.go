package ledger

import (
	"cmp"
	"slices"

	"halden.example/halden/internal/store/disk"
)

// After a sync has failed, the kernel takes the pages that it did not write for clean, and
// may drop them. So a record stays in memory until a sync has covered it, and after a failure
// it is written again from there. Most of those bytes are changes that the node holds anyway.

// A segment is one that is being written, or has yet to be synced.
type segment struct {
	disk.File
	end     place // 0 while it is being written; under store.mu
	synced  place // this and the rest are under store.syncing
	doubted bool  // a sync failed, so the file may lack anything after synced
	named   bool  // the folder has been synced
}

// A placed is a record as it is stored, and where.
type placed struct {
	record
	at place
}

// unsyncedBetween returns the records that wait for a sync, from one place up to another.
func (s *store) unsyncedBetween(from, to place) []placed {
	s.mu.RLock()
	defer s.mu.RUnlock()
	index := func(at place) int {
		i, _ := slices.BinarySearchFunc(s.unsynced, at, func(p placed, at place) int { return cmp.Compare(p.at, at) })
		return i
	}
	return s.unsynced[index(from):index(to)]
}

func (s *store) unsyncedBytes() (size int) {
	for _, p := range s.unsyncedBetween(0, s.end()) {
		size += maxRecordHeader + len(p.body)
	}
	return size
}

// sync makes what has been written durable.
func (s *store) sync() (err error) {
	s.fsys.Lock(&s.syncing)
	defer s.syncing.Unlock()
	defer func() { s.syncFailed.Store(err != nil) }()
	s.mu.RLock()
	files, written := slices.Clone(s.files), s.written
	s.mu.RUnlock()
	if links := s.links.Load(); links != s.syncedLinks {
		if err := s.fsys.SyncArchive(); err != nil {
			return err
		}
		s.syncedLinks = links
	}
	last := len(files) - 1
	for _, g := range files[:last] {
		if err := s.syncSegment(g, g.end); err != nil {
			return err
		}
		s.mu.Lock()
		s.files = s.files[1:]
		s.mu.Unlock()
		g.Close()
	}
	return s.syncSegment(files[last], written)
}

// syncSegment makes a segment durable up to a place.
func (s *store) syncSegment(g *segment, end place) error {
	if end > g.synced {
		records := s.unsyncedBetween(g.synced, end)
		if g.doubted {
			var again []byte
			for _, p := range records {
				again = p.appendTo(again)
			}
			if _, err := g.WriteAt(again, g.synced.offset()); err != nil {
				return err
			}
		}
		err := g.Sync()
		if g.doubted = err != nil; g.doubted {
			return err
		}
		s.mu.Lock()
		g.synced, s.unsynced = end, append([]placed(nil), s.unsynced[len(records):]...)
		s.mu.Unlock()
	}
	if !g.named {
		if err := s.fsys.Sync(); err != nil {
			return err
		}
		g.named = true
	}
	return nil
}
