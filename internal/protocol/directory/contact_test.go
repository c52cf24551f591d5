package directory

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F211: such answers let liars fill a witness's link.
func TestAWitnessGivesNoAddresses(t *testing.T) {
	n := newNetwork(4, "somewhere")
	n.clients[0].Locate("w1")
	n.Run(time.Second)
	n.seen = func(from core.Peer, m wire.Message) {
		if _, answer := m.(*wire.Addresses); answer && !from.IsReplica() {
			t.Error("it answers")
		}
	}
	n.clients[0].Receive("w2", &wire.Where{Names: []string{"w1"}})
	n.Run(time.Second)
}
