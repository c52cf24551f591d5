package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(10, Datagram, new(Hello), Rule{From: Witnesses, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(11, Stream, new(Welcome), Rule{From: Replicas, Size: MaxSize, Work: Signature})
	register(12, Stream, new(Rally), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(13, Stream, new(Where), Rule{From: Witnesses, Size: MaxSize, Work: Transfer, Rate: Rate{Sure: 1, Each: 20, All: 500}})
	register(14, Stream, new(Addresses), Rule{From: Replicas, Size: MaxSize, Work: Signature})
	register(15, Stream, new(Assign), Rule{From: Replicas, Size: MaxSize, Work: Signature})
	register(16, Stream, new(Assigned), Rule{From: Witnesses, Size: 16, Work: Lookup, Rate: Rate{Sure: 5, Each: 50, All: 500}})
	register(17, Datagram, new(Report), Rule{From: Witnesses, Size: MaxSize, Work: Transfer, Rate: Rate{Sure: 100, Each: 1000, All: 20000}})
	register(18, Paced, new(Preview), Rule{From: Anyone, Size: MaxSize, Work: Signature, Rate: Rate{Sure: 20, Each: 200, All: 2000}})
	register(19, Datagram, new(Previewed), Rule{From: Witnesses, Size: 16, Work: Lookup, Rate: Rate{Sure: 20, Each: 200, All: 2000}})
}

// Limits on the lists in the tree's messages.
const (
	MaxGroup    = 512
	MaxContacts = 128
)

// A Contact is a witness's word, under its transport key, of where it listens.
type Contact struct {
	Name      string
	Address   string
	Time      int64 // Unix milliseconds; the later of two contacts counts
	Signature [ed25519.SignatureSize]byte
}

func (m *Contact) Code(c *Codec) {
	c.String(&m.Name, MaxName)
	c.String(&m.Address, MaxName)
	Number(c, &m.Time)
	c.Fixed(m.Signature[:])
}

// Message returns what a witness of the log with that origin signs.
func (m *Contact) Message(origin string) []byte {
	return fmt.Appendf(nil, "halden-contact/v1\n%s\n%s\n%s\n%d\n", origin, m.Name, m.Address, m.Time)
}

// Contacts codes a list of contacts.
func (c *Codec) Contacts(v *[]Contact, limit int) {
	List(c, v, limit, func(m *Contact) { m.Code(c) })
}

func (c *Codec) names(v *[]string, limit int) {
	List(c, v, limit, func(name *string) { c.String(name, MaxName) })
}

// A Hello tells a replica that a witness is there, and how far away.
type Hello struct {
	Contact Contact
	Boot    uint64 // differs each time that the witness starts
	Serial  uint64 // grows with each hello since then
	Unheard bool   // the witness wants a [Welcome]
	Able    bool   // it could sign now
	Head    uint64
	NextKey []byte // a transport key that it holds, and that its roster does not list

	RoundTrip time.Duration // to this replica; 0 until measured
}

func (m *Hello) Code(c *Codec) {
	m.Contact.Code(c)
	Number(c, &m.Boot)
	Number(c, &m.Serial)
	c.Bool(&m.Unheard)
	c.Bool(&m.Able)
	Number(c, &m.Head)
	c.Bytes(&m.NextKey, ed25519.PublicKeySize)
	Number(c, &m.RoundTrip)
}

// A Welcome answers a [Hello]. The leader's names the witness's relays, so that
// one which has just started has peers to catch up from.
type Welcome struct{ Relays []Contact }

func (m *Welcome) Code(c *Codec) { c.Contacts(&m.Relays, MaxContacts) }

// A Rally asks every witness to say hello to a replica that has lost touch with
// them. That replica sends it to the leader, which tells the witnesses.
type Rally struct{ Replica string }

func (m *Rally) Code(c *Codec) { c.String(&m.Replica, MaxName) }

// Where asks a replica for the [Addresses] of some witnesses.
type Where struct{ Names []string }

func (m *Where) Code(c *Codec) { c.names(&m.Names, MaxContacts) }

// Addresses carries contacts from a replica to a witness.
type Addresses struct{ Contacts []Contact }

func (m *Addresses) Code(c *Codec) { c.Contacts(&m.Contacts, MaxContacts) }

// Assign makes the receiver a relay of a group, or with no members, relieves it.
type Assign struct {
	Version uint64
	Members []Contact
}

func (m *Assign) Code(c *Codec) {
	Number(c, &m.Version)
	c.Contacts(&m.Members, MaxGroup)
}

// Assigned confirms an [Assign].
type Assigned struct{ Version uint64 }

func (m *Assigned) Code(c *Codec) { Number(c, &m.Version) }

// A Preview is changes that the statement of that number is likely to begin with. Its
// proposal may then carry only the rest.
type Preview struct {
	Number    uint64
	Changes   []byte
	Signature [ed25519.SignatureSize]byte // by the authority, of [Preview.Message]
	Relay     bool                        // the leader wants the receiver to carry it to its group
}

func (m *Preview) Code(c *Codec) {
	Number(c, &m.Number)
	c.Bytes(&m.Changes, MaxInline)
	c.Fixed(m.Signature[:])
	c.Bool(&m.Relay)
}

// Message returns what the authority of that roster signs.
func (m *Preview) Message(roster cosign.Hash) []byte {
	return fmt.Appendf(nil, "halden-preview/v1\n%x\n%d\n%x\n", roster[:], m.Number, sha256.Sum256(m.Changes))
}

// Complete returns a proposal's changes, after the previewed ones if that is what s lacks.
func (m *Preview) Complete(s *cosign.Statement, changes []byte) []byte {
	if m.Number == s.Number && len(m.Changes)+len(changes) == s.Changes.Size {
		return slices.Concat(m.Changes, changes)
	}
	return changes
}

// Previewed tells the leader that a relay is carrying a [Preview].
type Previewed struct{ Number uint64 }

func (m *Previewed) Code(c *Codec) { Number(c, &m.Number) }

// A Report is the aggregate of all the pieces that a relay has so far. The
// relay has verified it, so one that fails convicts the relay.
type Report struct {
	Round     Round
	Signers   []int // roster indices, ascending
	Signature cosign.Signature
}

func (m *Report) Code(c *Codec) {
	m.Round.code(c)
	List(c, &m.Signers, MaxWitnesses, func(i *int) { Number(c, i) })
	c.Fixed(m.Signature[:])
}
