package directory

import (
	"slices"
	"testing"
	"time"
)

// A full book drops addresses, and a relay would have to look those up during a round.
func TestVisitsLeaveTheBookAlone(t *testing.T) {
	n := newNetwork(100, "somewhere")
	c := n.clients[0]
	for peers := range slices.Chunk(n.peers(1, 100), 4) {
		if c.Visit(peers...); slices.ContainsFunc(peers, c.CanVisit) {
			t.Fatal("it has an address before the answer has come")
		}
		n.Run(time.Second)
		for _, p := range peers {
			if !c.CanVisit(p) {
				t.Fatalf("%s was not found", p)
			}
		}
	}
	if len(c.known) > 0 || len(c.visits) > maxVisits {
		t.Errorf("it keeps %d addresses and %d visits", len(c.known), len(c.visits))
	}
	c.Locate("w99")
	n.Wake("w0")
	if n.Run(time.Second); !c.Known("w99") {
		t.Error("a visit kept an address that is needed out of the book")
	}
}
