package tree

import (
	"testing"
	"time"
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
		n.publishWithin(furthest + 2*added + mostCopies*copyGap)
	}
}

func TestSlownessIsNotAnsweredWithMoreCopies(t *testing.T) {
	n := newThinTree(t)
	n.delayWitnesses(300 * time.Millisecond)
	n.loss = 0
	for range 5 {
		n.publish()
	}
	relieved := n.root.counters.RelaysRelieved
	for range 10 {
		n.publish()
		if most := size + scoutSamples + 2*len(n.root.groups); n.leaderSent > most {
			t.Errorf("round %d: the leader sent %d proposals, want at most %d", n.number, n.leaderSent, most)
		}
	}
	if more := n.root.counters.RelaysRelieved - relieved; more > 0 {
		t.Errorf("%d relays were relieved for being as slow as everyone", more)
	}
}

func TestTheTreeReturnsWhenTheLossEnds(t *testing.T) {
	n := newThinTree(t)
	n.loss = 0.15
	for range 10 {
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

// A relay is judged while rounds that it carries are still under way.
func TestAReportOutlastsTrustInItsRelay(t *testing.T) {
	n := newTree(t)
	n.publish()
	o := n.root.rounds[len(n.root.rounds)-1]
	before := o.count
	for _, c := range o.carrierOf {
		c.proven = false
	}
	if n.root.requeue(o); o.count != before {
		t.Errorf("the round had %d signers, and now has %d", before, o.count)
	}
}
