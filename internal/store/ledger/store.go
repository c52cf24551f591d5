package ledger

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/store/disk"
)

const (
	// maxUnwritten bounds what waits in memory for a disk that is full, or fails to sync.
	maxUnwritten = 8 << 20
	// maxUnindexed bounds the places that wait in memory for a save to succeed.
	maxUnindexed = 1 << 20
)

var errAbsent = errors.New("never stored")

// A store is history (segment.go) and its index (index.go). Readers open the files
// for themselves, so none of them holds up the writer, or minds a file being deleted.
type store struct {
	fsys    disk.FS
	scanned place // where history ended when it was opened
	// duty is nil unless a share of the numbers below the floor stays. The index has those.
	duty atomic.Pointer[duty]

	mu        sync.RWMutex
	files     []*segment     // those that may not be synced; the last is being written
	written   place          // history on disk ends here,
	unwritten []byte         // and this follows it
	unsynced  []placed       // the records that no sync has covered, written or not
	places    map[slot]place // those that the index may lack
	floor     uint64         // the numbers below it have been pruned,
	kept      map[slot]place // but for these records
	weight    int64          // bytes that were ever added to history and the archive

	// For the writing goroutine.
	ragged    bool  // the file may go on after written, with the debris of a crash
	refused   error // why something is unwritten
	bases     [indexedKinds]base
	doubtBase atomic.Bool // a record could not be unpacked, and its base may be one of those

	syncing     sync.Mutex
	flushFailed atomic.Bool // the last one did
	syncFailed  atomic.Bool // the last one did
	// Counts of the names given in the archive. An earlier process may have left one.
	links       atomic.Int64
	syncedLinks int64 // under syncing
}

func newStore(fsys disk.FS) *store {
	return &store{fsys: fsys, places: map[slot]place{}, kept: map[slot]place{}, syncedLinks: -1}
}

// end returns the place of the next record.
func (s *store) end() place {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.written + place(len(s.unwritten))
}

// append adds all of the records or none, and tries to write them. It keeps their bodies.
func (s *store) append(records ...record) error {
	if len(s.unwritten) > maxUnwritten {
		if err := s.flush(); err != nil {
			return err
		}
	}
	if s.syncFailed.Load() && s.unsyncedBytes() > maxUnwritten {
		if err := s.sync(); err != nil {
			return err
		}
	}
	if s.doubtBase.Swap(false) {
		clear(s.bases[:])
	}
	size := 0
	for _, r := range records {
		size += maxRecordHeader + len(r.body)
	}
	s.mu.Lock()
	if len(s.places) > maxUnindexed {
		s.mu.Unlock()
		return errors.New("the ledger's index has not been saved for too long: make room on the disk")
	}
	before := len(s.unwritten)
	s.unwritten = slices.Grow(s.unwritten, size)
	for _, r := range records {
		at := s.written + place(len(s.unwritten))
		if s.note(r, at); r.kind.isText() {
			r.body = s.bases[r.kind].pack(r.body, at)
		}
		s.unwritten, s.unsynced = r.appendTo(s.unwritten), append(s.unsynced, placed{r, at})
	}
	s.weight += int64(len(s.unwritten) - before)
	s.mu.Unlock()
	s.refused = s.flush() // a failure is for the next sync to report
	return nil
}

// flush writes what is unwritten.
func (s *store) flush() (err error) {
	defer func() { s.flushFailed.Store(err != nil) }()
	if len(s.unwritten) == 0 {
		return nil
	}
	s.mu.RLock()
	f := s.files[len(s.files)-1]
	s.mu.RUnlock()
	if s.ragged {
		if err := f.Truncate(s.written.offset()); err != nil {
			return err
		}
		s.ragged = false
	}
	if _, err := f.WriteAt(s.unwritten, s.written.offset()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written, s.unwritten = s.written+place(len(s.unwritten)), nil
	return nil
}

// archive keeps a file of that size, under a name that the next sync makes durable.
func (s *store) archive(file, as string, size int) error {
	defer s.links.Add(1)
	err := s.fsys.Link(file, as)
	if err == nil {
		s.mu.Lock()
		s.weight += int64(size)
		s.mu.Unlock()
	}
	return err
}

// get returns the body of a record.
func (s *store) get(k kind, n uint64) ([]byte, error) {
	at, err := s.find(slotOf(k, n))
	if err != nil {
		return nil, err
	} else if at == 0 {
		return nil, errAbsent
	}
	return s.getAt(at, k, n)
}

func (s *store) getAt(at place, k kind, n uint64) ([]byte, error) {
	r, err := s.recordAt(at)
	switch {
	case err != nil:
		return nil, err
	case r.kind != k || r.number != n:
		return nil, disk.ErrCorrupt
	case !k.isText():
		return r.body, nil
	}
	text, err := unpack(r.body, func(back place) []byte {
		whole, _ := s.recordAt(at - back) // without it, unpack fails
		return whole.body
	})
	if err != nil {
		s.doubtBase.Store(true)
	}
	return text, err
}

// recordAt takes from memory what is not written yet, or was lost by a sync that failed,
// in this process or the one before.
func (s *store) recordAt(at place) (record, error) {
	s.mu.RLock()
	written := s.written
	s.mu.RUnlock()
	held := s.unsyncedBetween(at, at+1)
	if len(held) > 0 && at >= written {
		return held[0].record, nil
	}
	r, err := s.readAt(at)
	if err != nil && len(held) > 0 && (s.syncFailed.Load() || at < s.scanned) {
		return held[0].record, nil
	}
	return r, err
}

func (s *store) readAt(at place) (record, error) {
	f, err := s.fsys.Open(segmentFile(at.segment()))
	if err != nil {
		return record{}, err
	}
	defer f.Close()
	return readRecord(f, at.offset())
}

func readRecord(source disk.File, offset int64) (record, error) {
	data := make([]byte, 1024) // enough for most
	n, err := source.ReadAt(data, offset)
	if err != nil && err != io.EOF {
		return record{}, err
	}
	_, end := measureRecord(data[:n])
	if end > int64(n) {
		if limit, err := source.Size(); err != nil {
			return record{}, err
		} else if offset+end > limit {
			return record{}, fmt.Errorf("it ends outside its file: %w", disk.ErrCorrupt)
		}
		data = make([]byte, end)
		if _, err := source.ReadAt(data, offset); err != nil {
			return record{}, err
		}
	}
	return parseRecord(data[:end:end])
}
