package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F5097: each was asked up to six times by the leader and twice by relays, who were replaced again and again.
func TestStarvedWitnessesAreAskedOnce(t *testing.T) {
	n := newTree(t)
	healthy := n.delay
	n.delayWitnesses(700 * time.Millisecond)
	for range 3 {
		n.publish()
	}
	relieved := n.root.counters.RelaysRelieved
	for range 8 {
		n.publishWithin(furthest + 1500*time.Millisecond)
		if n.leaderSent > size || n.crypto.pairings > 3 {
			t.Errorf("round %d took %d proposals for %d witnesses, and %d pairings", n.number, n.leaderSent, size, n.crypto.pairings)
		}
	}
	if more := n.root.counters.RelaysRelieved - relieved; more > 0 {
		t.Errorf("%d relays were replaced", more)
	}
	n.delay = healthy
	for range 3 * trustAfter {
		n.publishWithin(2 * furthest)
	}
	if n.leaderSent > size/3 {
		t.Errorf("the leader still sends %d proposals", n.leaderSent)
	}
}

// F5535: its pieces come too late for the relays. After two missed rounds the leader did not ask it until its next hello.
func TestASlowWitnessThatHasMissedRoundsIsSoonCountedAgain(t *testing.T) {
	const slow = 7
	n := newTree(t)
	n.loss = 0
	healthy := n.delay
	n.delay = func(from, to int) time.Duration {
		if from == slow || to == slow {
			return healthy(from, to) + 300*time.Millisecond
		}
		return healthy(from, to)
	}
	for _, missed := range []int{2, 4, 5, 6} {
		n.drop = func(from, _ core.Peer, m wire.Message) bool {
			_, isPiece := m.(*wire.Piece)
			return isPiece && n.index(from) == slow
		}
		for range missed {
			n.publish()
		}
		n.drop = nil
		for range 4 { // the last is still open
			n.publish()
		}
		fulls := n.root.Full()
		if last := fulls[len(fulls)-1]; !last.Aggregate.Signers.Has(slow) {
			t.Errorf("after it had missed %d rounds, full certificate %d of %d lacks it", missed, last.Stamp.Number, n.number)
		}
	}
}
