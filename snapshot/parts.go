package snapshot

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// MaxParts bounds the number of parts of a snapshot.
const MaxParts = 1 << 16

const partSize = 16 << 10

// Parts returns a number of parts, a power of two, that makes them 8 to 16 KiB
// on average, up to a size of 1 GiB. A single part can have any size: see [Snapshot.Piece].
func (s *Snapshot) Parts() int { return min(1<<bits.Len(uint(s.size/partSize)), MaxParts) }

// partDepth returns the depth of the subtrees that n parts hold.
func partDepth(n int) (depth int, ok bool) {
	return bits.TrailingZeros(uint(n)), 0 < n && n <= MaxParts && n&(n-1) == 0
}

// Part returns part i of n: the entries whose paths start with the bits of i,
// and the proof that those are all. It returns nil if n is not a power of two
// up to [MaxParts], or i is out of range.
func (s *Snapshot) Part(i, n int) []byte {
	p, ok := PrefixOf(i, n)
	if !ok {
		return nil
	}
	return s.Piece(p, math.MaxInt)
}

// An Assembler puts a snapshot together from its parts. They may come in any
// order from any number of untrusted sources, since each is checked alone.
type Assembler struct {
	root     Hash
	subtrees []*node // for each part that has begun to come, its own entries and no others
	have     []bool
	missing  int
	gaps     map[Prefix]*gap // what pieces have left out, until its own piece comes
	made     Snapshot        // the counts so far
	spiller
}

// NewAssembler returns an assembler of the snapshot with the given root, from n
// parts. A wrong n can make a transfer slow, but not wrong.
func NewAssembler(root Hash, n int) (*Assembler, error) { return (*Pager)(nil).NewAssembler(root, n) }

// NewAssembler is [NewAssembler] for one of p's snapshots.
func (p *Pager) NewAssembler(root Hash, n int) (*Assembler, error) {
	if _, ok := partDepth(n); !ok {
		return nil, fmt.Errorf("a snapshot cannot have %d parts: it takes a power of two up to %d", n, MaxParts)
	}
	return &Assembler{root: root, subtrees: make([]*node, n), have: make([]bool, n), missing: n, gaps: map[Prefix]*gap{}, made: *p.Empty()}, nil
}

// Add checks the whole of part i and keeps a copy, unless some of it has been added. An error changes nothing.
func (a *Assembler) Add(i int, part []byte) error {
	p, ok := PrefixOf(i, len(a.have))
	if !ok {
		return errors.New("a part's number is out of range")
	}
	n, err := a.open(p, part)
	if err == nil && !n.runs(func(r *run) bool { return r != nil }) {
		err = errHidden
	}
	if err != nil {
		return fmt.Errorf("bad part %d of a snapshot: %w", i, err)
	}
	if g := a.gapAt(p); g != nil {
		a.fill(g, n)
	}
	return nil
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
