package zone

import (
	"sync"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/snapshot"
)

// A scratch keeps the pages of a zone that is never saved, in [bulk] memory. All go with the last snapshot that is made from it.
// It is its own [snapshot.Store], draft and shelf.
type scratch struct {
	mu    sync.RWMutex
	files [][]byte
	tail  []byte // the pages after those of the last file, until they are committed
}

// scratchAbove bytes, such a zone is paged.
const scratchAbove = 32 << 20

// EmptyFor returns an empty snapshot that is to grow to about so many bytes. A large one takes little memory, and is slower to read.
func EmptyFor(size int) *snapshot.Snapshot {
	if size <= scratchAbove/2 { // the size may leave out the names
		return snapshot.Empty()
	}
	return snapshot.NewPager(new(scratch), scratchAbove).Empty()
}

func (s *scratch) Append(page []byte) (snapshot.Place, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := len(s.files) - 1
	if last < 0 || len(s.files[last])+len(s.tail)+len(page) > cap(s.files[last]) {
		s.flush()
		s.files, last = append(s.files, bulk.Make(bulk.Large + len(page))[:0]), last+1
	}
	at := snapshot.Place{File: uint32(last), Offset: uint32(len(s.files[last]) + len(s.tail)), Size: uint32(len(page))}
	s.tail = append(s.tail, page...)
	if len(s.tail) > scratchTail {
		s.flush()
	}
	return at, nil
}

const scratchTail = 256 << 10

// flush needs s.mu.
func (s *scratch) flush() {
	if last := len(s.files) - 1; last >= 0 {
		s.files[last], s.tail = bulk.Append(s.files[last], s.tail), s.tail[:0]
	}
}

func (s *scratch) Commit(uint32) (snapshot.Shelf, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flush()
	return s, nil
}

func (s *scratch) ReadPage(at snapshot.Place, page []byte) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	copy(page, s.files[at.File][at.Offset:])
	return nil
}

func (s *scratch) Spill() func() snapshot.Draft    { return func() snapshot.Draft { return s } }
func (*scratch) Keeps(snapshot.Shelf, uint32) bool { return true }
func (*scratch) Close()                            {}
func (*scratch) Prefetch(snapshot.Place)           {}
func (*scratch) Damaged(*snapshot.DamageError)     {}
