// Package snapshot holds a zone as a Merkle trie, and defines the changes that
// lead from one snapshot to the next and the proofs that are made from one.
//
// An entry is an owner name with its records in canonical order. Its path is
// the SHA-256 of the name. The hash of the entries that share the first d bits
// of a path is
//
//	32 zero bytes                                     if there are none,
//	SHA-256(0x02 ‖ entry)                             if there is one,
//	SHA-256(0x03 ‖ those with bit d 0 ‖ those with 1) otherwise,
//
// and the root is that hash for d = 0. So the root depends on the records
// alone, not on the order of the changes that made them.
//
// Every proof is the same thing: the trie with the subtrees that do not matter
// replaced by their hashes. To check one is to hash it, and then do to it what
// one would do to the whole. That gives lookups ([CheckLookup]), changes
// ([CheckApply]) and pieces of a transfer ([Assembler]).
//
// A large snapshot can be kept on disk, by a [Pager].
//
// docs/spec-snapshot.md specifies the bytes.
//
// Begin with [Snapshot] and [Change].
package snapshot

import (
	"iter"

	"golang.org/x/mod/sumdb/tlog"
)

// A Hash is a SHA-256 hash.
type Hash = tlog.Hash

// A Snapshot is an immutable set of records. It is safe for concurrent use.
type Snapshot struct {
	root *node
	tally
	paging
	fine bool // see [Snapshot.Fine]
}

// Fine returns s for a series of very small changes. Those leave the names that they touch in shorter runs, which
// saves a fifth of the next one's time, and takes more memory. So it is for a trie that is soon let go.
// No change waits for it to be rebased: its owner calls [Snapshot.Rebased] when there is time.
func (s *Snapshot) Fine() *Snapshot {
	fine := *s
	fine.fine = true
	return &fine
}

// Empty returns the snapshot without records. Its root is all zeros.
func Empty() *Snapshot { return &Snapshot{} }

// measure makes a snapshot of a trie in which nothing is hidden.
func measure(root *node) *Snapshot {
	s := &Snapshot{root: root}
	for r := range s.runs {
		for entries := r.bytes(); len(entries) > 0; {
			entries = s.count(entries, 1)
		}
	}
	return s
}

func (s *Snapshot) runs(yield func(*run) bool) { s.root.runs(yield) }

// Root returns the hash that commits to all of s.
func (s *Snapshot) Root() Hash { return s.root.sum() }

// Len returns the number of names that have records.
func (s *Snapshot) Len() int { return s.names }

// Size returns the size in bytes of the encoded names and records.
func (s *Snapshot) Size() int { return s.size }

// Lookup returns the records of a name in canonical order, or nil.
func (s *Snapshot) Lookup(name Name) []Record {
	records, _ := s.root.find(name)
	return records
}

// First returns the first of a name's records that has a type, and how many have it. It allocates nothing.
func (s *Snapshot) First(name Name, rrtype uint16) (first Record, count int) {
	records, _ := s.root.findEncoded(name)
	for len(records) > 0 {
		r, size := nextRecord(records)
		if r.Type > rrtype {
			break
		}
		if r.Type == rrtype && count == 0 {
			first = r
		}
		if r.Type == rrtype {
			count++
		}
		records = records[size:]
	}
	return first, count
}

// Region returns the hash of a small part of the trie that decides a name's records, without a read from disk once that part has
// been visited. So two snapshots with the same region for a name have the same records for it, and most changes leave most regions alone.
func (s *Snapshot) Region(name Name) Hash {
	k, n := keyOf([]byte(name)), s.root
	for depth := range keptLevels {
		n = n.openHot()
		if !n.isBranch() {
			break
		}
		n = n.child[k.bit(depth)]
	}
	return n.sum()
}

// All yields every name with its records, in the order of the names' hashes.
func (s *Snapshot) All() iter.Seq2[Name, []Record] {
	return func(yield func(Name, []Record) bool) {
		for name, records := range s.entries {
			if !yield(Name(name), decodeRecords(records)) {
				return
			}
		}
	}
}

// Names is like [Snapshot.All], and saves decoding the records.
func (s *Snapshot) Names() iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for name := range s.entries {
			if !yield(Name(name)) {
				return
			}
		}
	}
}

func (s *Snapshot) entries(yield func(name, records []byte) bool) {
	for r := range s.runs {
		for entries := r.bytes(); len(entries) > 0; {
			name, records, rest := nextEntry(entries)
			if entries = rest; !yield(name, records) {
				return
			}
		}
	}
}
