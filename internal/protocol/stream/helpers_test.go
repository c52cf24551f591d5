package stream

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// connect leaves a path only between the witnesses that may talk, and between each and the leader.
func (n *network) connect(mayTalk func(a, b int) bool) {
	n.tamper = func(from, to int, m wire.Message) wire.Message {
		if from >= 0 && to >= 0 && !mayTalk(from, to) {
			return nil
		}
		return m
	}
}

// timeToArrive sends a lean segment, and returns when a statement may name it.
func (n *network) timeToArrive(size int) time.Duration {
	transfer := n.sendLean(n.random(size))
	n.RunUntil(Retention, func() bool { return transfer.Arrived(n.Now()) })
	return n.Now().Sub(transfer.Queued)
}

// F3018. No later segment may be named before such a one.
func TestASegmentOfWhichMostHaveSeenNothingIsConfirmed(t *testing.T) {
	n := newNetwork(t, 24)
	n.connect(func(int, int) bool { return false })
	if took := n.timeToArrive(100); took > 3*horizon {
		t.Errorf("it took %v", took)
	}
}

// usualTimeToArrive returns the median for a full block, once the witnesses have had five.
func (n *network) usualTimeToArrive() time.Duration {
	var took []time.Duration
	for range 16 {
		took = append(took, n.timeToArrive(BlockSize))
		n.Run(horizon)
	}
	return slices.Sorted(slices.Values(took[5:]))[5]
}

// F3018. The leader answers no repair, as if it had 2,000 to serve.
func TestWitnessesBehindNATsNeedOneRepair(t *testing.T) {
	n := newNetwork(t, 24)
	n.tamper = func(from, to int, m wire.Message) wire.Message {
		_, repair := m.(*wire.Repair)
		if repair && to < 0 || from >= 0 && to >= 0 && !aQuarter(from) && !aQuarter(to) {
			return nil
		}
		return m
	}
	if took := n.usualTimeToArrive(); took > horizon {
		t.Errorf("a block takes %v", took)
	}
}

// F3018. In a single group, all that have one version of IP lack the same symbols.
func TestWitnessesThatHaveNeededTheLeaderAskItSooner(t *testing.T) {
	n := newNetwork(t, 24)
	n.connect(func(a, b int) bool { return a%2 == b%2 })
	if took := n.usualTimeToArrive(); took > time.Second {
		t.Errorf("a block takes %v", took)
	}
}

func TestASilentNeighbourIsAskedAndDoesNotCount(t *testing.T) {
	n := newNetwork(t, 24)
	h, now := &n.witnesses[0].helpers, n.Now()
	all := h.nextNeighbours(len(h.neighbours), now)
	h.answered(all[3])
	if next := h.nextNeighbours(1, now.Add(slowestTrip)); len(next) != 4 || next[3] != all[3] {
		t.Errorf("it asks %v, and only %v has answered", next, all[3])
	}
	if next := h.nextNeighbours(1, now.Add(3*slowestTrip)); len(next) != len(all) {
		t.Errorf("it asks %v, and all are silent", next)
	}
}
