package fsm

import (
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/wire"
)

// A Serial is the order that keeps the highest serial which a change has taken, where the published zone
// does not show it. A hidden primary's version is published only if its serial is higher: see package primary.
type Serial struct {
	Given   bool   // false until there is such an order
	Highest uint32 // it rises before a serial is put back, and only an operator lowers it
	AsOf    uint64 // the serials of the statements up to this one count only as far as Highest has them
	Resets  uint64 // counts the times that an operator has set Highest
}

// AtLeast returns the highest serial, if a change has taken the given one.
func (s Serial) AtLeast(taken uint32) uint32 {
	if s.Given && !zone.Newer(taken, s.Highest) {
		return s.Highest
	}
	return taken
}

// SetSerial replaces [State.Serial].
type SetSerial struct {
	Revision uint64 // the entry does nothing unless this is [State.Revision]
	Serial
}

func (*SetSerial) kind() byte { return 16 }

func (e *SetSerial) Code(c *wire.Codec) {
	wire.Number(c, &e.Revision)
	c.Bool(&e.Given)
	wire.Number(c, &e.Highest)
	wire.Number(c, &e.AsOf)
	wire.Number(c, &e.Resets)
}

func (st *State) setSerial(e *SetSerial) {
	if e.Revision == st.Revision {
		st.Revision, st.Serial = st.Revision+1, e.Serial
	}
}
