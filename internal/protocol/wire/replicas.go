package wire

import (
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(160, Datagram, new(Keepalive), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(83, Datagram, new(Store), Rule{From: Replicas, Size: 64, Work: Transfer})
	register(84, Datagram, new(Stored), Rule{From: Replicas, Size: 64, Work: Lookup})
	register(85, Datagram, new(Challenge), Rule{From: Replicas, Size: 16, Work: Signature})
	register(86, Datagram, new(Proof), Rule{From: Replicas, Size: 80, Work: Signature})
	register(95, Datagram, new(NotStored), Rule{From: Replicas, Size: 64, Work: Lookup})
}

// A Keepalive is what each replica tells every other several times a second, whoever leads.
type Keepalive struct {
	Life uint64 // names the sender's process
	// Sent is by the sender's steady clock. Echo is the last Sent that it had from
	// the receiver, advanced by the time since.
	Sent, Echo time.Duration
	Wall       int64 // Unix milliseconds

	Promised Ballot // the highest that it has promised
	Claims   bool   // it is claiming that ballot
	Leads    Ballot // under which it leads, or zero
	Led      bool   // it leads, or hears a leader

	// The rest of this block is a leader's. Given is the last statement of which a certificate may have left the
	// authority. Backed is how long ago most of its set were known to follow it, and Checked how long ago no later leader had begun.
	Given           uint64
	Backed, Checked time.Duration

	Fitness
	Release Release

	// Earlier releases send neither of these.
	Number  uint64        // counts the sender's keepalives
	Signing time.Duration // how long its signer takes; 0 if its key is in the process
}

// Fitness is a replica's own view of how well it could lead.
type Fitness struct {
	Able     bool          // its disk, clock, key and ledger are in order
	Head     uint64        // the newest statement that it serves
	Answers  int           // to its latest poll of witnesses, if it has had reason for one
	Reach    time.Duration // its round trip to a third of those, or 0
	Quorum   time.Duration // its round trip to a majority of replicas
	Loss     int           // how many packets in 16 its best links to a majority lose
	History  History       // how much of the published log it lacks
	Greeted  bool          // a threshold of witnesses have lately said hello to it
	Cramped  bool          // its disk refuses writes that no tick waits for
	Lacking  bool          // it has yet to copy some of the changes that are waiting
	NextKey  bool          // it has a key of the authority that is not in office yet
	Proposal uint64        // the ID of the proposal whose roster it has read, or 0
}

// History counts the published statements that a replica lacks.
type History struct {
	Pruned  uint64 // for good
	Missing uint64 // until it has fetched them
	Limited bool   // it has limits, and so will prune
	// Extents are those of its statements and of its certificates.
	Extents [2]Extent
	// Unhashed bounds how many hashes it lacks, of the oldest statements that it does not have.
	Unhashed struct{ AtLeast, AtMost uint64 }
}

// An Extent bounds what a replica has.
type Extent struct {
	EmptyTo    uint64 // up to here it has nothing but handovers
	WholeAfter uint64 // after this it has all
}

// KeepsAll reports whether the replica has given up no statement, and will not.
func (h History) KeepsAll() bool { return !h.Limited && h.Pruned == 0 }

func (m *Keepalive) Code(c *Codec) {
	Number(c, &m.Life)
	Number(c, &m.Sent)
	Number(c, &m.Echo)
	Number(c, &m.Wall)
	m.Promised.Code(c)
	m.Leads.Code(c)
	c.Bools(&m.Claims, &m.Led)
	Number(c, &m.Given)
	Number(c, &m.Backed)
	Number(c, &m.Checked)
	m.Fitness.code(c)
	m.Release.code(c)
	c.Optional(&m.Number)
	if m.Number != 0 {
		Number(c, &m.Signing)
	}
}

func (f *Fitness) code(c *Codec) {
	h := &f.History
	c.Bools(&f.Able, &f.Greeted, &f.Cramped, &f.Lacking, &f.NextKey, &h.Limited)
	Number(c, &f.Answers)
	Number(c, &f.Reach)
	Number(c, &f.Quorum)
	Number(c, &f.Loss)
	for _, v := range []*uint64{&f.Head, &f.Proposal, &h.Pruned, &h.Missing, &h.Unhashed.AtLeast, &h.Unhashed.AtMost} {
		Number(c, v)
	}
	for i := range h.Extents {
		Number(c, &h.Extents[i].EmptyTo)
		Number(c, &h.Extents[i].WholeAfter)
	}
}

// Store asks a replica to fetch a batch or a roster from the sender and keep it
// on disk, so that a change or a plan may name it.
type Store struct{ Digest cosign.Digest }

func (m *Store) Code(c *Codec) { c.Digest(&m.Digest) }

// Stored answers [Store], once a write has ended.
type Stored struct {
	Digest  cosign.Digest
	Unsaved bool // that has failed, so that the sender has the bytes only in memory
}

func (m *Stored) Code(c *Codec) {
	c.Digest(&m.Digest)
	if c.More(true) {
		c.Bool(&m.Unsaved)
	}
}

// NotStored answers [Store] while the sender lacks the bytes.
type NotStored struct{ Digest cosign.Digest }

func (m *NotStored) Code(c *Codec) { c.Digest(&m.Digest) }

// A Challenge asks a replica to show that it has the authority's key.
type Challenge struct{ Nonce uint64 }

func (m *Challenge) Code(c *Codec) { Number(c, &m.Nonce) }

// Proof answers [Challenge], with that key's signature of the nonce and the sender's name.
type Proof struct{ Signature [64]byte }

func (m *Proof) Code(c *Codec) { c.Fixed(m.Signature[:]) }
