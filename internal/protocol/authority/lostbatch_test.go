package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The replica that is left has the entry of a large change, and its bytes went with the other two disks.
func TestBugChangesWaitAfterARebuildForOneThatNobodyHas(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = true })
	n.untilPhase(300 * time.Millisecond)
	leader, storing, left := n.leader(), n.followers()[0], n.followers()[1]
	c := n.largeChange("a")
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != storing.peer }
	n.must(n.submit(leader, c))
	n.await(time.Second, "the entry", func() bool { _, known := left.Receipt(c.ID); return known })
	n.wipe(leader, storing)
	n.kill(left)
	n.drop, n.acked = nil, nil
	n.start(n.replicas...)
	n.publishes(2, time.Minute)
	later := n.change("b")
	n.await(15*time.Second, "a later change", func() bool { return n.confirm(left, later) == nil })
}
