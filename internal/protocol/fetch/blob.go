package fetch

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A blob is the bytes of one digest, whole or in part.
type blob struct {
	digest  cosign.Digest       // names it
	data    []byte              // nil until it is whole
	file    *ledger.BatchReader // in place of data, for a blob that is only served
	spool   *spool              // in place of data and chunks, for a blob that is only stored
	joiner  *core.Joiner        // has the chunks that came from peers, until it is whole
	work    core.Work           // does and charges the hashing
	has     []bool              // by chunk
	missing int                 // the chunks that it does not have
	tree    []cosign.Hash       // tlog's stored hashes, built when a blob that came whole is first served

	used    time.Time // by anyone
	wanted  time.Time // by this node
	awaited bool      // this node has asked for it, and has not yet taken it

	fetch *download // nil unless chunks are being fetched
}

func newBlob(d cosign.Digest, work core.Work) *blob {
	chunks := (d.Size + cosign.ChunkSize - 1) / cosign.ChunkSize
	return &blob{digest: d, work: work, has: make([]bool, chunks), missing: chunks}
}

// whole reports whether all of b can be read.
func (b *blob) whole() bool { return b.missing == 0 && b.spool == nil }

// spare reports whether b is kept only for peers to fetch.
func (b *blob) spare(now time.Time) bool {
	return b.fetch == nil && (!b.awaited || now.Sub(b.wanted) >= keptFor)
}

func (b *blob) bounds(i int) (from, to int) {
	return i * cosign.ChunkSize, min((i+1)*cosign.ChunkSize, b.digest.Size)
}

func (b *blob) fill(data []byte) {
	b.data = b.work.Share(data)
	b.joiner = nil
	b.missing = 0
	for i := range b.has {
		b.has[i] = true
	}
}

// add stores a chunk that is still missing, if its proof holds.
func (b *blob) add(c *wire.Chunk) bool {
	from, to := b.bounds(c.Index)
	data := b.work.Share(Unpack(b.work, c.Data, c.Packed, to-from))
	if len(data) != to-from || tlog.CheckRecord(c.Proof, int64(len(b.has)), b.digest.Root, int64(c.Index), b.work.Digest(data).Root) != nil {
		return false
	}
	b.has[c.Index], b.missing = true, b.missing-1
	if b.spool != nil {
		b.spool.write(data, from)
		return true
	}
	if b.joiner == nil {
		b.joiner = b.work.NewJoiner(b.digest.Size)
	}
	b.joiner.Put(from, data)
	if b.whole() {
		b.fill(b.joiner.Bytes())
	}
	return true
}

// chunk returns chunk i of a whole blob, or nil if it cannot be read.
func (b *blob) chunk(i int) *wire.Chunk {
	var data []byte
	if from, to := b.bounds(i); b.file == nil {
		data = b.data[from:to]
	} else {
		data = b.readChunk(i)
		if data == nil {
			return nil
		}
	}
	return &wire.Chunk{Digest: b.digest, Index: i, Data: data, Proof: b.proof(i)}
}

func (b *blob) proof(i int) []cosign.Hash {
	// Reading hashes from a slice cannot fail, so neither can tlog.
	if b.tree == nil {
		type treeOf cosign.Digest
		b.work.Charge(core.Hashing, len(b.data))
		b.tree = core.Once(b.work, treeOf(b.digest), func() []cosign.Hash {
			for j := range b.has {
				from, to := b.bounds(j)
				hashes, _ := tlog.StoredHashes(int64(j), b.data[from:to], b)
				b.tree = append(b.tree, hashes...)
			}
			return b.tree
		})
	}
	proof, _ := tlog.ProveRecord(int64(len(b.has)), int64(i), b)
	return proof
}

// ReadHashes implements [tlog.HashReader].
func (b *blob) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = b.tree[index]
	}
	return hashes, nil
}
