package spread

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A batch is the bytes of one digest, whole or in part.
type batch struct {
	digest  cosign.Digest
	data    []byte
	proofs  [][]cosign.Hash // of the chunks that came from peers
	has     []bool
	missing int
	tree    []cosign.Hash // tlog's stored hashes, built when a batch that came whole is first served

	used   time.Time // by anyone
	wanted time.Time // by this node

	fetch  *fetch    // nil unless chunks are being fetched
	offer  *offer    // nil unless this node is offering it
	leader core.Peer // who offered it to this node, if anyone
	kept   bool
	// toConfirm says that it is whole, and that the leader has yet to be told.
	toConfirm bool
}

func newBatch(d cosign.Digest) *batch {
	chunks := (d.Size + cosign.ChunkSize - 1) / cosign.ChunkSize
	return &batch{digest: d, has: make([]bool, chunks), missing: chunks}
}

func (b *batch) whole() bool { return b.missing == 0 }

func (b *batch) bounds(i int) (from, to int) {
	return i * cosign.ChunkSize, min((i+1)*cosign.ChunkSize, b.digest.Size)
}

func (b *batch) fill(data []byte) {
	b.data, b.missing = data, 0
	for i := range b.has {
		b.has[i] = true
	}
}

// add stores a chunk that is still missing, if its proof holds.
func (b *batch) add(c *wire.Chunk) bool {
	from, to := b.bounds(c.Index)
	if len(c.Data) != to-from || tlog.CheckRecord(c.Proof, int64(len(b.has)), b.digest.Root, int64(c.Index), tlog.RecordHash(c.Data)) != nil {
		return false
	}
	if b.data == nil {
		b.data, b.proofs = make([]byte, b.digest.Size), make([][]cosign.Hash, len(b.has))
	}
	copy(b.data[from:], c.Data)
	b.has[c.Index], b.proofs[c.Index] = true, c.Proof
	b.missing--
	return true
}

// chunk returns chunk i, which must be here.
func (b *batch) chunk(i int) *wire.Chunk {
	from, to := b.bounds(i)
	return &wire.Chunk{Digest: b.digest, Index: i, Data: b.data[from:to], Proof: b.proof(i)}
}

func (b *batch) proof(i int) []cosign.Hash {
	if b.proofs != nil && b.proofs[i] != nil {
		return b.proofs[i]
	}
	// Reading hashes from a slice cannot fail, so neither can tlog.
	if b.tree == nil {
		for j := range b.has {
			from, to := b.bounds(j)
			hashes, _ := tlog.StoredHashes(int64(j), b.data[from:to], b)
			b.tree = append(b.tree, hashes...)
		}
	}
	proof, _ := tlog.ProveRecord(int64(len(b.has)), int64(i), b)
	return proof
}

// ReadHashes implements [tlog.HashReader].
func (b *batch) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = b.tree[index]
	}
	return hashes, nil
}
