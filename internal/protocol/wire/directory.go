package wire

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"halden.example/halden/cosign"
)

func init() {
	register(10, Datagram, new(Hello), Rule{From: Witnesses, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(11, Datagram, new(Welcome), Rule{From: Replicas, Size: 16, Work: Lookup})
	register(12, Datagram, new(Rally), Rule{From: Replicas, Size: OnePacket, Work: Lookup})
	register(13, Datagram, new(Where), Rule{From: Witnesses, Size: OnePacket, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(14, Datagram, new(Addresses), Rule{From: Anyone, Size: OnePacket, Work: Signature, Rate: Rate{Sure: 1, Each: 2, All: 100}})
	register(130, Datagram, new(Keyless), Rule{From: Witnesses, Size: 32, Work: Lookup, Rate: Rate{Sure: 2, Each: 20, All: 2000}})
	register(133, Datagram, new(Unheard), Rule{From: Replicas, Size: 16 + MaxWitnesses/8, Work: Lookup})
}

// MaxWhere is about as many contacts as fit in one packet.
const MaxWhere = 10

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
	Release   Release
	Keeps     bool // the format has this flag, and nothing reads it
	Deaf      bool // the replica has answered none of its last several hellos

	WholeTo  uint64 // up to here it has every statement and certificate
	KeepsAll bool   // it has no limits, and keeps at least its share
	ShareTo  uint64 // in place of WholeTo, once it has thinned: up to here it has its share, and all that is newer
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
	m.Release.code(c)
	c.Bool(&m.Keeps)
	c.Bool(&m.Deaf)
	Number(c, &m.WholeTo)
	c.Bool(&m.KeepsAll)
	c.Optional(&m.ShareTo)
}

// Keyless follows each [Hello] of a witness none of whose keys is in the roster in office. Such a one
// signs nothing, so no round shows whether its clock is right.
type Keyless struct {
	Boot uint64 // as in the hello
	Wall int64  // its clock, in Unix milliseconds
}

func (m *Keyless) Code(c *Codec) {
	Number(c, &m.Boot)
	Number(c, &m.Wall)
}

// A Welcome answers a [Hello] that asks for it.
type Welcome struct {
	// IntervalNS is the sender's time between statements, in nanoseconds. It is 0, and takes no byte, if that is [DefaultInterval].
	IntervalNS uint64
}

// DefaultInterval is the time between statements unless a [Welcome] names another.
const DefaultInterval = time.Second

func (m *Welcome) Code(c *Codec) { c.Optional(&m.IntervalNS) }

// A Rally asks every witness to say hello to a replica that has lost touch with
// them. That replica sends it to the leader, which tells the witnesses. One that
// names nobody is for the newcomers of the next roster alone, and any replica passes it on in its sender's name.
type Rally struct{ Replica string }

func (m *Rally) Code(c *Codec) { c.String(&m.Replica, MaxName) }

// Unheard tells another replica which witnesses in office have not lately said hello to the sender.
// It sends a [Rally] in the sender's name to those of them that it hears.
type Unheard struct {
	Generation uint64 // of the roster
	Witnesses  cosign.Set
}

func (m *Unheard) Code(c *Codec) {
	Number(c, &m.Generation)
	c.Bytes((*[]byte)(&m.Witnesses), MaxWitnesses/8)
}

// Where asks a replica for the [Addresses] of some witnesses.
type Where struct{ Names []string }

func (m *Where) Code(c *Codec) { c.names(&m.Names, MaxWhere) }

// Addresses carries contacts to a witness that has asked for them.
type Addresses struct{ Contacts []Contact }

func (m *Addresses) Code(c *Codec) { c.Contacts(&m.Contacts, MaxWhere) }
