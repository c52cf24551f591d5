package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// Relays and couriers keep the statements going, but a batch and an order need a threshold to answer the leader itself.
func TestALeaderThatHearsTooFewWitnessesForABatchGivesWay(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, knownTwenty)
	leader := n.leader()
	n.Run(2 * time.Minute)
	if n.leader() != leader {
		t.Fatal("it gave way for no reason")
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == leader.peer && n.seated(to, 0, 7) || to == leader.peer && n.seated(from, 0, 7)
	}
	batch := n.largeChange("a")
	n.commit(leader, batch)
	n.awaitPublished(batch, time.Minute)
	n.must(n.addToken("one"))
	n.drop = nil
}

func TestALeaderThatTooFewWitnessesHearGivesWay(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, knownTwenty)
	leader := n.leader()
	n.Run(2 * time.Minute)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == leader.peer && n.seated(to, 0, 7) }
	batch := n.largeChange("a")
	n.commit(leader, batch)
	n.awaitPublished(batch, 3*time.Minute)
	n.drop = nil
}

func TestALeaderWhoseLargePacketsAreLostGivesWay(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		return from == leader.peer && wire.KindOf(m) != nil && len(wire.Encode(m)) > 1100
	}
	n.offer(leader, n.change("a", "b", "c", "d", "e", "f", "g", "h"))
	n.publishes(4, 6*time.Second)
	n.drop = nil
}
