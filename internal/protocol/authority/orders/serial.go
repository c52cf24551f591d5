package orders

import (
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

	// Sent is the root of the zone by hand that took the highest serial up to AsOf, or zero.
	Sent snapshot.Hash

	Replaced uint32 // no serial from before the operator's order was published above this; 0 if that is not known
	Cleared  bool   // since that order, each primary has been seen without such a serial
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
		s.Until, s.Published, s.Counted, s.Taken = number, published, s.Given, s.Highest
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
	Head    *snapshot.Snapshot // the published zone, or nil; it is not sent, for the leader gives its own
}

func (e *ResetSerial) Apply(o *Orders, _ uint64) (bool, error) {
	old := o.Serial
	o.Serial = Serial{Given: true, Highest: e.Highest, AsOf: e.AsOf, Resets: old.Resets + 1}
	if e.Head != nil {
		published, _ := zone.SerialOf(e.Head)
		if o.Serial.Replaced = old.highestEver(published); published == e.Highest {
			o.Serial.Sent = e.Head.Root()
		}
	}
	return !old.Given || old.Highest != e.Highest || old.AsOf != e.AsOf, nil
}

// highestEver returns [SerialDetail.Replaced] for the operator's next order. A primary may have sat out the last one too.
func (s Serial) highestEver(published uint32) uint32 {
	if s.Resets > 0 && !s.Cleared && (s.Replaced == 0 || zone.Newer(s.Replaced, s.AtLeast(published))) {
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
}

func (e *NoteSerial) Code(c *wire.Codec) {
	if e.Serial.Code(c); c.More(e.SerialDetail != SerialDetail{}) {
		e.SerialDetail.Code(c)
		c.Require(e.SerialDetail != SerialDetail{})
	}
}

// Code leaves the detail out.
func (s *Serial) Code(c *wire.Codec) {
	c.Bool(&s.Given)
	wire.Number(c, &s.Highest)
	wire.Number(c, &s.AsOf)
	wire.Number(c, &s.Resets)
}

// Code has the layout of [rest], up to its hash: see [detailEntry].
func (d *SerialDetail) Code(c *wire.Codec) {
	replicas, both := 0, uint64(d.Replaced)<<1
	if d.Cleared {
		both++
	}
	coded := both
	wire.Number(c, &d.Until)
	wire.Number(c, &replicas)
	c.Bool(&d.Counted)
	wire.Number(c, &d.Taken)
	wire.Number(c, &d.Published)
	if wire.Number(c, &coded); coded != both {
		d.Replaced, d.Cleared = uint32(coded>>1), coded&1 == 1
	}
	c.Hash(&d.Sent)
	c.Require(replicas == 0 && coded>>33 == 0)
}
