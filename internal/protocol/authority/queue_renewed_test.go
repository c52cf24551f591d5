package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F2710: the standbys are cut off, and hand the lead down. The leader renews its claim and keeps its feed, so theirs has the higher ballot.
func TestAChangeOfAHandDownUndoesNoneThatTheOldLeaderHasConfirmedSince(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]bool{"the next leader hears them": false, "one in between dies before it has settled": true} {
		t.Run(name, func(t *testing.T) { undoByAHandDown(t, between) })
	}
}

func undoByAHandDown(t *testing.T, between bool) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	far, parted := n.leader(), n.followers()
	n.leaveAlone(far)
	n.await(3*time.Second, "a hand-down", func() bool { return slices.ContainsFunc(parted, (*replica).Leads) })
	first, second := n.change("a"), n.change("a")
	if err := n.call(parted[0], func(done func(error)) { parted[0].offer(first, done) }); err != nil {
		t.Fatal(err)
	}
	n.await(10*time.Second, "the leader to go on alone", func() bool { return far.SetSize() == 1 && far.Current() })
	n.must(n.confirm(far, second))
	if between { // a batch waits, and takes the next leader long to judge
		cut := n.drop
		n.drop = func(from, to core.Peer, m wire.Message) bool { return cut(from, to, m) || carriesBatch(m) }
		far.offer(n.largeChange("b"), func(error) {})
		n.Run(time.Second)
		n.kill(far)
		far.gateTime = time.Minute
		n.start(far)
		n.await(10*time.Second, "the leader in between", far.Leads)
		n.Run(time.Second)
		far.gateTime = 0
	}
	n.kill(n.replicas...)
	n.drop = nil
	n.start(n.replicas...)
	if n.publishes(8, 20*time.Second); n.numberOf(first) != 0 {
		t.Errorf("the second change is in statement %d, and the first in %d", n.numberOf(second), n.numberOf(first))
	}
}

// F2806: the leader has gone on alone, and its change still waits when the lead changes. It was taken after the standbys' had its 202.
func TestAChangeOfAHandDownUndoesNoneThatTheOldLeaderHasTakenSince(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	far, parted := n.leader(), n.followers()
	n.holdBatch() // both feeds have it
	n.Run(200 * time.Millisecond)
	held := n.drop
	n.leaveAlone(far)
	cut := n.drop
	n.drop = func(from, to core.Peer, m wire.Message) bool { return cut(from, to, m) || held(from, to, m) }
	n.await(3*time.Second, "a hand-down", func() bool { return slices.ContainsFunc(parted, (*replica).Leads) })
	first, second, apart := n.change("a7"), n.change("a7"), n.change("a8") // names of the batch
	n.must(n.offerWith(parted[0], nil, first))
	n.must(n.offerWith(parted[0], nil, apart))
	n.await(10*time.Second, "the leader to go on alone", func() bool { return far.SetSize() == 1 && far.Current() })
	n.commit(far, second)
	n.Run(200 * time.Millisecond)
	n.kill(n.replicas...)
	n.drop, n.unaudited = nil, true
	n.start(n.replicas...)
	n.awaitPublished(second, 20*time.Second)
	if n.publishes(8, 20*time.Second); n.numberOf(first) != 0 {
		t.Errorf("the second change is in statement %d, and the first in %d", n.numberOf(second), n.numberOf(first))
	}
}
