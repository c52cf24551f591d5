package spread

import (
	"slices"
	"testing"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// A later batch leaves the older one only as many places as there are liars, and they come first.
func TestWitnessesThatNeverConfirmCannotTakeAllTheRepeats(t *testing.T) {
	const honest = seeds
	n := newNetwork(seeds+honest, Config{})
	liars, cut := n.witnesses[:seeds], true
	n.tamper = func(from core.Peer, m wire.Message) wire.Message {
		if _, have := m.(*wire.Have); cut || have && slices.Contains(liars, from) {
			return nil
		}
		return m
	}
	n.offer(honest, 1) // the first offers are all lost
	cut = false
	later := n.nodes[leader].Put([]byte("a roster that is waiting"))
	for range 8 { // long enough for two turns of repeats
		n.nodes[leader].Offer(later, Routes{})
		if n.offer(honest, 1) {
			return
		}
	}
	t.Errorf("only %d hold the batch", n.nodes[leader].Holders(n.digest))
}
