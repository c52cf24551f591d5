package cosign

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// A Frontier is the right edge of an RFC 6962 log: all that it takes to extend
// the log and compute its root. It never changes. The zero value is the empty log.
type Frontier struct {
	size   uint64
	hashes []Hash
}

// NewFrontier returns the frontier of a log of that size, given the roots of its
// largest complete subtrees from left to right: one for each bit set in size.
func NewFrontier(size uint64, hashes []Hash) (Frontier, error) {
	if size > maxNumber || len(hashes) != bits.OnesCount64(size) {
		return Frontier{}, fmt.Errorf("%d hashes are not the frontier of a log of size %d", len(hashes), size)
	}
	return Frontier{size, slices.Clone(hashes)}, nil
}

// Size returns the number of leaves.
func (f Frontier) Size() uint64 { return f.size }

// Hashes returns what [NewFrontier] takes. The caller must not change them.
func (f Frontier) Hashes() []Hash { return f.hashes }

// Root returns the root of the log.
func (f Frontier) Root() Hash {
	if f.size == 0 {
		return sha256.Sum256(nil)
	}
	root := f.hashes[len(f.hashes)-1]
	for _, left := range slices.Backward(f.hashes[:len(f.hashes)-1]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

// Append returns the frontier of the log with one more leaf.
func (f Frontier) Append(leaf Hash) Frontier {
	// As in adding one to a binary number, the trailing ones carry.
	kept := len(f.hashes) - bits.TrailingZeros64(^f.size)
	for _, left := range slices.Backward(f.hashes[kept:]) {
		leaf = tlog.NodeHash(left, leaf)
	}
	return Frontier{f.size + 1, append(f.hashes[:kept:kept], leaf)}
}

// Bytes returns the size, in 8 big-endian bytes, and then the hashes.
func (f Frontier) Bytes() []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 8+tlog.HashSize*len(f.hashes)), f.size)
	for _, h := range f.hashes {
		data = append(data, h[:]...)
	}
	return data
}

// ParseFrontier is the inverse of [Frontier.Bytes].
func ParseFrontier(data []byte) (Frontier, error) {
	if len(data)%tlog.HashSize != 8 {
		return Frontier{}, errors.New("a frontier must be a size and whole hashes")
	}
	return NewFrontier(binary.BigEndian.Uint64(data), splitHashes(data[8:]))
}

// splitHashes ignores a part of a hash at the end.
func splitHashes(data []byte) (hashes []Hash) {
	for ; len(data) >= tlog.HashSize; data = data[tlog.HashSize:] {
		hashes = append(hashes, Hash(data))
	}
	return hashes
}

// MaxConsistency bounds the bytes of a proof for [CheckConsistency].
const MaxConsistency = 64 * tlog.HashSize

// CheckConsistency checks that the log at newer extends the log at older. The
// proof is that of RFC 6962, its hashes one after another.
func CheckConsistency(older, newer Checkpoint, proof []byte) error {
	if older.Origin != newer.Origin || len(proof)%tlog.HashSize != 0 || newer.Number > maxNumber ||
		tlog.CheckTree(splitHashes(proof), int64(newer.Number), newer.Root, int64(older.Number), older.Root) != nil {
		return fmt.Errorf("the proof does not show that statement %d extends statement %d", newer.Number, older.Number)
	}
	return nil
}
