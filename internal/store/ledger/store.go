package ledger

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/store/disk"
)

const (
	historyFile = "ledger.history"
	indexFile   = "ledger.index"

	// maxUnwritten bounds what waits in memory for a full disk.
	maxUnwritten = 8 << 20
	// maxUnindexed bounds the places that wait in memory for a save to succeed.
	maxUnindexed = 1 << 20

	placeSize = 8
	pageSize  = 4096
)

var errAbsent = errors.New("never stored")

// A store is the history file and its index. The index is an array of places in
// history, one for each number and kind, with 0 for none. It is sparse, so a hole
// costs nothing.
type store struct {
	fsys           disk.FS
	history, index disk.File

	mu        sync.RWMutex
	written   int64            // history on disk ends here,
	unwritten []byte           // and this follows it
	places    map[uint64]int64 // by slot: those that the index file may lack
	ragged    bool             // the file goes on after written, with the debris of a crash

	syncing sync.Mutex
	synced  int64
	doubted bool // a sync failed, so the disk may lack anything after synced
	named   bool // the folder has been synced

	// Counts of the names given in the archive. An earlier process may have left one.
	links       atomic.Int64
	syncedLinks int64 // under syncing
}

func slotOf(k kind, n uint64) uint64 { return n*indexedKinds + uint64(k) }

func openStore(fsys disk.FS) (s *store, err error) {
	s = &store{fsys: fsys, places: map[uint64]int64{}, syncedLinks: -1}
	if s.history, err = fsys.Create(historyFile); err != nil {
		return nil, err
	}
	if s.written, err = s.history.Size(); err == nil {
		s.index, err = fsys.Create(indexFile)
	}
	if err != nil {
		s.history.Close()
		return nil, err
	}
	return s, nil
}

func (s *store) close() error { return errors.Join(s.history.Close(), s.index.Close()) }

// scan indexes the records from a place on, and shows them to visit, which must
// not keep them. History then ends after the last of them that is whole.
func (s *store) scan(from int64, visit func(r record, place int64)) error {
	size := s.written
	in := bufio.NewReaderSize(io.NewSectionReader(s.history, from, size-from), int(min(max(size-from, 0), 64<<10)))
	s.written, s.synced = from, from
	var data []byte
	for s.written+recordHeader <= size {
		header, err := in.Peek(recordHeader)
		if err != nil {
			return err
		}
		n := recordSize(header)
		if n > min(size-s.written, maxRecord) {
			break
		}
		data = slices.Grow(data[:0], int(n))[:n]
		if _, err := io.ReadFull(in, data); err != nil {
			return err
		}
		r, err := parseRecord(data)
		if err != nil {
			break
		}
		s.note(r, s.written)
		visit(r, s.written)
		s.written += n
	}
	s.ragged = s.written != size
	s.doubted = s.written > s.synced // the process that wrote it may have seen a sync fail
	return nil
}

func (s *store) note(r record, place int64) {
	if r.kind < indexedKinds {
		s.places[slotOf(r.kind, r.number)] = place
	}
}

// end returns the place of the next record.
func (s *store) end() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.written + int64(len(s.unwritten))
}

// append adds all of the records or none, and tries to write them.
func (s *store) append(records ...record) error {
	if len(s.unwritten) > maxUnwritten {
		if err := s.flush(); err != nil {
			return err
		}
	}
	size := 0
	for _, r := range records {
		size += recordHeader + len(r.body)
	}
	s.mu.Lock()
	if len(s.places) > maxUnindexed {
		s.mu.Unlock()
		return errors.New("the ledger's index has not been saved for too long: make room on the disk")
	}
	s.unwritten = slices.Grow(s.unwritten, size)
	for _, r := range records {
		s.note(r, s.written+int64(len(s.unwritten)))
		s.unwritten = r.appendTo(s.unwritten)
	}
	s.mu.Unlock()
	s.flush() // a failure is for the next sync to report
	return nil
}

// flush writes what is unwritten.
func (s *store) flush() error {
	if len(s.unwritten) == 0 {
		return nil
	}
	if s.ragged {
		if err := s.history.Truncate(s.written); err != nil {
			return err
		}
		s.ragged = false
	}
	if _, err := s.history.WriteAt(s.unwritten, s.written); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written, s.unwritten = s.written+int64(len(s.unwritten)), nil
	return nil
}

// archive keeps a file for good, under a name that the next sync makes durable.
func (s *store) archive(file, as string) error {
	defer s.links.Add(1)
	return s.fsys.Link(file, as)
}

// sync makes what has been written durable.
func (s *store) sync() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.RLock()
	end := s.written
	s.mu.RUnlock()
	if links := s.links.Load(); links != s.syncedLinks {
		if err := s.fsys.SyncArchive(); err != nil {
			return err
		}
		s.syncedLinks = links
	}
	if s.doubted {
		// The kernel now takes the pages that it failed to write for clean.
		again := io.NewSectionReader(s.history, s.synced, end-s.synced)
		if _, err := io.Copy(io.NewOffsetWriter(s.history, s.synced), again); err != nil {
			return err
		}
	}
	if end > s.synced {
		err := s.history.Sync()
		if s.doubted = err != nil; s.doubted {
			return err
		}
		s.synced = end
	}
	if !s.named {
		if err := s.fsys.Sync(); err != nil {
			return err
		}
		s.named = true
	}
	return nil
}

// unindexed reports whether a record was added since the index was last saved.
func (s *store) unindexed(k kind, n uint64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.places[slotOf(k, n)] != 0
}

// get returns the body of a record.
func (s *store) get(k kind, n uint64) ([]byte, error) {
	s.mu.RLock()
	place := s.places[slotOf(k, n)]
	s.mu.RUnlock()
	if place == 0 {
		var slot [placeSize]byte
		if _, err := s.index.ReadAt(slot[:], int64(slotOf(k, n))*placeSize); err != nil && err != io.EOF {
			return nil, err
		}
		if place = int64(be.Uint64(slot[:])); place == 0 {
			return nil, errAbsent
		}
	}
	return s.getAt(place, k, n)
}

func (s *store) getAt(place int64, k kind, n uint64) ([]byte, error) {
	s.mu.RLock()
	source, end := io.ReaderAt(s.history), s.written
	if place >= s.written {
		// What is in unwritten never changes, so it can be read without the lock.
		source, place, end = bytes.NewReader(s.unwritten), place-s.written, int64(len(s.unwritten))
	}
	s.mu.RUnlock()
	if place < 0 || place > end-recordHeader {
		return nil, fmt.Errorf("its place is outside the history: %w", disk.ErrCorrupt)
	}
	data := make([]byte, min(1024, end-place)) // enough for most
	if _, err := source.ReadAt(data, place); err != nil {
		return nil, err
	}
	size := recordSize(data)
	if size > min(end-place, maxRecord) || kind(data[8]) != k || be.Uint64(data[9:]) != n {
		return nil, disk.ErrCorrupt
	}
	if size > int64(len(data)) {
		data = make([]byte, size)
		if _, err := source.ReadAt(data, place); err != nil {
			return nil, err
		}
	}
	r, err := parseRecord(data[:size:size])
	return r.body, err
}

// capture returns where history ends, and the places that the index lacks.
func (s *store) capture() (int64, map[uint64]int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.written, maps.Clone(s.places)
}

// saveIndex makes places durable in the index file.
func (s *store) saveIndex(places map[uint64]int64) error {
	const perPage = pageSize / placeSize
	page := make([]byte, pageSize)
	for slots := slices.Sorted(maps.Keys(places)); len(slots) > 0; {
		first := slots[0] / perPage * perPage
		clear(page)
		used, err := s.index.ReadAt(page, int64(first)*placeSize)
		if err != nil && err != io.EOF {
			return err
		}
		for ; len(slots) > 0 && slots[0] < first+perPage; slots = slots[1:] {
			at := int(slots[0]-first) * placeSize
			be.PutUint64(page[at:], uint64(places[slots[0]]))
			used = max(used, at+placeSize)
		}
		if _, err := s.index.WriteAt(page[:used], int64(first)*placeSize); err != nil {
			return err
		}
	}
	return s.index.Sync()
}

// forget drops places from memory, once they are saved.
func (s *store) forget(saved map[uint64]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := map[uint64]int64{} // a new map, since maps do not shrink
	for slot, place := range s.places {
		if saved[slot] != place {
			left[slot] = place
		}
	}
	s.places = left
}
