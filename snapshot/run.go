package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// An entry is a leaf of the trie: a name, then its encoded records with their length.
type entry = keyed

// nextEntry cuts the first of some entries that were checked when they arrived.
func nextEntry(entries []byte) (name, records, rest []byte) {
	name = nextName(entries)
	size, at := numberAt(entries, len(name))
	return name, entries[at:][:size:size], entries[at:][size:]
}

// nextName returns the checked name with which data starts.
func nextName(data []byte) []byte {
	n := 1
	for data[n-1] != 0 {
		n += 1 + int(data[n-1])
	}
	return data[:n]
}

// A run is a whole subtree in one piece of memory, without inner hashes. It has a
// mark for each entry, and then the entries in the order of their keys. A mark is
// the start of the entry's key and its place in the run, so that an edit need not
// parse its neighbours or hash their names.
type run []byte

const markSize = 8

var le = binary.LittleEndian

// newRun returns a run of sorted entries that take size bytes.
func newRun(entries []entry, size int) run {
	r, at := make(run, len(entries)*markSize+size), len(entries)*markSize
	for i, e := range entries {
		le.PutUint64(r[i*markSize:], uint64(at)<<32|uint64(e.start))
		at += copy(r[at:], e.data)
	}
	return r
}

func (r run) place(i int) int { return int(le.Uint32(r[i*markSize+4:])) }

func (r run) count() int { return r.place(0) / markSize }

// bytes returns the entries, as they are encoded.
func (r run) bytes() []byte { return r[r.place(0):] }

// from returns the entries from the i'th on.
func (r run) from(i int) keyed { return keyed{le.Uint32(r[i*markSize:]), r[r.place(i):]} }

func (r run) end(i int) int {
	if i+1 == r.count() {
		return len(r)
	}
	return r.place(i + 1)
}

func (r run) appendEntries(dst []entry) []entry {
	dst = slices.Grow(dst, r.count())
	for i := range r.count() {
		dst = append(dst, r[:r.end(i)].from(i))
	}
	return dst
}

// The prefixes differ from those of RFC 6962, so that no node of a snapshot can
// pass for a node of the log.
const (
	leafPrefix   = 2
	branchPrefix = 3
)

// hash defines the trie: it returns the hash of the subtree at depth that holds
// the entries from first up to last. Nobody else may have r yet.
func (r run) hash(first, last, depth int) Hash {
	switch last - first {
	case 0:
		return Hash{}
	case 1:
		// The prefix borrows the byte before the entry, which saves a copy.
		leaf := r[r.place(first)-1 : r.end(first)]
		borrowed := leaf[0]
		leaf[0] = leafPrefix
		hash := sha256.Sum256(leaf)
		leaf[0] = borrowed
		return hash
	}
	middle := first
	for middle < last && r.from(middle).bit(depth) == 0 {
		middle++
	}
	return hashBranch(r.hash(first, middle, depth+1), r.hash(middle, last, depth+1))
}

func hashBranch(left, right Hash) Hash {
	var data [1 + 2*len(left)]byte
	data[0] = branchPrefix
	copy(data[1:], left[:])
	copy(data[1+len(left):], right[:])
	return sha256.Sum256(data[:])
}
