package wire

import "halden.example/halden/cosign"

// Version 5 lacks all of these.
func init() {
	register(120, Datagram, new(Escrow), Rule{From: Replicas, Size: 512, Work: Signature})
	register(121, Datagram, new(Escrowed), Rule{From: Witnesses, Size: 512, Work: Lookup, Rate: Rate{Sure: 10, Each: 50, All: 5000}})
	register(122, Datagram, new(AskSafe), Rule{From: Replicas, Size: 32, Work: Lookup})
	register(123, Datagram, new(Safe), Rule{From: Replicas, Size: 96, Work: Lookup})
}

// A Label names one escrow of the authority's orders: see package escrow. With no Serial it
// names none, and only claims the ballot.
type Label struct {
	Generation uint64 // of the roster in office
	Ballot     uint64 // a leader's own, and higher than those of the leaders before it
	Serial     uint64 // the last index that was applied in that leader's log

	Revision, Approvals uint64        // the state's revision, and how many approvals it has
	Contents            cosign.Digest // names the list of the pages
	File                cosign.Digest // names the proposed roster, if there is one

	// Seals has the pages' key, and vouches for the fields above: once for the authority's
	// present key, and once for the next, if another is proposed. Before that, the next key's seal only vouches.
	Seals     [][]byte
	Signature [64]byte // by the present key, of all the rest
}

func (l *Label) Code(c *Codec) {
	Number(c, &l.Generation)
	Number(c, &l.Ballot)
	Number(c, &l.Serial)
	Number(c, &l.Revision)
	Number(c, &l.Approvals)
	c.Digest(&l.Contents)
	c.Digest(&l.File)
	List(c, &l.Seals, 2, func(seal *[]byte) { c.Bytes(seal, 64) })
	c.Fixed(l.Signature[:])
}

// Escrow asks a witness to take no lower ballot from now on, and to fetch and keep what the label names.
type Escrow struct {
	Label Label
	File  bool // the receiver is to keep the proposed roster too
}

func (m *Escrow) Code(c *Codec) {
	m.Label.Code(c)
	c.Bool(&m.File)
}

// Escrowed answers [Escrow], with what is on the sender's disk.
type Escrowed struct {
	Ballot uint64 // the one in the question
	Serial uint64 // of the escrow that it holds of that ballot, or 0
	File   bool   // it holds the roster which that escrow names
	// Other has the label of a higher ballot, if the sender has had one. Otherwise
	// it has that of the sender's escrow, if that is of a lower ballot, or that of another escrow
	// of this ballot, which the sender is fetching in place of the one in the question.
	Other []Label
}

func (m *Escrowed) Code(c *Codec) {
	Number(c, &m.Ballot)
	Number(c, &m.Serial)
	c.Bool(&m.File)
	List(c, &m.Other, 1, func(l *Label) { l.Code(c) })
}

// AskSafe asks the leader of a term to escrow the orders in its log, up to that index at least.
type AskSafe struct{ Term, Index uint64 }

func (m *AskSafe) Code(c *Codec) {
	Number(c, &m.Term)
	Number(c, &m.Index)
}

// Safe answers [AskSafe]: a threshold of witnesses hold the orders up to Index.
type Safe struct {
	Term, Index uint64
	Since       uint64        // from this index on, the leader has undone no order by restoring others
	File        cosign.Digest // the proposed roster, if enough hold that too
}

func (m *Safe) Code(c *Codec) {
	Number(c, &m.Term)
	Number(c, &m.Index)
	Number(c, &m.Since)
	c.Digest(&m.File)
}
