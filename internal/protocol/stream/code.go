package stream

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// BlockSize is the most that is coded together. It takes 42 of a block's 64 symbols, which leaves room for [ample] parity.
const BlockSize = 42 * wire.SymbolSize

// SureSize is the largest segment that has parity enough for the worst paths: see [shapeOf].
const SureSize = 23 * wire.SymbolSize

// A shape is the geometry of one block, which follows from its segment's size and its own, packed.
type shape struct {
	from, to int // its bytes in the segment
	packed   int // see [wire.Symbol]
	k, n     int // any k of its n symbols give it back
	size     int // of each symbol
}

func divideUp(a, b int) int { return (a + b - 1) / b }

func blocksIn(size int) int { return divideUp(size, BlockSize) }

// shapeOf returns the shape of a block. The blocks of a segment are of equal size.
//
// A block of up to 23 symbols gets 2.5k+5. On the worst paths that promise 5 allows,
// 54% of the symbols arrive, which is then enough 99 times in 100.
func shapeOf(segment, block, packed int) shape {
	each := divideUp(segment, blocksIn(segment))
	s := shape{from: block * each, to: min((block+1)*each, segment), packed: packed}
	s.k = divideUp(s.coded(), wire.SymbolSize)
	s.n, s.size = min(5*s.k/2+5, wire.MaxSymbols), divideUp(s.coded(), s.k)
	return s
}

// shapeIn returns the shape of m's block.
func shapeIn(m *wire.Symbol) shape { return shapeOf(m.Segment.Size, m.Block, m.Packed) }

// coded returns the length of what the symbols are made from.
func (s shape) coded() int { return cmp.Or(s.packed, s.to-s.from) }

// A parity says how many of the symbols of a block of k are dealt, if it has so many.
// The leader keeps the rest for repairs.
type parity func(k int) int

// sure is every symbol.
func sure(int) int { return wire.MaxSymbols }

// ample outlasts a quarter of the forwarders and a tenth of what the rest send.
func ample(k int) int { return k + k/2 + 1 }

// lean is enough 99 times in 100 if 4% are lost: twice what two ordinary hops lose.
func lean(k int) int { return k + k/10 + 2 }

// depth is that of the Merkle tree over the block's symbols.
func (s shape) depth() int { return bits.Len(uint(s.n - 1)) }

// coders holds a reedsolomon.Encoder for each k that has been used.
var coders sync.Map

func (s shape) coder() reedsolomon.Encoder {
	if c, ok := coders.Load(s.k); ok {
		return c.(reedsolomon.Encoder)
	}
	// No two blocks lose the same symbols, so a cache of inverses would only grow.
	c, err := reedsolomon.New(s.k, s.n-s.k, reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		panic(err) // only for a k or an n that shapeOf cannot return
	}
	coders.Store(s.k, c)
	return c
}

// encode returns the symbols of one block of a segment, without their signature, and
// the root of their tree. The first k symbols are the block itself, compressed if that
// makes it shorter.
func encode(d cosign.Digest, segment []byte, block int, pack func(dst, src []byte) []byte) ([]*wire.Symbol, wire.Node) {
	s := shapeOf(d.Size, block, 0)
	data := segment[s.from:s.to]
	if packed := pack(nil, data); len(packed) < len(data) {
		s, data = shapeOf(d.Size, block, len(packed)), packed
	}
	all := make([]byte, s.n*s.size)
	copy(all, data)
	shards := slices.Collect(slices.Chunk(all, s.size))
	if err := s.coder().Encode(shards); err != nil {
		panic(err) // the shards are of the coder's number, and of one size
	}
	// Node i of the tree has the children 2i and 2i+1. Leaves past n are zero.
	leaves := 1 << s.depth()
	tree := make([]wire.Node, 2*leaves)
	for i, shard := range shards {
		tree[leaves+i] = hashLeaf(shard)
	}
	for i := leaves - 1; i > 0; i-- {
		tree[i] = hashPair(tree[2*i], tree[2*i+1])
	}
	symbols := make([]*wire.Symbol, s.n)
	for i, shard := range shards {
		symbols[i] = &wire.Symbol{Segment: d, Block: block, Index: i, Data: shard, Packed: s.packed}
		for at := leaves + i; at > 1; at /= 2 {
			symbols[i].Path = append(symbols[i].Path, tree[at^1])
		}
	}
	return symbols, tree[1]
}

// decode returns the block of which symbols are k different ones, or nil if the authority
// has signed something that does not unpack to the block's length.
func (s shape) decode(symbols []*wire.Symbol) []byte {
	room := decodingRooms.Get().(*[BlockSize]byte)
	defer decodingRooms.Put(room)
	// The first k shards lie side by side there. The coder fills those that are empty.
	shards := make([][]byte, s.n)
	for i := range s.k {
		shards[i] = room[i*s.size:][:0:s.size]
	}
	for _, m := range symbols {
		if m.Index < s.k {
			shards[m.Index] = append(shards[m.Index], m.Data...)
		} else {
			shards[m.Index] = m.Data
		}
	}
	if err := s.coder().ReconstructData(shards); err != nil {
		panic(err) // each symbol has passed wellFormed
	}
	data := room[:s.coded()]
	if s.packed == 0 {
		return slices.Clone(data)
	}
	return unpack(data, s.to-s.from)
}

var decodingRooms = sync.Pool{New: func() any { return new([BlockSize]byte) }}

// wellFormed reports whether m has the place and the size of a symbol of its segment.
func wellFormed(m *wire.Symbol) bool {
	if size := m.Segment.Size; size <= 0 || m.Block < 0 || m.Block >= blocksIn(size) {
		return false
	}
	if m.Packed < 0 || m.Packed >= shapeOf(m.Segment.Size, m.Block, 0).coded() {
		return false
	}
	s := shapeIn(m)
	return m.Index >= 0 && m.Index < s.n && len(m.Data) == s.size && len(m.Path) == s.depth()
}

// rootOf returns the root of the tree that m says it is a leaf of.
func rootOf(m *wire.Symbol) wire.Node {
	node := hashLeaf(m.Data)
	for level, sibling := range m.Path {
		if m.Index>>level&1 == 0 {
			node = hashPair(node, sibling)
		} else {
			node = hashPair(sibling, node)
		}
	}
	return node
}

// A signed size fixes the tree's depth, so leaves and pairs need no prefixes to tell
// them apart. Half a hash is enough, since a forger needs a second preimage.
func hashLeaf(data []byte) wire.Node {
	sum := sha256.Sum256(data)
	return wire.Node(sum[:len(wire.Node{})])
}

func hashPair(left, right wire.Node) wire.Node {
	var pair [2 * len(left)]byte
	copy(pair[copy(pair[:], left[:]):], right[:])
	return hashLeaf(pair[:])
}

// signed returns what the authority signs for the block of m, whose tree has that root.
func signed(origin string, m *wire.Symbol, root wire.Node) []byte {
	text := fmt.Appendf(nil, "halden-block/v1\n%s\n%d %s\n%d\n%d\n%x\n", origin, m.Segment.Size, m.Segment.Root, m.Block, m.Sent, root)
	if m.Packed > 0 {
		text = fmt.Appendf(text, "packed %d\n", m.Packed)
	}
	return text
}
