package wire

import (
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(1, Paced, new(Proposal), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(2, Datagram, new(Piece), Rule{From: Witnesses, Size: 128, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 50000}})
	register(3, Datagram, new(Published), Rule{From: Anyone, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(4, Datagram, new(Held), Rule{From: Witnesses, Size: 16, Work: Lookup, Rate: Rate{Sure: 50, Each: 500, All: 5000}})
	register(5, Datagram, new(AskPending), Rule{From: Anyone, Size: 128, Work: Transfer, Rate: Rate{Sure: 2, Each: 20, All: 500}, Detour: Seek})
	register(6, Datagram, new(Pending), Rule{From: Witnesses, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 2, Each: 20, All: 5000}, Detour: Follow})
}

// MaxInline bounds the changes that ride in a proposal.
const MaxInline = 64 << 10

// A Proposal asks a witness to sign. If the statement names a batch, that has
// been offered beforehand.
type Proposal struct {
	Stamp     cosign.Stamp
	Statement []byte
	// What the statement's changes line names is the segments Parts, which the stream has
	// carried ahead, and then Changes. The stamp covers neither, but that line checks both.
	Parts   []cosign.Digest
	Changes []byte
	// Group, from the leader, makes the receiver a relay of those roster indices for this round.
	Group []int
}

func (m *Proposal) Code(c *Codec) {
	c.Stamp(&m.Stamp)
	c.Bytes(&m.Statement, MaxStatement)
	List(c, &m.Parts, MaxParts, c.Digest)
	c.Bytes(&m.Changes, MaxInline)
	c.group(&m.Group)
}

// A Round is one attempt to certify a statement. Pieces from different rounds
// sign different times, and cannot be added.
type Round struct {
	Number uint64
	Time   int64
	// Tag is the start of the stamp's signature. Without it, an authority that
	// stamps two statements alike could make honest pieces look wrong.
	Tag [8]byte
}

// RoundOf returns the round that a stamp begins.
func RoundOf(s *cosign.Stamp) Round {
	return Round{s.Number, s.Time, [8]byte(s.Signature[:8])}
}

func (r *Round) code(c *Codec) {
	Number(c, &r.Number)
	Number(c, &r.Time)
	c.Fixed(r.Tag[:])
}

// A Piece is the sender's own signature, in answer to a [Proposal].
type Piece struct {
	Round     Round
	Signature cosign.Signature
}

func (m *Piece) Code(c *Codec) {
	m.Round.code(c)
	c.Fixed(m.Signature[:])
}

// Published carries a certificate: down the tree, or to whoever proposed or
// asked for a number that has one already.
type Published struct {
	Relay       bool // the leader wants the receiver to carry it to its group
	Certificate []byte
	Hold        bool // the leader waits for [Held] before it serves the certificate
	// Earlier are the certificates just before it that the leader waits for as well.
	Earlier [][]byte
}

func (m *Published) Code(c *Codec) {
	c.Bytes(&m.Certificate, MaxCertificate)
	c.Bool(&m.Hold)
	c.Bool(&m.Relay)
	List(c, &m.Earlier, cosign.Window, func(earlier *[]byte) { c.Bytes(earlier, MaxCertificate) })
}

// Held says that statement Number and a certificate of it are on the sender's disk.
type Held struct{ Number uint64 }

func (m *Held) Code(c *Codec) { Number(c, &m.Number) }

// AskPending asks a witness what it has signed that may not be certified yet.
// A witness asks when it starts, and a replica to learn the time and whether the log moves.
type AskPending struct {
	Nonce     uint64
	Published uint64 // the asker needs nothing up to this number, not even the certificate
	// Uptime is how long the asker has been running. The answer repeats it.
	Uptime time.Duration
	// Term is that of a leader of version 6, which wants the drafts too. It is 0 from anyone else.
	Term uint64
	// Recall asks for the notice that the receiver keeps of the asker.
	Recall bool
	// Notice, unless it is zero, is the asker's. The answer waits until that is on disk.
	Notice Notice
}

func (m *AskPending) Code(c *Codec) {
	Number(c, &m.Nonce)
	Number(c, &m.Published)
	Number(c, &m.Uptime)
	Number(c, &m.Term)
	if c.More(m.Recall || m.Notice.Number != 0) {
		c.Bool(&m.Recall)
		if c.More(m.Notice.Number != 0) {
			m.Notice.Code(c)
		}
	}
}

// MaxPending bounds the proposals in a [Pending]. It is many windows, because a
// power cut can take certificates from a witness, but never what it signed.
const MaxPending = 32 * cosign.Window

// Pending answers [AskPending].
type Pending struct {
	Nonce       uint64
	Uptime      time.Duration // from the question
	Wall        int64         // the sender's clock, in Unix milliseconds
	Certificate []byte        // of its head, unless the asker needs none
	// Signed lists what it has signed past that certificate, and valid proposals
	// that it has seen conflict there, lowest first. Changes may be left out: they
	// can be fetched by the digests in each statement.
	Signed []Proposal
	// Drafts and Escrow are for a leader of version 6: what it keeps past that certificate, and whether it holds orders.
	Drafts []Draft
	Escrow bool
	// Promised is for a replica: the ballot that the sender has promised, or zero.
	Promised Warrant
	// Notice is the one that the sender keeps of the asker, or zero.
	Notice Notice
}

func (m *Pending) Code(c *Codec) {
	Number(c, &m.Nonce)
	Number(c, &m.Uptime)
	Number(c, &m.Wall)
	c.Bytes(&m.Certificate, MaxCertificate)
	List(c, &m.Signed, MaxPending, func(p *Proposal) { p.Code(c) })
	List(c, &m.Drafts, MaxDrafts, func(d *Draft) { d.code(c) })
	c.Bool(&m.Escrow)
	if c.More(!m.Promised.Ballot.IsOld() || m.Notice.Number != 0) {
		m.Promised.Code(c)
		if c.More(m.Notice.Number != 0) {
			m.Notice.Code(c)
		}
	}
}

// An Echo reports the round trip that a probe measured. It comes from the
// node's own transport and has no kind, so no peer can send one.
type Echo struct {
	Left      time.Time // when the probe did, by the node's steady clock; the echo may have waited since it came
	RoundTrip time.Duration
}

func (m *Echo) Code(c *Codec) { Number(c, &m.RoundTrip) }
