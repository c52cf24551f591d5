package snapshot

import (
	"bytes"
	"errors"
	"fmt"
)

// PieceSize is the bytes of entries after which a piece may be cut short. Nothing bounds a part: a zone can have
// more bytes than [MaxParts] messages, and whoever chooses names can choose the first bits of their paths.
const PieceSize = 64 << 10

// A Prefix names a subtree, by the first bits of its paths. The other bits are zero.
type Prefix struct {
	Path Hash
	Bits int
}

// PrefixOf returns the prefix of part i of n. It reports false unless n is a power of two up to [MaxParts], and i below it.
func PrefixOf(i, n int) (p Prefix, ok bool) {
	depth, ok := partDepth(n)
	if !ok || i < 0 || i >= n {
		return p, false
	}
	for p.Bits < depth {
		p = p.child(i >> (depth - 1 - p.Bits) & 1)
	}
	return p, true
}

func (p Prefix) bit(depth int) int { return (*key)(&p.Path).bit(depth) }

func (p Prefix) child(side int) Prefix {
	if side == 1 {
		(*key)(&p.Path).set(p.Bits)
	}
	p.Bits++
	return p
}

// Piece returns the entries that have a prefix, from left to right, with the proof that none is left out. Once
// they take so many bytes, it gives only the hashes of the subtrees that remain. It returns nil if p is longer than a path.
func (s *Snapshot) Piece(p Prefix, size int) []byte {
	if p.Bits < 0 || p.Bits > keyBits {
		return nil
	}
	w := pieceWriter{prefix: p, room: size}
	w.subtree(s.root, 0)
	return w.Bytes()
}

type pieceWriter struct {
	bytes.Buffer
	prefix Prefix
	room   int // for entries
}

func (w *pieceWriter) subtree(n *node, depth int) {
	if n == nil || w.room <= 0 {
		writeHidden(w, n)
		return
	}
	if n = n.open(); n.isRun() {
		writeRun(w, n.run.bytes())
		w.room -= len(n.run.bytes())
		return
	}
	w.WriteByte(tagBranch)
	for side, child := range n.child {
		if depth >= w.prefix.Bits || side == w.prefix.bit(depth) {
			w.subtree(child, depth+1)
		} else {
			writeHidden(w, child)
		}
	}
}

// A gap is a subtree of which an [Assembler] lacks all or some.
type gap struct {
	Prefix
	part   int    // in which it lies
	slot   **node // where it goes
	parent *gap   // whose piece has left it out; nil for a whole part
	open   int    // the gaps that its own piece has left, and that are not closed
	loose  int    // the bytes of memory that it takes so far
}

var errCutEarly = errors.New("it is cut short too early")

// AddPiece checks a piece and keeps a copy. p is that of a part, or one that an earlier call has returned: the
// prefixes of what its piece has left out. A part has been added once all those have. An error changes nothing.
func (a *Assembler) AddPiece(p Prefix, piece []byte) (rest []Prefix, err error) {
	g := a.gapAt(p)
	if g == nil {
		return nil, errors.New("a piece of a snapshot is not one that is missing")
	}
	n, err := a.open(p, piece)
	if err == nil && !new(cut).allows(n) {
		err = errCutEarly
	}
	if err != nil {
		return nil, fmt.Errorf("bad piece of part %d of a snapshot: %w", g.part, err)
	}
	return a.fill(g, n), nil
}

// gapAt returns the gap whose piece has that prefix, or nil unless that is missing.
func (a *Assembler) gapAt(p Prefix) *gap {
	if levels, _ := partDepth(len(a.have)); p.Bits != levels {
		return a.gaps[p]
	}
	i := 0
	for depth := range p.Bits {
		i = 2*i + p.bit(depth)
	}
	if a.have[i] || a.subtrees[i] != nil {
		return nil
	}
	return &gap{Prefix: p, part: i, slot: &a.subtrees[i]}
}

// open checks a trie against the root, and returns its subtree at a prefix, or the hidden one above that.
func (a *Assembler) open(p Prefix, trie []byte) (*node, error) {
	n, err := open(a.root, trie)
	for depth := 0; depth < p.Bits && n != nil && !n.isHidden(); depth++ {
		n = n.children(depth)[p.bit(depth)]
	}
	return n, err
}

// A cut follows a piece from left to right. Without its rule, a sender could turn one piece into thousands of tiny ones.
type cut struct {
	shown int // bytes of entries
	made  bool
}

// allows reports whether nothing is hidden before [PieceSize] bytes of entries, and all that follows the first hidden subtree is.
func (c *cut) allows(n *node) bool {
	switch {
	case n == nil:
		return true
	case n.isHidden():
		c.made = true
		return c.shown >= PieceSize
	case n.isRun():
		c.shown += len(n.run.bytes())
		return !c.made
	}
	return !c.made && c.allows(n.child[0]) && c.allows(n.child[1])
}

// fill puts a checked subtree in its gap, and returns the gaps that it has itself.
func (a *Assembler) fill(g *gap, n *node) (rest []Prefix) {
	var survey func(slot **node, p Prefix)
	survey = func(slot **node, p Prefix) {
		switch n := *slot; {
		case n.isHidden():
			a.gaps[p], rest = &gap{Prefix: p, part: g.part, slot: slot, parent: g}, append(rest, p)
		case n.isBranch():
			survey(&n.child[0], p.child(0))
			survey(&n.child[1], p.child(1))
		case n.isRun():
			counts := measure(n).tally
			a.made.add(counts, 1)
			g.loose += counts.size + markSize*counts.names
		}
	}
	delete(a.gaps, g.Prefix)
	*g.slot = n
	survey(g.slot, g.Prefix)
	if a.made.loose, g.open = a.made.loose+g.loose, len(rest); g.open == 0 {
		a.close(g)
	}
	return rest
}

// close is for a gap of which nothing is missing. It goes into pages if the snapshot has turned out to be large.
func (a *Assembler) close(g *gap) {
	if s := &a.made; *g.slot != nil && s.Large() {
		if paged, err := a.spill(s, *g.slot, g.Bits); err == nil {
			s.loose += 4*nodeBytes - g.loose
			*g.slot, g.loose = paged, 4*nodeBytes
		}
	}
	if g.parent == nil {
		a.have[g.part] = true
		a.missing--
		return
	}
	g.parent.loose += g.loose
	if g.parent.open--; g.parent.open == 0 {
		a.close(g.parent)
	}
}
