package wire

import (
	"cmp"
	"crypto/ed25519"

	"halden.example/halden/cosign"
)

func init() {
	register(155, Datagram, new(Escrow), Rule{From: Replicas, Size: OnePacket, Work: Signature})
	register(156, Datagram, new(Escrowed), Rule{From: Witnesses, Size: 64, Work: Lookup, Rate: Rate{Sure: 10, Each: 50, All: 5000}})
}

// A Rank orders what leaders write: by ballot, and then by serial.
type Rank struct {
	Ballot Ballot
	Serial uint64
}

// Compare returns -1, 0 or 1.
func (r Rank) Compare(o Rank) int {
	return cmp.Or(r.Ballot.Compare(o.Ballot), cmp.Compare(r.Serial, o.Serial))
}

// Above reports whether r outranks o.
func (r Rank) Above(o Rank) bool { return r.Compare(o) > 0 }

func (r *Rank) Code(c *Codec) {
	r.Ballot.Code(c)
	Number(c, &r.Serial)
}

// An Edition is one writing of the authority's orders.
type Edition struct {
	Rank
	Head   uint64 // a published number, which includes all that the writer adopted
	Recall Rank   // of the last orders that were written to readmit witnesses
}

func (e *Edition) Code(c *Codec) {
	e.Rank.Code(c)
	Number(c, &e.Head)
	e.Recall.Code(c)
}

// A Label names one escrow of the authority's orders: see package escrow.
type Label struct {
	Edition
	Contents cosign.Digest // names the list of the pages
	File     cosign.Digest // names the proposed roster, if there is one
	// Seals has the pages' key, and vouches for the fields above: once for the authority's
	// present key, and once for the next, if another is proposed. Before that, the next key's seal only vouches.
	Seals     [][]byte
	Signature [ed25519.SignatureSize]byte // by the present key, of all the rest

	Revision, Approvals uint64 // only in an [OldLabel]
}

func (l *Label) Code(c *Codec) {
	l.Edition.Code(c)
	if l.Ballot.IsOld() {
		Number(c, &l.Revision)
		Number(c, &l.Approvals)
	}
	l.codeRest(c)
}

func (l *Label) codeRest(c *Codec) {
	c.Digest(&l.Contents)
	c.Digest(&l.File)
	List(c, &l.Seals, 2, func(seal *[]byte) { c.Bytes(seal, 64) })
	c.Fixed(l.Signature[:])
}

// Unsigned returns the bytes of l, as its writer made them, without the signature.
func (l Label) Unsigned() []byte {
	l.Signature = [ed25519.SignatureSize]byte{}
	if l.Ballot.IsOld() {
		return Marshal((*OldLabel)(&l))
	}
	return Marshal(&l)
}

// Warrant returns that of the label.
func (l *Label) Warrant() Warrant {
	return Warrant{l.Ballot, cosign.LeafHash(append([]byte("orders "), l.Unsigned()...)), l.Signature}
}

// SignedBy reports whether l is of r's generation, and signed by its authority.
func (l *Label) SignedBy(r *cosign.Roster) bool {
	if l.Ballot.IsOld() {
		return (*OldLabel)(l).signedBy(r)
	}
	return new(l.Warrant()).SignedBy(r)
}

// FirstEscrowParts is the first version whose witnesses take an [Escrow] with parts.
const FirstEscrowParts = 9

// Escrow asks a witness to fetch and keep what the label names.
type Escrow struct {
	Label    Label
	File     bool   // the receiver is to keep the proposed roster too
	Readmits uint64 // the nonce of the receiver's [Forgot], once a recall since then is safe; or 0
	// Parts are the table of contents and some pages, which the receiver then need not fetch.
	Parts [][]byte
}

func (m *Escrow) Code(c *Codec) {
	m.Label.Code(c)
	c.Bool(&m.File)
	Number(c, &m.Readmits)
	if c.More(len(m.Parts) > 0) {
		List(c, &m.Parts, OnePacket, func(part *[]byte) { c.Bytes(part, OnePacket) })
	}
}

// Escrowed answers [Escrow], with what is on the sender's disk.
type Escrowed struct {
	Rank Rank
	File bool // it holds the roster which that escrow names
}

func (m *Escrowed) Code(c *Codec) {
	m.Rank.Code(c)
	c.Bool(&m.File)
}
