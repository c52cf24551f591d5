package wire

import "halden.example/halden/cosign"

func init() {
	// The bytes of the answers have a budget of their own, in package catchup. An answer
	// that matches no open question is dropped unread. 2,000 answers are more than that budget.
	askRate, answerRate := Rate{Sure: 2, Each: 500, All: 2000}, Rate{Sure: 20, Each: 1000, All: 5000}
	register(40, Stream, new(AskEntries), Rule{From: Anyone, Size: 64, Work: Transfer, Rate: askRate})
	register(41, Bulk, new(Entries), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: answerRate})
	register(42, Stream, new(AskCertificates), Rule{From: Anyone, Size: 64, Work: Transfer, Rate: askRate})
	register(43, Bulk, new(Certificates), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: answerRate})
	register(44, Stream, new(AskAnchor), Rule{From: Anyone, Size: 64, Work: Transfer, Rate: askRate})
	register(45, Stream, new(Anchor), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: answerRate})
	register(46, Stream, new(AskPart), Rule{From: Anyone, Size: 128, Work: Transfer, Rate: askRate})
	register(47, Bulk, new(Part), Rule{From: Anyone, Size: MaxSize, Work: Transfer, Rate: answerRate})
	register(48, Stream, new(Unavailable), Rule{From: Anyone, Size: 32, Work: Lookup, Rate: answerRate})
	// Only the last shard of an answer that was asked for takes a pairing. 12,000 a second fill a witness's link.
	register(49, Datagram, new(Shard), Rule{From: Anyone, Size: OnePacket, Work: Lookup, Rate: Rate{Sure: 20, Each: 4000, All: 12_000}})
}

// Limits on the messages for catching up.
const (
	MaxEntries      = 64
	MaxCertificates = 8
	MaxFrontier     = 8 + 64*len(cosign.Hash{})
)

// A Call ties an answer to its request.
type Call struct {
	ID   uint32
	Head uint64 // the newest number that the sender has, or says that it has
}

func (call *Call) code(c *Codec) {
	Number(c, &call.ID)
	Number(c, &call.Head)
}

// Header returns the call of the message that embeds it.
func (call *Call) Header() *Call { return call }

// AskEntries asks for a run of published statements. The answer may be shorter.
type AskEntries struct {
	Call
	First uint64
	Count int
	// Old says that the run is below the asker's head. It is then verified from
	// its end, so a short answer drops entries from the start.
	Old bool
	// Sharded asks for the answer in [Shard]s, and with payloads of any size that fits. Version 5 ignores it.
	Sharded bool
}

func (m *AskEntries) Code(c *Codec) {
	m.Call.code(c)
	Number(c, &m.First)
	Number(c, &m.Count)
	c.Bool(&m.Old)
	if !c.decoding || len(c.data) > 0 {
		c.Bool(&m.Sharded)
	}
}

// An Entry is a statement and its payload. A large payload is left out, to be
// fetched in chunks.
type Entry struct{ Statement, Payload []byte }

// Entries answers [AskEntries]. A run never goes on past a handover, unless it is old.
type Entries struct {
	Call
	Before      []byte // the frontier before the first entry
	List        []Entry
	Certificate []byte // of the last entry; an old run may come without
}

func (m *Entries) Code(c *Codec) {
	m.Call.code(c)
	c.Bytes(&m.Before, MaxFrontier)
	List(c, &m.List, MaxEntries, func(e *Entry) {
		c.Bytes(&e.Statement, MaxStatement)
		c.Bytes(&e.Payload, MaxSharded)
	})
	c.Bytes(&m.Certificate, MaxCertificate)
}

// The size of a [Shard], and of the largest answer that can be sent in 256 of them.
const (
	ShardSize  = 1088
	MaxSharded = 168 * ShardSize
)

// A Shard is one packet of [Entries], or of a [Part], under an erasure code.
type Shard struct {
	ID          uint32 // of the call
	Size, Index int    // the bytes of the whole answer, and this shard's place in the code
	Data        [ShardSize]byte
}

func (m *Shard) Code(c *Codec) {
	Number(c, &m.ID)
	Number(c, &m.Size)
	Number(c, &m.Index)
	c.Fixed(m.Data[:])
}

// AskCertificates asks for the certificates of a run of statements.
type AskCertificates struct {
	Call
	First uint64
	Count int
}

func (m *AskCertificates) Code(c *Codec) {
	m.Call.code(c)
	Number(c, &m.First)
	Number(c, &m.Count)
}

// Certificates answers [AskCertificates] with those that the sender has, in order.
type Certificates struct {
	Call
	List [][]byte
}

func (m *Certificates) Code(c *Codec) {
	m.Call.code(c)
	List(c, &m.List, MaxCertificates, func(v *[]byte) { c.Bytes(v, MaxCertificate) })
}

// AskAnchor asks for the newest statement that a generation of the roster has
// signed: the sender's head, or else the handover that retired that generation.
type AskAnchor struct {
	Call
	Generation uint64
	From       uint64 // the size of the log that the asker has verified
}

func (m *AskAnchor) Code(c *Codec) {
	m.Call.code(c)
	Number(c, &m.Generation)
	Number(c, &m.From)
}

// An Anchor answers [AskAnchor].
type Anchor struct {
	Call
	Before      []byte // the frontier before the statement
	Statement   []byte
	Certificate []byte
	Proof       []cosign.Hash // that this log extends the asker's
	Parts       int           // of the statement's snapshot; 0 if the sender no longer has it
}

func (m *Anchor) Code(c *Codec) {
	m.Call.code(c)
	c.Bytes(&m.Before, MaxFrontier)
	c.Bytes(&m.Statement, MaxStatement)
	c.Bytes(&m.Certificate, MaxCertificate)
	List(c, &m.Proof, 2*64, c.Hash)
	Number(c, &m.Parts)
}

// AskPart asks for one of so many parts of the snapshot after a recent statement.
type AskPart struct {
	Call
	Number       uint64
	Index, Parts int
	Accept       Packing
	// Piece asks only for a first piece of the subtree, within that part, whose paths start with so many Bits of Path.
	// An earlier release ignores that, and answers for the whole part.
	Piece bool
	Bits  int
	Path  cosign.Hash
	// Sharded asks for the answer in [Shard]s. An earlier release ignores it.
	Sharded bool
}

func (m *AskPart) Code(c *Codec) {
	m.Call.code(c)
	Number(c, &m.Number)
	Number(c, &m.Index)
	Number(c, &m.Parts)
	codePacking(c, &m.Accept)
	if c.More(true) {
		c.Bool(&m.Piece)
		Number(c, &m.Bits)
		c.Hash(&m.Path)
	}
	if c.More(m.Sharded) {
		c.Bool(&m.Sharded)
	}
}

// MaxPart bounds a part. A larger one has to be asked for in pieces.
const MaxPart = MaxSize - 64

// A Part answers [AskPart].
type Part struct {
	Call
	Data   []byte  // empty if it would be over MaxPart
	Packed Packing // of Data
}

func (m *Part) Code(c *Codec) {
	m.Call.code(c)
	c.Bytes(&m.Data, MaxPart)
	codePacking(c, &m.Packed)
}

// Unavailable answers a request for what the sender lacks or cannot afford now.
type Unavailable struct {
	Call
	Busy bool
}

func (m *Unavailable) Code(c *Codec) {
	m.Call.code(c)
	c.Bool(&m.Busy)
}
