package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/testkit/prereq"
)

// tick plays a second of a log that has one statement a second, each of which waits that long.
func (n *network) tick(wait time.Duration) {
	began := n.Now()
	for ; n.Now().Sub(began) < time.Second; n.Run(offerStep) {
		since := began
		for n.Now().Sub(since.Add(-time.Second)) < wait {
			since = since.Add(-time.Second)
		}
		if n.Now().Sub(since) >= wait {
			since = time.Time{}
		}
		n.sender.Waiting(since)
	}
}

func TestABatchGivesWayToAStatementThatWaitsLongerThanUsual(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 10)
	n.tick(300 * time.Millisecond)
	d := n.offer(n.random(12 << 20))
	n.tick(300 * time.Millisecond)
	n.sender.Waiting(n.Now())
	n.Run(time.Second)
	sent := n.symbols[-1]
	if n.Run(time.Second); sent == 0 || n.symbols[-1] > sent || n.sender.offer(d).finished() {
		t.Errorf("%d symbols left before a statement had waited for a second, and %d after", sent, n.symbols[-1]-sent)
	}
	if n.sender.Waiting(time.Time{}); !n.awaitKept(d, 5*time.Second) {
		t.Error("the batch does not go on")
	}
}

func TestStatementsThatAreSlowAnywayHoldABatchUpOnce(t *testing.T) {
	n := newNetwork(t, 10)
	n.tick(300 * time.Millisecond)
	d := n.offer(n.random(8 << 20))
	n.tick(300 * time.Millisecond)
	for range 9 {
		n.tick(2800 * time.Millisecond)
	}
	if !n.sender.Kept(d) {
		t.Errorf("%d blocks of %d have left", n.sender.offer(d).sent(), blocksIn(d.Size))
	}
}

// F1796: the batch gave way to the statement, and the statement waited for the batch.
func TestABatchThatGivesWayToItsOwnStatementIsFetched(t *testing.T) {
	n := newNetwork(t, 10)
	n.sender.Waiting(n.Now())
	n.Run(time.Second)
	d := n.offer(n.random(BlockSize))
	for _, named := range []bool{false, true} {
		if named {
			n.need(d, leader)
		}
		n.Run(horizon + offerStep)
		for _, w := range n.witnesses {
			if w.Get(d) != nil || w.Stalled(d) != named {
				t.Errorf("named by a statement: %t; %s has it: %t, and would fetch it: %t", named, w.peer, w.Get(d) != nil, w.Stalled(d))
			}
		}
	}
}
