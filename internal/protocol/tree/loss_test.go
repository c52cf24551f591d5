package tree

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// delayWitnesses adds d to all that a witness sends or receives.
func (n *network) delayWitnesses(d time.Duration) {
	plain := n.delay
	n.delay = func(from, to int) time.Duration {
		if from == size || to == size {
			return plain(from, to) + d
		}
		return plain(from, to) + 2*d
	}
}

// With a quarter dead, fourteen in fifteen of the rest must answer.
func newThinTree(t *testing.T) *network {
	n := newTree(t)
	n.kill(n.Rand.Perm(size)[:size/4])
	for range 5 {
		n.publish()
	}
	return n
}

func TestLossCostsNoSecondRoundTrip(t *testing.T) {
	const added = 300 * time.Millisecond
	n := newThinTree(t)
	n.delayWitnesses(added)
	n.loss = 0.15
	for range 3 {
		n.publishWithin(2 * (furthest + 2*added))
	}
	for range 20 {
		n.publishWithin(furthest + 2*added + 320*time.Millisecond)
	}
}

func TestTheTreeReturnsWhenTheLossEnds(t *testing.T) {
	n := newThinTree(t)
	n.loss = 0.15
	// Not every round needs that many asks, so the loss lasts until one has.
	for round := 0; round < 10 || round < 40 && n.leaderSent < size; round++ {
		n.publishWithin(4 * furthest)
	}
	if n.leaderSent < size {
		t.Errorf("the leader sent only %d proposals in heavy loss", n.leaderSent)
	}
	n.loss = 0
	for range 8 {
		n.publish()
	}
	if n.leaderSent > size/3 {
		t.Errorf("the leader still sends %d proposals", n.leaderSent)
	}
}

// Each relay of a group misses other members, so the larger report is often not a superset.
func TestAFullCertificateHasEverySignerOfTheFirst(t *testing.T) {
	n := newTree(t)
	n.loss = 0.05
	first := map[cosign.Stamp]cosign.Set{}
	for range 40 {
		n.begin()
		n.Run(time.Second)
		for _, r := range n.root.Finished() {
			first[r.Stamp] = r.Aggregate.Signers
		}
		for _, r := range n.root.Full() {
			for i := range first[r.Stamp].All() {
				if !r.Aggregate.Signers.Has(i) {
					t.Errorf("round %d: witness %d is only in the first certificate", r.Stamp.Number, i)
				}
			}
		}
	}
}

// At a loss of 10%, one witness in a hundred has lost its last two hellos.
func TestAWitnessThatSignsIsReachableWithoutItsHellos(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		_, hello := m.(*wire.Hello)
		return hello && n.index(from) == 0
	}
	for range 60 {
		n.publish()
	}
	if got := n.directory.Reachable(); got != size {
		t.Errorf("%d of %d are reachable", got, size)
	}
}

func TestARoundThatBeginsLateDoesNotWaitForRelays(t *testing.T) {
	n := newTree(t)
	for _, n.waited = range []time.Duration{sweepFrom - 1, sweepFrom} {
		before := n.root.counters.AskedDirectly
		n.publish()
		if asked := n.root.counters.AskedDirectly - before; (asked >= size) != (n.waited == sweepFrom) {
			t.Errorf("after a wait of %v, it asked %d of %d directly", n.waited, asked, size)
		}
	}
}
