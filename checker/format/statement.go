package format

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// Leaf returns the RFC 6962 hash of a leaf.
func Leaf(data []byte) Hash { return Sum([]byte{0}, data) }

func join(left, right Hash) Hash { return Sum([]byte{1}, left[:], right[:]) }

// A Frontier is the right edge of an RFC 6962 tree. The zero value is empty.
type Frontier struct {
	Size   uint64
	Hashes []Hash
}

// Root returns the root of the tree.
func (f Frontier) Root() Hash {
	if len(f.Hashes) == 0 {
		return Sum()
	}
	root := f.Hashes[len(f.Hashes)-1]
	for _, left := range slices.Backward(f.Hashes[:len(f.Hashes)-1]) {
		root = join(left, root)
	}
	return root
}

// Append returns the frontier with one more leaf.
func (f Frontier) Append(leaf Hash) Frontier {
	n := len(f.Hashes)
	for size := f.Size; size&1 == 1; size >>= 1 {
		n--
		leaf = join(f.Hashes[n], leaf)
	}
	return Frontier{f.Size + 1, append(f.Hashes[:n:n], leaf)}
}

func (r *reader) frontier(data []byte) (f Frontier) {
	inner := &reader{rest: data}
	f.Size = binary.BigEndian.Uint64(inner.take(8))
	for range bits.OnesCount64(f.Size) {
		f.Hashes = append(f.Hashes, Hash(inner.take(32)))
	}
	r.require(inner.end() == nil, "the frontier is malformed")
	return f
}

// A Digest names a batch or some changes. The zero value names nothing.
type Digest struct {
	Size int
	Root Hash
}

// DigestOf returns the digest of data.
func DigestOf(data []byte) Digest {
	if len(data) == 0 {
		return Digest{}
	}
	var f Frontier
	for chunk := range slices.Chunk(data, 8192) {
		f = f.Append(Leaf(chunk))
	}
	return Digest{len(data), f.Root()}
}

// A Statement is one leaf of the log.
type Statement struct {
	Origin                    string
	Number                    uint64
	History, Snapshot, Roster Hash
	Batch, Changes            Digest
	Handover                  *Handover
	Limit                     uint64 // 0 without that line
}

// A Handover names the next roster, and who approved it.
type Handover struct {
	Roster               Hash
	Signature, Approvers []byte
}

// ParseStatement checks only the form.
func ParseStatement(data []byte) (*Statement, error) {
	r, s := &reader{rest: data}, new(Statement)
	digest := func(keyword string, most uint64) (d Digest) {
		if r.at(keyword + " ") {
			f := r.fields(keyword, 2)
			d = Digest{int(r.decimal(f[0])), r.hash(f[1])}
			r.require(d.Size >= 1 && uint64(d.Size) <= most, "the size of the %s is out of range", keyword)
		}
		return d
	}
	r.require(len(data) <= 65535, "it is too long")
	r.literal("halden-statement/v1\n")
	s.Origin, s.Number = r.value("origin"), r.decimal(r.value("number"))
	s.History, s.Snapshot, s.Roster = r.hash(r.value("history")), r.hash(r.value("snapshot")), r.hash(r.value("roster"))
	mostBatch := uint64(1 << 28)
	if r.at("limit ") {
		s.Limit = r.decimal(r.value("limit"))
		r.require(s.Limit >= 1<<29 && s.Limit <= 1<<36, "its limit is out of range")
		mostBatch = s.Limit * 5 / 2
	}
	s.Batch, s.Changes = digest("batch", mostBatch), digest("changes", 1<<28)
	if r.more() {
		f := r.fields("handover", 3)
		s.Handover = &Handover{r.hash(f[0]), r.base64(f[1], 48), r.base64(f[2], 0)}
	}
	r.require(s.Number > 0, "its number is 0")
	return s, r.end()
}

// Owns reports whether payload is the statement's.
func (s *Statement) Owns(payload []byte) bool {
	return len(payload) >= s.Batch.Size && DigestOf(payload[:s.Batch.Size]) == s.Batch && DigestOf(payload[s.Batch.Size:]) == s.Changes
}

// ChangesIn returns the changes in a payload that the statement owns.
func (s *Statement) ChangesIn(payload []byte) ([]Change, error) {
	changes, err := ParseChanges(payload[s.Batch.Size:])
	if s.Handover != nil {
		return changes, err
	}
	batch, batchErr := ParseChanges(payload[:s.Batch.Size])
	return append(batch, changes...), errors.Join(batchErr, err)
}
