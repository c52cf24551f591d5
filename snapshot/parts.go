package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
)

// MaxParts bounds the number of parts of a snapshot.
const MaxParts = 1 << 16

const partSize = 16 << 10

// Parts returns a number of parts, a power of two, that makes them 8 to 16 KiB
// on average. Single parts can be a few times larger.
func (s *Snapshot) Parts() int { return min(1<<bits.Len(uint(s.size/partSize)), MaxParts) }

// partDepth returns the depth of the subtrees that n parts hold.
func partDepth(n int) (depth int, ok bool) {
	return bits.TrailingZeros(uint(n)), 0 < n && n <= MaxParts && n&(n-1) == 0
}

// Part returns part i of n: the entries whose paths start with the bits of i,
// and the proof that those are all. It returns nil if n is not a power of two
// up to [MaxParts], or i is out of range.
func (s *Snapshot) Part(i, n int) []byte {
	depth, ok := partDepth(n)
	if !ok || i < 0 || i >= n {
		return nil
	}
	var part bytes.Buffer
	writePart(&part, s.root, i, depth)
	return part.Bytes()
}

func writePart(w sink, n *node, i, levels int) {
	if n = n.open(); levels == 0 || !n.isBranch() {
		writeWhole(w, n)
		return
	}
	w.WriteByte(tagBranch)
	for side, child := range n.child {
		if side == i>>(levels-1)&1 {
			writePart(w, child, i, levels-1)
		} else {
			writeHidden(w, child)
		}
	}
}

// An Assembler puts a snapshot together from its parts. They may come in any
// order from any number of untrusted sources, since each is checked alone.
type Assembler struct {
	root     Hash
	subtrees []*node // for each part that has come, its own entries and no others
	have     []bool
	missing  int
	made     Snapshot // the counts so far
}

// NewAssembler returns an assembler of the snapshot with the given root, from n
// parts. A wrong n can make a transfer slow, but not wrong.
func NewAssembler(root Hash, n int) (*Assembler, error) { return (*Pager)(nil).NewAssembler(root, n) }

// NewAssembler is [NewAssembler] for one of p's snapshots.
func (p *Pager) NewAssembler(root Hash, n int) (*Assembler, error) {
	if _, ok := partDepth(n); !ok {
		return nil, fmt.Errorf("a snapshot cannot have %d parts: it takes a power of two up to %d", n, MaxParts)
	}
	return &Assembler{root: root, subtrees: make([]*node, n), have: make([]bool, n), missing: n, made: *p.Empty()}, nil
}

// Add checks part i and keeps a copy. An error changes nothing.
func (a *Assembler) Add(i int, part []byte) error {
	if i < 0 || i >= len(a.have) {
		return errors.New("a part's number is out of range")
	}
	n, err := open(a.root, part)
	if err != nil {
		return fmt.Errorf("bad part %d of a snapshot: %w", i, err)
	}
	levels, _ := partDepth(len(a.have))
	for depth := 0; depth < levels && n != nil && !n.isHidden(); depth++ {
		n = n.children(depth)[i>>(levels-1-depth)&1]
	}
	if !n.runs(func(r *run) bool { return r != nil }) {
		return fmt.Errorf("bad part %d of a snapshot: %w", i, errHidden)
	}
	if !a.have[i] {
		a.subtrees[i], a.have[i] = a.keep(n, levels), true
		a.missing--
	}
	return nil
}

// keep counts a part's subtree, and returns it paged if the snapshot has turned out to be large.
func (a *Assembler) keep(n *node, depth int) *node {
	s, counts := &a.made, measure(n).tally
	if s.add(counts, 1); n != nil && s.Large() {
		if paged, err := s.pager.write(s.pager.store.Spill(), n, depth); err == nil {
			s.paged, s.loose = true, s.loose+4*nodeBytes
			return paged
		}
	}
	s.loose += counts.size + markSize*counts.names
	return n
}

// Has reports whether part i has been added.
func (a *Assembler) Has(i int) bool { return 0 <= i && i < len(a.have) && a.have[i] }

// Missing returns the number of parts that have not been added.
func (a *Assembler) Missing() int { return a.missing }

// Snapshot returns the snapshot, or nil while parts are missing.
func (a *Assembler) Snapshot() *Snapshot {
	if a.missing > 0 {
		return nil
	}
	whole := applier{Snapshot: a.made, runSize: runSize}
	whole.root = whole.fold(a.subtrees, 0)
	return whole.finish()
}

// fold returns the subtree at depth that has those, a power of two in number, below it.
func (a *applier) fold(subtrees []*node, depth int) *node {
	if len(subtrees) == 1 {
		return subtrees[0]
	}
	half := len(subtrees) / 2
	return a.join(a.fold(subtrees[:half], depth+1), a.fold(subtrees[half:], depth+1), depth)
}
