package ledger

import (
	"errors"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/store/disk"
)

// LargeBatch is the size above which a batch is not for the writing goroutine to read or
// write whole. It is the most that a statement's other changes take, and about 5 ms of work.
const LargeBatch = 2 << 20

// A BatchReader reads a published batch from the disk, in parts and unchecked, on any
// goroutine. It holds no file open.
type BatchReader struct {
	l      *Ledger
	number uint64
	file   string
	start  int64
}

// OpenBatch returns statement n's batch if d names that, and otherwise nil.
func (l *Ledger) OpenBatch(n uint64, d cosign.Digest) *BatchReader {
	s, err := l.Parsed(n)
	if err != nil || s.Batch != d {
		return nil
	}
	batch, _ := l.openParts(s)
	return batch
}

// openParts returns readers of a statement's batch and of its changes, or nil for both.
func (l *Ledger) openParts(s *cosign.Statement) (batch, changes *BatchReader) {
	at, err := l.store.find(slotOf(kindPayload, s.Number))
	if err != nil || at == 0 {
		return nil, nil
	}
	r, header := BatchReader{l, s.Number, segmentFile(at.segment()), at.offset()}, make([]byte, maxRecordHeader)
	r.ReadAt(header, 0) // if that fails, so will the archive, or the part's digest
	from, to := measureRecord(header)
	batch, changes = new(r), new(r)
	if changes.start += to - int64(s.Changes.Size); to-from == int64(s.PayloadSize()) {
		batch.start += from
	} else {
		batch.file, batch.start = archivedBatch(s.Number), 0
	}
	return batch, changes
}

// readPart returns the batch or the changes of s, whichever d names, without reading the other.
func (l *Ledger) readPart(s *cosign.Statement, d cosign.Digest) []byte {
	r, changes := l.openParts(s)
	if d != s.Batch {
		r = changes
	}
	if r == nil {
		return nil
	}
	data := bulk.Make(d.Size)
	if _, err := r.ReadAt(data, 0); err != nil {
		return nil
	}
	if data = l.config.Work.Share(data); l.config.Work.Digest(data) != d {
		r.Damaged()
		return nil
	}
	return data
}

// ReadAt implements io.ReaderAt.
func (r *BatchReader) ReadAt(p []byte, offset int64) (int, error) {
	f, err := r.l.fsys.Open(r.file)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	return f.ReadAt(p, r.start+offset)
}

// holdsLarge reports whether statement n has a large batch whose end is there, and which no
// reader has found damaged. To check it all would hold the node up.
func (l *Ledger) holdsLarge(n uint64) bool {
	s, err := l.Parsed(n)
	if _, damaged := l.damaged.Load(n); err != nil || s.Batch.Size <= LargeBatch || damaged {
		return false
	}
	r := l.OpenBatch(n, s.Batch)
	if r != nil {
		_, err = r.ReadAt(make([]byte, 1), int64(s.Batch.Size-1))
	}
	return r != nil && err == nil
}

// Damaged tells the ledger that what was read is not the batch, so that it is fetched again.
func (r *BatchReader) Damaged() { r.l.noteMissing(kindPayload, r.number, disk.ErrCorrupt) }

// ErrStoring means that a large batch is being written in the background. The call
// should be made again.
var ErrStoring = errors.New("a batch is on its way to the disk")

// incomingFile is where a batch is written before it gets its name in the archive.
const incomingFile = "ledger.incoming"

// An incoming is a large batch that [Ledger.Fill] is storing.
type incoming struct {
	number uint64
	job    *disk.Job // fills in err
	err    error
}

// payloadToFill is [Ledger.payloadToStore] for an old statement.
func (l *Ledger) payloadToFill(s *cosign.Statement, e Entry, file string) (payload []byte, err error) {
	n := s.Number
	if s.Batch.Size <= LargeBatch {
		return e.Payload, nil
	}
	if len(e.Payload) < s.PayloadSize() {
		if l.damaged.Delete(n); l.store.archive(file, archivedBatch(n), s.Batch.Size) == nil {
			return e.Payload, nil
		}
		batch, err := disk.ReadFile(l.fsys, file) // not every file system has links
		return append(batch, e.Payload...), err
	}
	if in := l.incoming; in == nil || in.number != n && in.job.Done() {
		in := &incoming{number: n}
		in.job = l.fsys.Background(func() {
			in.err = disk.WriteFile(l.fsys, incomingFile, e.Payload[:s.Batch.Size])
		})
		l.incoming = in
	}
	if l.incoming.number != n || !l.incoming.job.Done() {
		return nil, ErrStoring
	}
	if err, l.incoming = l.incoming.err, nil; err != nil {
		return nil, err
	}
	l.damaged.Delete(n)
	defer l.fsys.Remove(incomingFile)
	if l.store.archive(incomingFile, archivedBatch(n), s.Batch.Size) != nil {
		return e.Payload, nil // not every file system has links
	}
	return e.Payload[s.Batch.Size:], nil
}
