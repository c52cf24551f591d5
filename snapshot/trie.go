package snapshot

import (
	"encoding/binary"
	"slices"
	"sort"
)

const (
	// runSize is the size up to which a whole subtree is stored as one run. The garbage
	// collector then has a seventh of the objects to visit that a node for each hash would make.
	runSize = 2 << 10
	// Each edit copies and hashes its whole run, and the same names tend to change again.
	// So a few edits leave smaller runs behind, and only runs that small are joined.
	// Edits are few if they touch up to fewEdits names. So are those of a busy second, which
	// touch up to busyEdits, unless that is over half of the zone.
	editedRunSize = 640
	fewEdits      = 2048
	busyEdits     = shardAbove
	// Those are smaller still in a [Snapshot.Fine].
	fineRunSize, fineEdits = 128, 8
)

// A node is an immutable subtree. It is one of:
//
//   - nil, which is empty;
//   - a run;
//   - a branch, with children that hold at least two entries between them;
//   - hidden: only a hash, in a trie that came from a proof;
//   - paged: a hash and a page, which [node.open] makes a run or a branch of.
type node struct {
	child [2]*node
	run   *run // not a slice, so that a branch fits one line of the cache
	page  *page
	hash  Hash
}

func (n *node) isBranch() bool { return n != nil && n.child != [2]*node{} }
func (n *node) isHidden() bool { return n != nil && n.run == nil && n.page == nil && !n.isBranch() }
func (n *node) isRun() bool    { return n != nil && n.run != nil }

// isLeaf reports whether n is a run of one entry.
func (n *node) isLeaf() bool { return n.isRun() && n.run.count() == 1 }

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
			half := buildHalves(entries, depth, limit)
			return branch(half[0], half[1])
		}
	}
	r := newRun(entries, size)
	return runNode(r, r.hash(0, len(entries), depth))
}

func runNode(r run, hash Hash) *node {
	both := &struct { // one allocation
		node
		entries run
	}{entries: r}
	both.run, both.hash = &both.entries, hash
	return &both.node
}

// clone returns n in new memory.
func (n *node) clone() *node {
	switch {
	case n == nil || n.isHidden():
		return n
	case n.isBranch():
		return &node{child: [2]*node{n.child[0].clone(), n.child[1].clone()}, hash: n.hash}
	}
	return runNode(slices.Clone(*n.run), n.hash)
}

// buildHalves returns the children of what [build] would.
func buildHalves(entries []entry, depth, limit int) [2]*node {
	i := sort.Search(len(entries), func(i int) bool { return entries[i].bit(depth) == 1 })
	return [2]*node{build(entries[:i], depth+1, limit), build(entries[i:], depth+1, limit)}
}

// children returns the halves of a branch, or of a run of several entries.
func (n *node) children(depth int) [2]*node {
	if n.isBranch() {
		return n.child
	}
	return buildHalves(n.run.appendEntries(nil), depth, runSize)
}

// runs yields the runs under n from left to right, and nil for what is hidden.
// It returns false if it was stopped.
func (n *node) runs(yield func(*run) bool) bool {
	// Many callers want only the first name, so the way to it is kept.
	if n = n.openHot(); n.isBranch() {
		return n.child[0].runs(yield) && n.child[1].laterRuns(yield)
	}
	return n == nil || yield(n.run)
}

func (n *node) laterRuns(yield func(*run) bool) bool {
	if n = n.open(); n.isBranch() {
		return n.child[0].laterRuns(yield) && n.child[1].laterRuns(yield)
	}
	return n == nil || yield(n.run)
}

// find returns the records of a name. ok is false if its path is hidden.
func (n *node) find(name Name) (records []Record, ok bool) {
	encoded, ok := n.findEncoded(name)
	return decodeRecords(encoded), ok
}

// findEncoded is [node.find] without the decoding.
func (n *node) findEncoded(name Name) (records []byte, ok bool) {
	k := keyOf([]byte(name))
	n = n.openHot()
	for depth := 0; n.isBranch(); depth++ {
		n = n.child[k.bit(depth)].openHot()
	}
	if n.isHidden() {
		return nil, false
	}
	return n.recordsOf(name, &k), true
}

// recordsOf returns the encoded records that a run, or an empty subtree, has for a name with that key.
func (n *node) recordsOf(name Name, k *key) []byte {
	if n == nil {
		return nil
	}
	start := binary.BigEndian.Uint32(k[:])
	for i := range n.run.count() {
		if e := n.run.from(i); e.start == start && string(e.name()) == string(name) {
			_, data, _ := nextEntry(e.data)
			return data
		}
	}
	return nil
}
