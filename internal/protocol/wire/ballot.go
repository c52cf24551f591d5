package wire

import (
	"cmp"
	"crypto/ed25519"
	"fmt"

	"halden.example/halden/cosign"
)

func init() {
	answers := Rate{Sure: 10, Each: 50, All: 5000}
	register(150, Datagram, new(Claim), Rule{From: Replicas, Size: 256, Work: Signature})
	register(151, Datagram, new(Promise), Rule{From: Witnesses, Size: MaxSize, Work: Pairing, Rate: Rate{Sure: 4, Each: 20, All: 5000}})
	register(152, Datagram, new(Outbid), Rule{From: Witnesses, Size: 160, Work: Signature, Rate: answers})
	register(153, Datagram, new(Forgot), Rule{From: Witnesses, Size: 16, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 5000}})
	register(154, Datagram, new(AskAdmits), Rule{From: Replicas, Size: 64, Work: Lookup})
}

// A Ballot ranks the authority's leaders, field by field. The first three name a claim.
type Ballot struct {
	Generation uint64 // of the roster in office; 0 only in a ballot of version 6
	Count      uint64 // one more than the highest that the claimant had seen
	Random     uint64 // tells claimants with one count apart
	Sub        uint64 // 0 for the claimant, and higher for each successor
}

// Compare returns -1, 0 or 1.
func (b Ballot) Compare(o Ballot) int {
	return cmp.Or(cmp.Compare(b.Generation, o.Generation), cmp.Compare(b.Count, o.Count), cmp.Compare(b.Random, o.Random), cmp.Compare(b.Sub, o.Sub))
}

// Above reports whether b outranks o.
func (b Ballot) Above(o Ballot) bool { return b.Compare(o) > 0 }

// Claim returns the ballot from which b was handed down.
func (b Ballot) Claim() Ballot {
	b.Sub = 0
	return b
}

// IsOld reports whether b is zero, or stands for a ballot of version 6. Every other outranks those.
func (b Ballot) IsOld() bool { return b.Generation == 0 }

func (b Ballot) String() string {
	return fmt.Sprintf("%d.%d.%x.%d", b.Generation, b.Count, b.Random, b.Sub)
}

func (b *Ballot) Code(c *Codec) {
	Number(c, &b.Generation)
	Number(c, &b.Count)
	Number(c, &b.Random)
	Number(c, &b.Sub)
}

// A Warrant is the authority's signature on a claim, a draft or a label. It shows anyone that the ballot was used.
type Warrant struct {
	Ballot    Ballot
	Subject   cosign.Hash
	Signature [ed25519.SignatureSize]byte
}

// Signed returns what the authority of r signs. Nothing else that its key signs begins so.
func (w *Warrant) Signed(r *cosign.Roster) []byte {
	return fmt.Appendf(nil, "halden-ballot/v1\nroster %s\nballot %s\nsubject %s\n", r.ID(), w.Ballot, w.Subject)
}

// SignedBy reports whether w is of r's generation, and signed by its authority.
func (w *Warrant) SignedBy(r *cosign.Roster) bool {
	return w.Ballot.Generation == r.Generation && ed25519.Verify(r.AuthorityKey(), w.Signed(r), w.Signature[:])
}

func (w *Warrant) Code(c *Codec) {
	w.Ballot.Code(c)
	c.Hash(&w.Subject)
	c.Fixed(w.Signature[:])
}

// A Claim asks a witness to take nothing of a lower ballot from now on, and to say what it holds.
type Claim struct {
	Ballot    Ballot
	Renews    Ballot // the claimant's present ballot, which is spared; or zero
	Signature [ed25519.SignatureSize]byte

	Nonce     uint64
	Published uint64 // the claimant needs nothing up to this number
	Orders    Rank   // nor orders up to these
}

// Warrant returns that of the claim.
func (m *Claim) Warrant() Warrant {
	return Warrant{m.Ballot, cosign.LeafHash(fmt.Append(nil, "renews ", m.Renews)), m.Signature}
}

func (m *Claim) Code(c *Codec) {
	m.Ballot.Code(c)
	m.Renews.Code(c)
	c.Fixed(m.Signature[:])
	Number(c, &m.Nonce)
	Number(c, &m.Published)
	m.Orders.Code(c)
}

// A Promise answers a [Claim], once that is on the sender's disk. Changes that it leaves out can be fetched.
type Promise struct {
	Nonce       uint64
	Certificate []byte     // of its head
	Stamped     []Proposal // what it has seen stamped past that, lowest first
	Drafts      []Draft    // what it keeps past that, but for those of the ballot that is renewed
	Orders      []Label    // at most one
}

func (m *Promise) Code(c *Codec) {
	Number(c, &m.Nonce)
	c.Bytes(&m.Certificate, MaxCertificate)
	List(c, &m.Stamped, MaxPending, func(p *Proposal) { p.Code(c) })
	List(c, &m.Drafts, 2*MaxDrafts, func(d *Draft) {
		d.code(c)
		d.codeBallot(c)
	})
	List(c, &m.Orders, 1, func(l *Label) { l.Code(c) })
}

// Outbid answers anything of a ballot that the sender no longer admits, with the one that it has promised.
type Outbid struct{ Warrant }

// Forgot asks the leader to readmit a witness that may have lost its promise, drafts or orders.
type Forgot struct {
	Nonce uint64 // new at each start, and never 0
}

func (m *Forgot) Code(c *Codec) { Number(c, &m.Nonce) }

// AskAdmits asks a witness whether it still admits a ballot. The answer is a [Lodged] with no draft.
type AskAdmits struct {
	Ballot Ballot
	Nonce  uint64
}

func (m *AskAdmits) Code(c *Codec) {
	m.Ballot.Code(c)
	Number(c, &m.Nonce)
}
