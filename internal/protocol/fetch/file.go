package fetch

import (
	"io"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// A large batch that has been published is served from its file. The first zone of a
// million names is 115 MB, and a new node asks two dozen peers for it. Each holds only
// the hashes for the proofs, 1/128 of that, which it works out in the background.
//
// hashRate bounds the bytes a second that peers can have a node hash in this way, one
// batch at a time. It is about 4% of a core.
const hashRate = 32 << 20

// A hashing is the work on one file, or on a large blob in memory.
type hashing struct {
	blob *blob     // that it works on
	job  *disk.Job // fills in blob.tree
}

// openFile reports whether what m wants is a large batch in the ledger, and if so sets
// about making it ready to be served.
func (s *Fetcher) openFile(m *wire.Want, now time.Time) (exists bool) {
	if s.config.Ledger == nil || m.Digest.Size <= ledger.LargeBatch {
		return false
	}
	file := s.config.Ledger.OpenBatch(m.Number, m.Digest)
	if file == nil || s.hashing != nil || now.Before(s.hashAt) {
		return file != nil
	}
	b := newBlob(m.Digest, s.env.Work)
	b.file = file
	s.hashAt = now.Add(time.Duration(m.Digest.Size) * time.Second / hashRate)
	s.hashing = &hashing{b, s.config.FS.Background(func() {
		s.env.Work.Charge(core.Hashing, m.Digest.Size)
		b.hashFile()
	})}
	s.collectFile()
	return true
}

// canProve reports whether b's chunks can be served at once. If not, it sets about hashing them.
func (s *Fetcher) canProve(b *blob) bool {
	if b.tree != nil || len(b.data) <= core.InPlace || s.config.FS == nil {
		return true
	}
	if s.hashing == nil {
		twin := newBlob(b.digest, b.work)
		twin.data = b.data
		s.hashing = &hashing{twin, s.config.FS.Background(func() { twin.proof(0) })}
		s.collectFile()
	}
	return b.tree != nil
}

// hashFile leaves b without a tree unless its file is right.
func (b *blob) hashFile() {
	const chunksAtOnce = 32
	in, buffer := io.NewSectionReader(b.file, 0, int64(b.digest.Size)), make([]byte, chunksAtOnce*cosign.ChunkSize)
	var data []byte
	for i := range b.has {
		if len(data) == 0 {
			n, _ := io.ReadFull(in, buffer) // what is missing shows in the root
			data = buffer[:n]
		}
		size := min(len(data), cosign.ChunkSize)
		hashes, _ := tlog.StoredHashes(int64(i), data[:size], b)
		b.tree, data = append(b.tree, hashes...), data[size:]
	}
	if root, _ := tlog.TreeHash(int64(len(b.has)), b); root != b.digest.Root {
		b.tree = nil
	}
}

// collectFile takes over a file that has been hashed.
func (s *Fetcher) collectFile() {
	if s.hashing == nil || !s.hashing.job.Done() {
		return
	}
	b := s.hashing.blob
	s.hashing = nil
	if b.file == nil {
		if held := s.find(b.digest); held != nil {
			held.tree = b.tree
		}
	} else if b.tree == nil {
		b.file.Damaged()
	} else if s.find(b.digest) == nil {
		served := s.open(b.digest)
		served.file = b.file
		served.tree = b.tree
		served.missing = 0
	}
}

// readChunk returns nil unless the file still has what was hashed. A peer would take a
// wrong chunk for a lie.
func (b *blob) readChunk(i int) []byte {
	from, to := b.bounds(i)
	data := make([]byte, to-from)
	b.file.ReadAt(data, int64(from))
	b.work.Charge(core.Hashing, len(data))
	if tlog.RecordHash(data) != b.tree[tlog.StoredHashIndex(0, int64(i))] {
		return nil
	}
	return data
}
