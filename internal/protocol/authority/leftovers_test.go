package authority_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/migrate"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The tests of package e2e upgrade the real release 7.

// leaveQueue has changes to one name wait behind a batch, and writes them to the journals. One replica's lacks the last.
func (n *network) leaveQueue(short *replica) (changes []snapshot.Change) {
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Have); return is }
	changes = []snapshot.Change{n.largeChange("a"), n.change("a7"), n.change("a7"), n.change("a7")}
	for i, c := range changes {
		n.must(n.offerWith(n.leader(), nil, c))
		n.Run(500 * time.Millisecond)
		for _, r := range n.replicas {
			if r != short || i < len(changes)-1 {
				r.SaveQueue()
			}
		}
	}
	n.Run(500 * time.Millisecond)
	return changes
}

// Nobody repeats them. The audit holds the log to their order.
func TestChangesThatWaitedAtTheUpgradeArePublishedFirst(t *testing.T) {
	t.Parallel()
	for short := range 3 {
		t.Run(fmt.Sprint("replica ", short, " lacks the last"), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.acked = n.leaveQueue(n.replicas[short])
			n.kill(n.replicas...)
			n.drop = nil
			n.start(n.replicas...)
			n.insist(n.change("a7"))
		})
	}
}

// A later change to their name has been confirmed since these disks were copied.
func TestChangesThatTheLogHasGoneOnWithoutAreNotReplayed(t *testing.T) {
	n := newNetwork(t, 3)
	changes := n.leaveQueue(nil)
	old := n.backUpAll()
	n.wipe(n.replicas...)
	n.drop = nil
	n.start(n.replicas...)
	later := n.change("a7")
	n.await(time.Minute, "the later change", func() bool { return n.confirm(n.replicas[0], later) == nil })
	n.restoreAll(old)
	n.publishes(8, time.Minute)
	for i, c := range changes {
		if n.numberOf(c) != 0 {
			t.Errorf("change %d is published", i)
		}
	}
}

// The gate lets one of them wait for good, since the witnesses get no orders.
func TestALeftoverThatMustWaitHoldsUpOthersOnlyForAWhile(t *testing.T) {
	n := newNetwork(t, 3, mayPutBack)
	n.must(n.confirm(n.leader(), writesSerial(900)))
	n.holdBatch()
	putBack := writesSerial(700)
	putBack.Edits = append(putBack.Edits, n.change("a7").Edits...)
	n.must(n.offerWith(n.leader(), nil, putBack))
	n.leader().SaveQueue()
	n.Run(time.Second)
	n.kill(n.replicas...)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Escrow); return is }
	n.start(n.replicas...)
	began := n.Now()
	n.insist(n.change("takedown"))
	if took := n.Now().Sub(began); took < 10*time.Second || n.numberOf(putBack) != 0 {
		t.Errorf("it was given up after %v, and is in statement %d", took, n.numberOf(putBack))
	}
}

// failingRemoval is a folder whose process dies before it removes one file.
type failingRemoval struct {
	disk.FS
	name string
}

func (f failingRemoval) Remove(name string) error {
	if name == f.name {
		return errors.New("killed")
	}
	return f.FS.Remove(name)
}

// F3302: the log's older copy was left, and passed for the newest.
func TestACrashAmongTheConvertersRemovalsLosesNothing(t *testing.T) {
	t.Parallel()
	for _, diesAt := range []string{"raft.0", "raft.1", "hearsay"} {
		t.Run(diesAt, func(t *testing.T) {
			var stale, waiting snapshot.Change
			n := newSeeded(t, 1, 1, func(n *network) {
				stale, waiting = n.change("a"), n.change("b")
				n.config.Zone = func() ([]byte, error) { return nil, nil }
				r := n.replicas[0]
				n.writeRaftLog(r, 1, stale)
				n.writeRaftLog(r, 2, waiting) // a compaction, into the other file
				if migrate.Replica(failingRemoval{r.disk, diesAt}, time.Now(), time.Second, rand.Uint64) == nil {
					t.Fatal("the converter has not died")
				}
			})
			n.expect(waiting, nil)
			n.publishes(5, time.Minute)
			if n.numberOf(waiting) == 0 || n.numberOf(stale) != 0 {
				t.Errorf("the waiting change is in %d, and the stale one in %d", n.numberOf(waiting), n.numberOf(stale))
			}
		})
	}
}

// F3308: a piece of the feed of a leader of release 7 comes after the next one. The audit holds the log to their order.
func TestLeftoversKeepTheirOrderAcrossAGapInTheFeed(t *testing.T) {
	t.Parallel()
	for name, gap := range map[string]bool{"control": false, "gap": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, losing := n.leader(), false
			changes := []snapshot.Change{n.largeChange("a"), n.change("a7"), n.change("a7")}
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				switch m := m.(type) {
				case *wire.Keepalive:
					if from == leader.peer {
						m.Release.Version = 7
					}
				case *wire.Taken:
					return losing && len(m.Changes) > 0 && m.Changes[0].ID == changes[1].ID
				case *wire.Have:
					return true
				}
				return false
			}
			n.Run(time.Second)
			for i, c := range changes {
				losing = gap && i > 0
				n.must(n.offerWith(leader, nil, c))
				n.Run(300 * time.Millisecond)
			}
			losing = false
			n.Run(500 * time.Millisecond)
			n.acked = changes
			n.kill(leader)
			n.drop = nil
			n.publishes(8, time.Minute)
		})
	}
}
