package wire

import (
	"crypto/ed25519"

	"halden.example/halden/cosign"
)

func init() {
	register(20, Datagram, new(Offer), Rule{From: Replicas, Size: 64, Work: Lookup})
	register(21, Datagram, new(Have), Rule{From: Witnesses, Size: 64, Work: Lookup, Rate: Rate{Sure: 2, Each: 50, All: 1000}})
	register(25, Datagram, new(Symbol), Rule{From: Anyone, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 500, Each: 5000, All: 10000}})
	register(26, Datagram, new(Repair), Rule{From: Witnesses, Size: OnePacket, Work: Transfer, Rate: Rate{Sure: 10, Each: 100, All: 2000}})
	register(27, Datagram, new(AskWhole), Rule{From: Replicas, Size: 64, Work: Lookup})
	register(28, Datagram, new(Whole), Rule{From: Witnesses, Size: 64, Work: Lookup, Rate: Rate{Sure: 2, Each: 50, All: 2000}})
	register(29, Paced, new(Deal), Rule{From: Replicas, Size: 32 << 10, Work: Transfer})
	register(30, Datagram, new(Dealt), Rule{From: Replicas, Size: 16, Work: Lookup})
}

const (
	// SymbolSize is the most data in a [Symbol]: what its other fields leave of
	// [OnePacket], rounded down to the 16 bytes that are coded at a time.
	SymbolSize = 944
	// SymbolPacket is what the largest takes on a link, with IPv6, UDP and the seal.
	SymbolPacket = 1280
	// MaxSymbols bounds the symbols of one block, so that a [Gap] lists them in one number.
	MaxSymbols = 64
	// MaxStreamGroup bounds the witnesses that pass symbols on to one another.
	MaxStreamGroup = 128
	// MaxExpected bounds the symbols that a witness takes from others beyond their rates. For each that the leader
	// deals to it, it expects one from each other member of its group.
	MaxExpected = 4096
	// MaxGaps is as many as fit in [OnePacket].
	MaxGaps = 64
	// MaxCards bounds the symbols of a [Deal]. At a loss of 1%, one in 200 of that size is lost.
	MaxCards = 8
	// MaxParts bounds the segments that one [Proposal] lists.
	MaxParts = 8
)

// FirstColumns is the first version in which a block may be packed in columns. An older witness cannot unpack it.
const FirstColumns = 9

// FirstDeals is the first version with [Deal].
const FirstDeals = 9

// A Node is a node of the Merkle tree over a block's symbols.
type Node [16]byte

// A Symbol is one packet's worth of an erasure-coded block of a segment. It proves by
// itself that the authority made it.
type Symbol struct {
	Segment      cosign.Digest
	Block, Index int
	Data         []byte
	Path         []Node // from the leaf of Data up to the block's root

	// The authority signs Segment, Block, Sent, Packed and that root.
	Sent      int64 // Unix milliseconds
	Signature [ed25519.SignatureSize]byte

	Pass bool // the leader wants the receiver to pass it on to its group

	// Packed is the length of the block as it was compressed and coded, or 0 if it was
	// coded as it is. Version 5 lacks it.
	Packed int
}

func (m *Symbol) Code(c *Codec) {
	c.Digest(&m.Segment)
	Number(c, &m.Block)
	Number(c, &m.Index)
	c.Bytes(&m.Data, SymbolSize)
	List(c, &m.Path, 6, func(n *Node) { c.Fixed(n[:]) })
	Number(c, &m.Sent)
	c.Fixed(m.Signature[:])
	c.Bool(&m.Pass)
	if !c.decoding || len(c.data) > 0 {
		Number(c, &m.Packed)
	}
}

// A Deal asks a standby to send some symbols of a batch in the leader's place.
type Deal struct {
	Roster cosign.Hash
	Serial uint64
	Cards  []Card
}

// A Card is a symbol, and the witnesses that are to get it.
type Card struct {
	Symbol Symbol
	To     []int // by their indexes in the roster
}

func (m *Deal) Code(c *Codec) {
	c.Hash(&m.Roster)
	Number(c, &m.Serial)
	List(c, &m.Cards, MaxCards, func(card *Card) {
		card.Symbol.Code(c)
		List(c, &card.To, MaxWitnesses/MaxStreamGroup, func(i *int) { Number(c, i) })
	})
}

// Dealt answers a [Deal] once its symbols have left.
type Dealt struct{ Serial uint64 }

func (m *Dealt) Code(c *Codec) { Number(c, &m.Serial) }

// Repair asks for more symbols of a segment. One without gaps is a greeting.
type Repair struct {
	Segment cosign.Digest
	Gaps    []Gap
}

// A Gap is a block of which the sender has too few symbols.
type Gap struct {
	Block int
	Have  uint64 // bit i is set if it has symbol i
}

func (m *Repair) Code(c *Codec) {
	c.Digest(&m.Segment)
	List(c, &m.Gaps, MaxGaps, func(g *Gap) {
		Number(c, &g.Block)
		Number(c, &g.Have)
	})
}

// AskWhole asks a witness to send [Whole] once it has all of a segment.
type AskWhole struct{ Segment cosign.Digest }

func (m *AskWhole) Code(c *Codec) { c.Digest(&m.Segment) }

// Whole answers [AskWhole].
type Whole struct{ Segment cosign.Digest }

func (m *Whole) Code(c *Codec) { c.Digest(&m.Segment) }

// An Offer tells a witness of a batch that a statement is going to name.
type Offer struct {
	Batch cosign.Digest
	Sent  int // so many of its first blocks should have arrived by now
}

func (m *Offer) Code(c *Codec) {
	c.Digest(&m.Batch)
	Number(c, &m.Sent)
}

// Have answers an [Offer], and is sent again when Kept becomes true.
type Have struct {
	Batch  cosign.Digest
	Blocks int  // how many the sender has
	Kept   bool // it has applied the whole batch, and synced it to its disk
	// Unaided is how many of those blocks it did not have to ask for. Version 6 lacks it.
	Unaided int
}

func (m *Have) Code(c *Codec) {
	c.Digest(&m.Batch)
	Number(c, &m.Blocks)
	c.Bool(&m.Kept)
	if !c.decoding || len(c.data) > 0 {
		Number(c, &m.Unaided)
	}
}
