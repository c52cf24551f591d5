package directory

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A witness needs every address of its draw, so one forged contact on the list could hold it up.
func TestAReplicaListsOnlyGenuineContacts(t *testing.T) {
	n := newNetwork(8, "somewhere") // the threshold is 6
	var list *wire.Located
	n.seen = func(_ core.Peer, m wire.Message) {
		if m, ok := m.(*wire.Located); ok {
			list = m
		}
	}
	for liar, want := range []int{7, 6, 0} {
		name := core.Witness(n.Roster, liar)
		n.servers[0].Receive(name, &wire.Hello{Contact: wire.Contact{Name: string(name), Address: "forged"}})
		n.clients[liar].hello.Contact.Address = "forged"
		n.servers[0].Receive("w7", &wire.AskLocated{Roster: n.Roster.ID()})
		if n.Run(recountEvery); list.Witnesses.Has(liar) || list.Witnesses.Count() != want {
			t.Errorf("with %d liars the list is %08b", liar+1, list.Witnesses)
		}
	}
}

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
