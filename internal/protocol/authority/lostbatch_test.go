package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// The replica that is left knows of a large change, and its bytes went with the other two disks.
func TestBugChangesWaitAfterARebuildForOneThatNobodyHas(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = true })
	n.untilPhase(300 * time.Millisecond)
	leader, storing, left := n.leader(), n.followers()[0], n.followers()[1]
	c := n.largeChange("a")
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != storing.peer }
	n.must(n.submit(leader, c))
	n.await(time.Second, "the feed", func() bool { _, known := left.Receipt(c.ID); return known })
	n.wipe(leader, storing)
	n.kill(left)
	n.drop, n.acked = nil, nil
	n.start(n.replicas...)
	n.publishes(2, time.Minute)
	later := n.change("b")
	n.await(15*time.Second, "a later change", func() bool { return n.confirm(left, later) == nil })
}

// offerBundle has two large changes wait behind a third, so that they go as one batch.
func (n *network) offerBundle() (changes []snapshot.Change) {
	n.untilPhase(100 * time.Millisecond)
	changes = []snapshot.Change{n.largeChange("a"), n.largeChange("b"), n.largeChange("c")}
	loss := n.loss
	n.loss = 0 // or one may come a statement later
	for _, c := range changes {
		n.commit(n.leader(), c)
	}
	n.loss = loss
	return changes
}

// Witnesses know a bundle only by its own digest, and fetch it by that once the stream has no more to give.
func TestABundleIsPublishedAfterItsSymbolsWereLost(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, symbol := m.(*wire.Symbol); return symbol }
	changes := n.offerBundle()
	if n.awaitPublished(changes[0], time.Minute); n.awaitPublished(changes[1], time.Minute) != n.awaitPublished(changes[2], time.Minute) {
		t.Error("there was no bundle")
	}
}

// The replica that is left has the plan of a statement, and the changes in its bundle went with the other two disks.
func TestAStatementsBundleIsTakenFromTheWitnesses(t *testing.T) {
	n := newNetwork(t, 3)
	leader, storing, left := n.leader(), n.followers()[0], n.followers()[1]
	var bundled *cosign.Statement
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		p, proposal := m.(*wire.Proposal)
		if proposal && bundled == nil {
			if s := testnet.Must(cosign.ParseStatement(p.Statement)); s.Batch.Size > 150<<10 {
				bundled = s
			}
		}
		return proposal && bundled != nil || carriesBatch(m) && to == left.peer
	}
	n.offerBundle()
	n.await(20*time.Second, "a statement with the bundle", func() bool { return bundled != nil })
	n.Run(500 * time.Millisecond)
	n.wipe(leader, storing)
	n.drop = nil
	n.start(leader, storing)
	n.await(2*time.Minute, "that statement", func() bool { return n.head() > bundled.Number })
}
