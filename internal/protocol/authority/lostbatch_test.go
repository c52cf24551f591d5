package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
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

// strand has changes wait, of which the first is large. Its bytes are left on one replica, which is dead.
func (n *network) strand(changes ...snapshot.Change) (holder *replica) {
	n.untilPhase(200 * time.Millisecond)
	leader, holder, other := n.leader(), n.followers()[0], n.followers()[1]
	old := leader.disk.Clone()
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != holder.peer }
	for _, c := range changes {
		n.must(n.submit(leader, c))
		n.await(time.Second, "the feed", func() bool { _, known := other.Receipt(c.ID); return known })
	}
	n.kill(leader, holder)
	leader.disk, n.drop = old, nil
	n.start(leader)
	return holder
}

// Only a denial shortens the wait: the replica that says nothing may have the bytes.
func TestASilentReplicaIsWaitedForBeforeAChangeIsDropped(t *testing.T) {
	n := newNetwork(t, 3)
	large := n.largeChange("a")
	holder := n.strand(large)
	n.Run(20 * time.Second)
	n.start(holder)
	n.awaitPublished(large, 10*time.Second)
}

// offerBundle has two large changes wait behind a third, so that they go as one batch.
func (n *network) offerBundle() (changes []snapshot.Change) {
	n.untilPhase(100 * time.Millisecond)
	changes = []snapshot.Change{n.largeChange("a"), n.largeChange("b"), n.largeChange("c")}
	for _, c := range changes {
		n.commit(n.leader(), c)
	}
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

// The bytes of a large change turn up about when the leader gives up on it.
func TestAChangeThatIsBeingDroppedIsInNoStatement(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	stranded := func(t *testing.T) (n *network, large, small snapshot.Change, holder *replica) {
		n = newSeeded(t, 1, 3, func(n *network) {
			log := new(strings.Builder)
			for _, r := range n.replicas {
				r.log = log
			}
		})
		large, small = n.largeChange("a"), parseChange("small", "add x.test. 60 TXT x")
		holder = n.strand(large, small)
		n.leader()
		n.trip = 40 * time.Millisecond
		return n, large, small, holder
	}
	dropped := func(r *replica) bool { return strings.Contains(r.log.String(), "a waiting change is dropped") }
	var givesUpAt time.Time // the same in each run, since they have one seed
	t.Run("never", func(t *testing.T) {
		n, _, _, holder := stranded(t)
		n.await(45*time.Second, "the leader to drop it", func() bool { return dropped(holder) })
		givesUpAt, n.acked = n.Now(), n.acked[1:]
	})
	for _, off := range []time.Duration{-200, -20, 0, 20, 200} {
		t.Run(fmt.Sprint(off*time.Millisecond), func(t *testing.T) {
			if givesUpAt.IsZero() {
				t.Skip("it needs the first case")
			}
			n, large, small, holder := stranded(t)
			leader := n.leader()
			n.Run(givesUpAt.Add(off * time.Millisecond).Sub(n.Now()))
			if dropped(leader) != (off >= 0) {
				t.Fatalf("that the leader has dropped it is %v", dropped(leader))
			}
			standby := n.followers()[0]
			standby.syncTime = 1200 * time.Millisecond
			leader.Submit(large, func(error) {})
			n.Wake(leader.peer)
			n.Run(time.Second)
			standby.syncTime, n.trip = 0, 10*time.Millisecond
			n.start(holder)
			n.Run(5 * time.Second)
			n.insist(large)
			n.insist(small) // and the audit finds each once
		})
	}
}
