package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

func TestAStandbyWithTheLeadersPlanKeepsAChange(t *testing.T) { failAfterAStandbyJoins(t, true) }

// F2920: the same, but the standby has the leader's feed and none of its plans.
func TestBugAStandbyWithoutTheLeadersPlanDropsAChange(t *testing.T) {
	if knownbug.Open(t, "F2920", "a change had a 202, and is dropped") {
		return
	}
	failAfterAStandbyJoins(t, false)
}

// failAfterAStandbyJoins has one replica lead alone, and a second join it. The leader says that a change waits, and dies. The third returns.
func failAfterAStandbyJoins(t *testing.T, plansArrive bool) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	leader, standby, third := n.replicas[0], n.replicas[1], n.replicas[2]
	n.kill(n.replicas...)
	n.start(leader)
	n.publishes(3, 20*time.Second)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, plans := m.(*wire.Plan); return plans && !plansArrive }
	n.start(standby)
	n.await(10*time.Second, "the standby to join", func() bool { return leader.Status().Leading && leader.SetSize() == 2 })
	n.untilPhase(400 * time.Millisecond)
	waiting := n.change("a")
	n.must(n.offerWith(leader, nil, waiting))
	if n.numberOf(waiting) != 0 || standby.Place(waiting.ID).Serial == 0 {
		t.Fatal("it does not wait at both")
	}
	n.kill(leader)
	n.drop, n.unaudited = nil, true
	n.start(third)
	if n.publishes(20, 30*time.Second); n.numberOf(waiting) == 0 {
		t.Error("a change had a 202, and is dropped, though a standby that had it on disk has run all along")
	}
}
