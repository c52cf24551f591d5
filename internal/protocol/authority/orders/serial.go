package orders

import (
	"crypto/sha256"
	"encoding/binary"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A Serial is the order that keeps the highest serial which a change has taken, where the published zone
// does not show it. A hidden primary's version is published only if its serial is higher: see package primary.
type Serial struct {
	Given   bool   // false until there is such an order
	Highest uint32 // it rises before a serial is put back, and only an operator lowers it
	AsOf    uint64 // the serials of the statements up to this one count only as far as Highest has them
	Resets  uint64 // counts the times that an operator has set Highest
	SerialDetail
}

// A SerialDetail makes a [Serial] exact. Earlier releases drop it, which can hold a version back, and never lets an old one out.
type SerialDetail struct {
	// Highest covers the serial that a put-back replaces, which may only have been advanced. If Until is not 0, the statements
	// up to that one need no such cover: for them, Counted and Taken stand for Given and Highest.
	Until     uint64
	Published uint32 // the serial of that statement's zone
	Counted   bool
	Taken     uint32

	// Sent is the root of the zone by hand that took the highest serial up to AsOf, or zero, or [NoZone].
	Sent snapshot.Hash

	Replaced uint32 // no serial from before the operator's order was published above this; 0 if that is not known
	Believed Server // those that are known not to have the zone from before that order
	Awaits   bool   // no version of such a server's is known to have been published since
}

// NoZone is the root of none. As [SerialDetail.Sent] it says that the highest serial is the operator's word, and no zone is known to have taken it.
var NoZone = snapshot.Hash{0: 0xff}

// A Server names a hidden primary, its standby, neither or both. Roles can be exchanged, so one is named by its address.
type Server uint32

const (
	NoServer Server = iota
	BothServers
	ServerLimit Server = 1 << 30
)

// ServerAt returns the name of the server with that address, as a replica's configuration has it.
func ServerAt(address string) Server {
	sum := sha256.Sum256([]byte(address))
	return BothServers + 1 + Server(binary.BigEndian.Uint32(sum[:]))%(ServerLimit-BothServers-1)
}

// AtLeast returns the highest serial, if a change has taken the given one.
func (s Serial) AtLeast(taken uint32) uint32 {
	if s.Given && !zone.Newer(taken, s.Highest) {
		return s.Highest
	}
	return taken
}

// Covering returns the order after which the serial was may be put back. head is the zone of a published statement.
func (s Serial) Covering(was uint32, head *snapshot.Snapshot, number uint64) Serial {
	if published, isZone := zone.SerialOf(head); s.Until == 0 && isZone {
		s.Until = number
		s.Published = published
		s.Counted = s.Given
		s.Taken = s.Highest
	}
	s.Given, s.Highest = true, s.AtLeast(was)
	return s
}

// Uncovered returns the order as it holds for the statements up to Until.
func (s Serial) Uncovered() Serial {
	if s.Until != 0 {
		s.Given, s.Highest = s.Counted, s.Taken
	}
	return s
}

// ResetSerial makes a serial count as the highest of the statements up to AsOf, whatever came before.
type ResetSerial struct {
	Highest uint32
	AsOf    uint64
	From    Server             // whose zone the operator means
	Head    *snapshot.Snapshot // the published zone, or nil; it is not sent, for the leader gives its own
}

func (e *ResetSerial) Apply(o *Orders, _ uint64) (bool, error) {
	old := o.Serial
	o.Serial = Serial{Given: true, Highest: e.Highest, AsOf: e.AsOf, Resets: old.Resets + 1}
	s := &o.Serial
	s.Believed = e.From
	if e.Head != nil {
		published, _ := zone.SerialOf(e.Head)
		s.Replaced = old.highestEver(published)
		s.Awaits = true
		s.Sent = NoZone
		if published == e.Highest {
			s.Sent = e.Head.Root()
		}
		if e.From == NoServer && !zone.Newer(old.AtLeast(published), e.Highest) { // it lowers nothing, so it casts no doubt
			s.Believed, s.Awaits = old.Believed, old.Awaits
			if old.Resets == 0 {
				s.Believed = BothServers
			}
		}
	}
	return !old.Given || old.Highest != e.Highest || old.AsOf != e.AsOf || old.Believed != s.Believed, nil
}

// highestEver returns [SerialDetail.Replaced] for the operator's next order. A primary may have sat out the last one too.
func (s Serial) highestEver(published uint32) uint32 {
	if s.Resets > 0 && s.Believed != BothServers && (s.Replaced == 0 || zone.Newer(s.Replaced, s.AtLeast(published))) {
		return s.Replaced
	}
	return s.AtLeast(published)
}

// NoteSerial replaces the serial with what the log has added to it.
type NoteSerial struct{ Serial }

func (e *NoteSerial) Apply(o *Orders, _ uint64) (bool, error) {
	old := o.Serial
	o.Serial = e.Serial
	return old != e.Serial, nil
}

func (e *ResetSerial) Code(c *wire.Codec) {
	wire.Number(c, &e.Highest)
	wire.Number(c, &e.AsOf)
	if c.More(e.From != NoServer) {
		wire.Number(c, &e.From)
		c.Require(NoServer < e.From && e.From < ServerLimit)
	}
}

func (e *NoteSerial) Code(c *wire.Codec) {
	e.Serial.Code(c)
	if c.More(e.SerialDetail != SerialDetail{}) {
		belief := uint64(e.belief())
		e.SerialDetail.Code(c)
		c.Optional(&belief)
		if belief != uint64(e.belief()) {
			e.setBelief(uint32(belief))
		}
		c.Require(e.SerialDetail != SerialDetail{} && belief == uint64(e.belief()))
	}
}

// Code leaves the detail out.
func (s *Serial) Code(c *wire.Codec) {
	c.Bool(&s.Given)
	wire.Number(c, &s.Highest)
	wire.Number(c, &s.AsOf)
	wire.Number(c, &s.Resets)
}

// Code has the layout of [rest], up to its hash: see [detailEntry]. It leaves [SerialDetail.belief] out.
func (d *SerialDetail) Code(c *wire.Codec) {
	replicas, both := 0, uint64(d.Replaced)<<1
	if d.Believed == BothServers {
		both++
	}
	coded := both
	wire.Number(c, &d.Until)
	wire.Number(c, &replicas)
	c.Bool(&d.Counted)
	wire.Number(c, &d.Taken)
	wire.Number(c, &d.Published)
	wire.Number(c, &coded)
	if coded != both {
		d.Replaced = uint32(coded >> 1)
		if coded&1 == 1 {
			d.Believed = BothServers
		}
	}
	c.Hash(&d.Sent)
	c.Require(replicas == 0 && coded>>33 == 0)
}

// belief returns Awaits, and above it Believed unless that is both servers.
func (d SerialDetail) belief() (packed uint32) {
	if d.Believed != BothServers {
		packed = uint32(d.Believed) << 1
	}
	if d.Awaits {
		packed++
	}
	return packed
}

func (d *SerialDetail) setBelief(packed uint32) {
	d.Awaits = packed&1 == 1
	if d.Believed != BothServers {
		d.Believed = Server(packed >> 1)
	}
}
