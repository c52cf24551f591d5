package wire

import "halden.example/halden/cosign"

func init() {
	register(22, Datagram, new(Want), Rule{From: Anyone, Size: OnePacket, Work: Transfer, Rate: Rate{Sure: 5, Each: 1000, All: 3000}})
	register(23, Paced, new(Chunk), Rule{From: Anyone, Size: cosign.ChunkSize + OnePacket, Work: Transfer, Rate: Rate{Sure: 50, Each: 1000, All: 10000}})
	register(24, Stream, new(Lack), Rule{From: Anyone, Size: 64, Work: Lookup, Rate: Rate{Sure: 20, Each: 1000, All: 5000}})
}

// MaxWanted bounds the chunks that one [Want] may ask for.
const MaxWanted = 32

// A Packing says how bytes are compressed or, in a question, how the answer's may be. Releases that lack the field send plain bytes.
type Packing = uint64

// The packings.
const (
	Plain Packing = iota
	S2            // one block of the format of that name
)

func codePacking(c *Codec, p *Packing) {
	if c.More(true) {
		Number(c, p)
	}
}

// Want asks for some chunks of a batch.
type Want struct {
	Digest cosign.Digest
	Number uint64 // of the statement that names the batch, or 0 if unknown
	Chunks []int
	Accept Packing
}

func (m *Want) Code(c *Codec) {
	c.Digest(&m.Digest)
	Number(c, &m.Number)
	List(c, &m.Chunks, MaxWanted, func(i *int) { Number(c, i) })
	codePacking(c, &m.Accept)
}

// A Chunk is part of a batch, with the proof that it belongs there.
type Chunk struct {
	Digest cosign.Digest
	Index  int
	Data   []byte
	Proof  []cosign.Hash
	Packed Packing // of Data
}

func (m *Chunk) Code(c *Codec) {
	c.Digest(&m.Digest)
	Number(c, &m.Index)
	c.Bytes(&m.Data, cosign.ChunkSize)
	List(c, &m.Proof, 32, c.Hash)
	codePacking(c, &m.Packed)
}

// Lack answers a [Want] for a batch that the sender does not hold.
type Lack struct{ Digest cosign.Digest }

func (m *Lack) Code(c *Codec) { c.Digest(&m.Digest) }
