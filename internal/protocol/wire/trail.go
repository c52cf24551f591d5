package wire

import "halden.example/halden/cosign"

func init() {
	register(54, Stream, new(AskHashes), Rule{From: Replicas, Size: 4 << 10, Work: Transfer})
	register(55, Bulk, new(Hashes), Rule{From: Replicas, Size: 16 << 10, Work: Transfer})
}

// MaxHashes bounds the hashes that are asked for at once.
const MaxHashes = 256

// AskHashes asks another replica for hashes of the log that the sender's trail lacks.
type AskHashes struct {
	Indexes []int64 // in the order in which package tlog stores hashes
}

func (m *AskHashes) Code(c *Codec) {
	List(c, &m.Indexes, MaxHashes, func(i *int64) { Number(c, i) })
}

// Hashes answers [AskHashes] with those that the sender has.
type Hashes struct{ List []StoredHash }

// A StoredHash is a hash of the log, with its index.
type StoredHash struct {
	Index int64
	Hash  cosign.Hash
}

func (m *Hashes) Code(c *Codec) {
	List(c, &m.List, MaxHashes, func(h *StoredHash) {
		Number(c, &h.Index)
		c.Hash(&h.Hash)
	})
}
