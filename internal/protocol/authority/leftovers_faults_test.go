package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// stopForUpgrade stops all replicas with their queues on disk, as release 7 leaves them. Nobody repeats those changes.
func (n *network) stopForUpgrade() {
	n.Run(500 * time.Millisecond)
	for _, r := range n.replicas {
		r.SaveQueue()
	}
	n.Run(500 * time.Millisecond)
	n.kill(n.replicas...)
	n.unconfirmed = nil
	n.drop = nil
}

// leaveBatchAt queues changes, and keeps the bytes of large ones from all but the leader and the holder. It stops the replicas, and erases the leader's disk.
func (n *network) leaveBatchAt(holder *replica, queue func(leader *replica)) {
	leader := n.leader()
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != holder.peer }
	queue(leader)
	n.stopForUpgrade()
	n.wipe(leader)
}

func TestALargeLeftoverIsFetchedFromItsOnlyHolder(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{0, 20 * time.Second} {
		for i := range 2 {
			t.Run(fmt.Sprint("standby ", i, " is away for ", away), func(t *testing.T) {
				n := newNetwork(t, 3)
				leader, holder, other := n.leader(), n.followers()[i], n.followers()[1-i]
				batch := n.largeChange("a")
				n.leaveBatchAt(holder, func(r *replica) { n.must(n.submit(r, batch)) })
				n.start(leader, other)
				n.Run(away)
				n.start(holder)
				n.awaitPublished(batch, 20*time.Second)
			})
		}
	}
}

// The difference was made from the zone that the lost batch leaves.
func TestALeftoverDifferenceIsDroppedWithABatchThatNobodyHas(t *testing.T) {
	n := newNetwork(t, 3)
	first := n.largeChange("a")
	n.must(n.confirm(n.leader(), first))
	n.publishes(2, 3*time.Second)
	away, back, c := n.change("a0"), first, n.change("a1")
	back.ID[0]++
	holder := n.followers()[0]
	n.leaveBatchAt(holder, func(leader *replica) {
		difference := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		difference.MadeFrom(leader.Ledger().Head().Snapshot.Root())
		difference.Early = true
		n.untilPhase(200 * time.Millisecond)
		n.must(n.submit(leader, away))
		n.must(n.offerWith(leader, nil, back))
		if err := n.call(leader, func(done func(error)) { leader.Take(difference, done) }); err != authority.ErrPending {
			t.Fatal(err)
		}
	})
	n.wipe(holder)
	n.start(n.replicas...)
	n.insist(n.change("later"))
	if n.numberOf(back) != 0 || n.numberOf(c) != 0 {
		t.Errorf("the lost batch is in statement %d, and the difference in %d", n.numberOf(back), n.numberOf(c))
	}
}

// F2550: the first is refused without the revoked token's change, and would pass after the second. The batch ahead of them must outlast the leader.
func TestALeftoverThatWasDroppedDoesNotComeBackUnderALaterLeader(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, time.Second, 2 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint("the leader dies after ", delay), func(t *testing.T) {
			o := newOverwriting(t)
			o.must(o.offerWith(o.leader(), nil, o.second))
			o.stopForUpgrade()
			o.start(o.replicas...)
			leader := o.leader()
			o.Run(delay)
			o.kill(leader)
			o.Run(10 * time.Second)
			o.endsWithTheSecond(t)
		})
	}
}

// F3304. The first leftover is dropped, and the leader dies once it has queued the others. The last is a batch, which
// no witness gets before then. Nobody repeats them.
func TestALeftoverBehindADroppedOneOutlastsItsLeader(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
		for _, all := range []bool{false, true} {
			t.Run(fmt.Sprint("after ", delay, ", all replicas: ", all), func(t *testing.T) {
				o := newOverwriting(t)
				batch := o.largeChange("z")
				o.must(o.offerWith(o.leader(), nil, o.second))
				o.must(o.offerWith(o.leader(), nil, batch))
				o.acked = append(o.acked, o.second, batch)
				o.stopForUpgrade()
				o.start(o.replicas...)
				leader := o.leader()
				if !o.RunUntil(30*time.Second, func() bool { return leader.Place(o.second.ID).Serial != 0 }) {
					t.Fatal("the second leftover is never queued")
				}
				o.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Have); return is }
				o.Run(delay)
				o.kill(leader)
				if all {
					o.kill(o.running()...)
					o.start(o.replicas...)
				}
				o.drop = nil
				o.Run(20 * time.Second)
				first, second, last := o.numberOf(o.first), o.numberOf(o.second), o.numberOf(batch)
				if first != 0 || second == 0 || last == 0 {
					t.Errorf("the leftovers are in the statements %d, %d and %d", first, second, last)
				}
			})
		}
	}
}

// F2020: the add has got its TTL from a change before it, whose token is then revoked.
func TestALeftoverAddWithoutATTLTakesThePresentOne(t *testing.T) {
	n := newNetwork(t, 3)
	leader, token := n.leader(), tokenOf("a7")
	n.must(n.addToken("a7"))
	n.must(n.confirm(leader, parseChange("first", "add a7.test. 86400 NS a.example.")))
	n.holdBatch()
	n.must(n.offerWith(leader, &token, parseChange("ttl", "replace a7.test. 300 NS a.example.")))
	add := openChange("add", "add a7.test. NS b.example.")
	leader.Submit(add, func(error) {})
	leader.RevokeKeepingQueue("a7")
	n.must(n.revoke("a7"))
	n.stopForUpgrade()
	n.start(n.replicas...)
	n.awaitPublished(add, 20*time.Second)
	n.acked = append(n.acked, parseChange("add", "add a7.test. 86400 NS b.example."))
	n.must(n.confirm(n.leader(), add))
}

func openChange(key, text string) snapshot.Change {
	return snapshot.Change{ID: snapshot.ChangeID(key), Edits: testnet.Must(zone.ParseOpenEdits(strings.NewReader(text)))}
}

// F1781: another change with a leftover's key comes while the gate examines the batch ahead of the leftover.
func TestALeftoverKeepsItsKeyFromAChangeThatCouldPass(t *testing.T) {
	n := newNetwork(t, 3)
	batch, leftover, rival := n.holdBatch(), n.change("a7"), n.change("c")
	rival.ID = leftover.ID
	n.must(n.submit(n.leader(), leftover))
	n.stopForUpgrade()
	for _, r := range n.replicas {
		r.gateTime = 6 * time.Second
	}
	n.start(n.replicas...)
	leader := n.leader()
	for range 30 {
		leader.offer(rival, func(err error) {
			if err == nil {
				t.Error("it is taken in the place of the leftover")
			}
		})
		n.Wake(leader.peer)
		n.Run(100 * time.Millisecond)
	}
	if n.numberOf(batch) != 0 {
		t.Fatal("the batch has been judged")
	}
	n.awaitPublished(leftover, 30*time.Second)
	if err := n.confirm(n.leader(), rival); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("its rival gets %v", err)
	}
}

// The disk from the upgrade is put back when the log has forgotten the leftovers' keys. The audit looks for repeats.
func TestLeftoversFromBeforeAllThatIsReadBackAreDropped(t *testing.T) {
	long(t)
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.holdBatch()
	n.must(n.submit(r, n.change("a7")))
	n.stopForUpgrade()
	old := r.disk.Clone()
	n.start(r)
	n.insist(n.change("a7"))
	n.Run(62 * time.Minute)
	head := r.head()
	n.kill(r)
	r.disk = old
	n.start(r)
	n.await(5*time.Minute, "the log to go on", func() bool { return r.head() > head+5 })
}
