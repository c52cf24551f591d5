package directory

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// F2478.
func TestAContactFromAClockThatWasAheadGivesWay(t *testing.T) {
	n := newNetwork(4, "somewhere")
	c := n.clients[0]
	meet := func(address string, ahead time.Duration) {
		contact := wire.Contact{Name: "w1", Address: address, Time: c.env.Clock.Wall().Add(ahead).UnixMilli()}
		copy(contact.Signature[:], n.clients[1].Sign(contact.Message(n.Roster.Origin)))
		c.Meet([]wire.Contact{contact})
	}
	meet("old", 24*time.Hour)
	meet("new", 0)
	if meet("older", -time.Hour); c.AddressOf("w1") != "new" {
		t.Errorf("it has the address %q", c.AddressOf("w1"))
	}
}
