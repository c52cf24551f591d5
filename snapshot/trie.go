package snapshot

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"sort"
)

// A key is the path of a name through the trie, from the highest bit down.
type key [sha256.Size]byte

const keyBits = 8 * sha256.Size

func keyOf(name []byte) key { return sha256.Sum256(name) }

func (k *key) bit(depth int) int { return int(k[depth/8] >> (7 - depth%8) & 1) }

func (k *key) set(depth int) { k[depth/8] |= 0x80 >> (depth % 8) }

// start returns the first 64 bits, which tell nearly any two keys apart.
func (k *key) start() uint64 { return binary.BigEndian.Uint64(k[:]) }

func (k *key) compare(other *key) int {
	switch a, b := k.start(), other.start(); {
	case a < b:
		return -1
	case a > b:
		return 1
	}
	return bytes.Compare(k[:], other[:])
}

// An entry is a name with its records: a leaf of the trie.
type entry struct {
	key  key
	data []byte // the name, then the encoded records with their length
}

// nextEntry cuts the first entry off a run that was checked when it arrived.
func nextEntry(run []byte) (name, records, rest []byte) {
	name = nextName(run)
	size, at := numberAt(run, len(name))
	return name, run[at:][:size:size], run[at:][size:]
}

// nextName returns the checked name with which data starts.
func nextName(data []byte) []byte {
	n := 1
	for data[n-1] != 0 {
		n += 1 + int(data[n-1])
	}
	return data[:n]
}

func appendEntries(dst []entry, run []byte) []entry {
	for len(run) > 0 {
		name, _, rest := nextEntry(run)
		dst = append(dst, entry{keyOf(name), run[:len(run)-len(rest)]})
		run = rest
	}
	return dst
}

// halves splits sorted entries, whose keys agree above depth, by the next bit.
func halves(entries []entry, depth int) (left, right []entry) {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].key.bit(depth) == 1 })
	return entries[:i], entries[i:]
}

// hashEntries defines the trie: it returns the hash of the subtree at depth
// that holds the given sorted entries.
func hashEntries(entries []entry, depth int) Hash {
	switch len(entries) {
	case 0:
		return Hash{}
	case 1:
		return hashLeaf(entries[0].data)
	}
	left, right := halves(entries, depth)
	return hashBranch(hashEntries(left, depth+1), hashEntries(right, depth+1))
}

// The prefixes differ from those of RFC 6962, so that no node of a snapshot can
// pass for a node of the log.
const (
	leafPrefix   = 2
	branchPrefix = 3
)

func hashLeaf(data []byte) Hash {
	var stack [1024]byte // enough for nearly all, without allocating
	return sha256.Sum256(append(append(stack[:0], leafPrefix), data...))
}

func hashBranch(left, right Hash) Hash {
	var data [1 + 2*len(left)]byte
	data[0] = branchPrefix
	copy(data[1:], left[:])
	copy(data[1+len(left):], right[:])
	return sha256.Sum256(data[:])
}

const (
	// runSize is the size up to which a whole subtree is stored as one run. The garbage
	// collector then has a seventh of the objects to visit that a node for each hash would make.
	runSize = 2 << 10
	// Each edit copies and hashes its whole run, and the same names tend to change again.
	// So a few edits leave smaller runs behind, and only runs that small are joined.
	editedRunSize = 640
	fewEdits      = 512
)

// A node is an immutable subtree. It is one of:
//
//   - nil, which is empty;
//   - a run: entries packed in the order of their keys, without inner hashes;
//   - a branch, with children that hold at least two entries between them;
//   - hidden: only a hash, in a trie that came from a proof.
type node struct {
	child [2]*node
	run   []byte
	hash  Hash
}

func (n *node) isBranch() bool { return n != nil && n.child != [2]*node{} }
func (n *node) isHidden() bool { return n != nil && n.run == nil && !n.isBranch() }

// isLeaf reports whether n is a run of one entry.
func (n *node) isLeaf() bool {
	if n == nil || n.run == nil {
		return false
	}
	_, _, rest := nextEntry(n.run)
	return len(rest) == 0
}

func (n *node) sum() Hash {
	if n == nil {
		return Hash{}
	}
	return n.hash
}

func branch(left, right *node) *node {
	return &node{child: [2]*node{left, right}, hash: hashBranch(left.sum(), right.sum())}
}

// build returns the subtree at depth that holds copies of the sorted entries, in
// runs of up to limit bytes.
func build(entries []entry, depth, limit int) *node {
	if len(entries) == 0 {
		return nil
	}
	size := 0
	for _, e := range entries {
		if size += len(e.data); size > limit && len(entries) > 1 {
			left, right := halves(entries, depth)
			return branch(build(left, depth+1, limit), build(right, depth+1, limit))
		}
	}
	run := make([]byte, 0, size)
	for _, e := range entries {
		run = append(run, e.data...)
	}
	return &node{run: run, hash: hashEntries(entries, depth)}
}

// children returns the halves of a branch, or of a run of several entries.
func (n *node) children(depth int) [2]*node {
	if n.isBranch() {
		return n.child
	}
	left, right := halves(appendEntries(nil, n.run), depth)
	return [2]*node{build(left, depth+1, runSize), build(right, depth+1, runSize)}
}

// runs yields the runs under n from left to right, and nil for what is hidden.
// It returns false if it was stopped.
func (n *node) runs(yield func(run []byte) bool) bool {
	if n.isBranch() {
		return n.child[0].runs(yield) && n.child[1].runs(yield)
	}
	return n == nil || yield(n.run)
}

// find returns the records of a name. ok is false if its path is hidden.
func (n *node) find(name Name) (records []Record, ok bool) {
	k := keyOf([]byte(name))
	for depth := 0; n.isBranch(); depth++ {
		n = n.child[k.bit(depth)]
	}
	if n == nil {
		return nil, true
	}
	for run := n.run; len(run) > 0; {
		owner, data, rest := nextEntry(run)
		if string(owner) == string(name) {
			return decodeRecords(data), true
		}
		run = rest
	}
	return nil, !n.isHidden()
}
