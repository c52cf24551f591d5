package spread

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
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

func TestRoomThatALaterBatchLeavesIsUsedAtOnce(t *testing.T) {
	n := newNetwork(0, Config{})
	offerToTheSilent(n, []cosign.Digest{n.nodes[leader].Put([]byte("another"))}, 0)
	offerToTheSilent(n, []cosign.Digest{n.digest}, 0)
	n.Run(lapsesAfter - 2*time.Second + offerGap) // the later one's offers have just lapsed
	if offered := len(n.nodes[leader].find(n.digest).offer.takers); offered != firstWave {
		t.Errorf("the older batch was offered to %d witnesses", offered)
	}
}
