package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/snapshot"
)

// blobBugCopies counts the replicas that have c in a file of its own.
func blobBugCopies(n *network, c snapshot.Change) (copies int) {
	d := cosign.DigestOf(snapshot.AppendChange(nil, c))
	for _, r := range n.replicas {
		if _, err := disk.ReadFile(r.disk, fmt.Sprintf("stored-%x", d.Root[:])); err == nil {
			copies++
		}
	}
	return copies
}

// blobBugSplitAtEntry parts the replicas from each other just after the leader has sent the entry for c.
func blobBugSplitAtEntry(n *network, c snapshot.Change) {
	var splitAt time.Time
	n.loss = 0
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if raft, ok := m.(*wire.Raft); ok && splitAt.IsZero() && strings.Contains(string(raft.Body), string(c.ID[:])) {
			splitAt = n.Now()
		}
		return !splitAt.IsZero() && n.Now().After(splitAt) && from.IsReplica() && to.IsReplica()
	}
}

// The replicas cannot hear each other for a while, from the moment at which a large change is on all
// their disks and its entry is not committed yet. Its sender is told to try again, and does so
// afterwards. Nothing is killed, and no disk is lost.
func TestBugALargeChangeOutlastsAPartition(t *testing.T) {
	if knownbug.Open(t, "F1") {
		return
	}
	for _, partition := range []time.Duration{20 * time.Second, 35 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(partition), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.untilPhase(300 * time.Millisecond)
			leader, c := n.leader(), n.largeChange("a")
			blobBugSplitAtEntry(n, c)
			if err := n.submit(leader, c); !errors.Is(err, authority.ErrUnavailable) {
				t.Fatal(err)
			}
			before := blobBugCopies(n, c)
			n.Run(partition)
			after := blobBugCopies(n, c)
			n.drop = nil
			n.recovers()
			n.insist(c)
			if n.Run(2 * time.Minute); n.numberOf(c) == 0 {
				_, known := leader.Receipt(c.ID)
				t.Errorf("acknowledged, and not published 2 minutes later (still known: %v). It was on %d disks, and on %d when the partition ended", known, before, after)
			}
		})
	}
}

// The leader acknowledges a large change, and its machine is lost before the followers hear that
// the entry is committed. One of those is paused for a while.
func TestBugALargeChangeOutlastsOneLostDiskAndAPause(t *testing.T) {
	if knownbug.Open(t, "F1") {
		return
	}
	for _, pause := range []time.Duration{20 * time.Second, 35 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.untilPhase(300 * time.Millisecond)
			leader, paused, c := n.leader(), n.followers()[0], n.largeChange("a")
			blobBugSplitAtEntry(n, c)
			split := n.drop
			n.drop = func(from, to core.Peer, m wire.Message) bool { return split(from, to, m) && from == leader.peer }
			n.must(n.submit(leader, c))
			n.wipe(leader)
			n.drop, paused.paused = nil, true
			before := blobBugCopies(n, c)
			n.Run(pause)
			n.resume(paused)
			n.start(leader)
			if n.Run(2 * time.Minute); n.numberOf(c) == 0 {
				t.Errorf("acknowledged, on %d disks besides the lost one, and not published 2 minutes later", before)
			}
		})
	}
}

// One replica of three is dead, and the other two cannot hear each other for 35 s. Afterwards they
// are a majority again, and must publish the changes that they are sent.
func TestBugAPartitionDuringALargeChangeDoesNotStopAllLaterChanges(t *testing.T) {
	if knownbug.Open(t, "F1") {
		return
	}
	n := newNetwork(t, 3)
	n.kill(n.followers()[0])
	n.untilPhase(300 * time.Millisecond)
	leader, c := n.leader(), n.largeChange("a")
	blobBugSplitAtEntry(n, c)
	if err := n.submit(leader, c); !errors.Is(err, authority.ErrUnavailable) {
		t.Fatal(err)
	}
	n.Run(35 * time.Second)
	n.drop = nil
	n.Run(10 * time.Minute)
	if n.numberOf(c) != 0 {
		n.acked = append(n.acked, c)
	}
	if err := n.submit(n.leader(), n.change("b")); err != nil {
		t.Errorf("a small change to another name, 10 minutes after the partition: %v (the leader's problem: %q)", err, n.leader().Status().Problem)
	}
}

// A replica leads for a moment while it is still fetching an acknowledged change. The other two, which
// have that on their disks, are down for a while. When they return, the copy takes two more seconds.
func TestBugAnAcknowledgedChangeIsNotAbandonedWhileTwoDisksHaveIt(t *testing.T) {
	if knownbug.Open(t, "F10") {
		return
	}
	for _, down := range []time.Duration{40 * time.Second, 70 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.loss = 0
			n.untilPhase(300 * time.Millisecond)
			first, c := n.leader(), n.largeChange("a")
			slow, other := n.followers()[0], n.followers()[1]
			copying := func(_, to core.Peer, m wire.Message) bool {
				return carriesBatch(m) && (to == slow.peer || !to.IsReplica())
			}
			n.drop = copying
			n.must(n.submit(first, c))

			// The other follower misses the next statement, so it is slow that can be elected.
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				return copying(from, to, m) || from == first.peer && to == other.peer
			}
			n.untilPhase(50 * time.Millisecond)
			n.kill(first)
			n.await(5*time.Second, "the next leader", func() bool { return slow.Status().Leading })
			n.kill(other)
			n.Run(down)

			n.drop = copying
			n.start(first, other)
			n.Run(2 * time.Second)
			copies := blobBugCopies(n, c)
			n.drop = nil
			if n.Run(2 * time.Minute); n.numberOf(c) == 0 {
				t.Errorf("acknowledged, on %d disks, and not published 2 minutes later", copies)
			}
		})
	}
}
