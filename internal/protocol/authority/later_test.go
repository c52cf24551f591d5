package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestARebuildNeedsNeitherTheFirstRosterNorTheFirstStatement(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeStrangers()
	n.approveAll(next)
	n.await(5*time.Minute, "the handover", n.hasHandedOver)
	n.publishes(300, 10*time.Minute)
	head := n.head()
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskEntries)
		return ok && ask.First == 1
	}
	n.loseAllButTheNewcomers(next)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+5 })
	n.drop = nil
}

func TestWitnessesThatMoveGetTheOrdersAgainAtOnce(t *testing.T) {
	n := newNetwork(t, 3, mayRebuild)
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	n.must(n.revoke("alice"))
	n.Run(5 * time.Second)
	for i := range n.keys.Roster.Witnesses {
		n.startWitness(n.keys, i)
		n.Run(4 * time.Second)
	}
	head := n.head()
	n.restoreAll(old)
	n.await(2*time.Minute, "the restore", func() bool { return n.head() > head+3 })
	n.hasTokens()
}
