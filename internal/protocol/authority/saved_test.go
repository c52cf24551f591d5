package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

func (n *network) refuseNewFiles() {
	for _, r := range n.replicas {
		r.refuse("create", "stored-")
	}
}

func (n *network) restartWithRoom() {
	n.kill(n.replicas...)
	for _, r := range n.replicas {
		r.disk.OnWrite(nil)
	}
	n.drop = nil
	n.start(n.replicas...)
}

func TestAnOrderThatHasNoFileOutlastsARestart(t *testing.T) {
	t.Parallel()
	for name, logSize := range map[string]int{"appended": 0, "compacted": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = logSize })
			n.refuseNewFiles()
			n.must(n.addToken("alice"))
			n.Run(10 * time.Second)
			n.untilPhase(300 * time.Millisecond)
			n.must(n.submit(n.leader(), n.change("a")))
			n.restartWithRoom()
			n.hasTokens("alice")
		})
	}
}

// F2027: the witnesses never get the order, so only the journals have it.
func TestAnOrderThatHasNoFileAndNoEscrowOutlastsARestart(t *testing.T) {
	t.Parallel()
	for name, logSize := range map[string]int{"appended": 0, "compacted": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = logSize })
			n.refuseNewFiles()
			n.drop = func(_, _ core.Peer, m wire.Message) bool { _, is := m.(*wire.Escrow); return is }
			if err := n.addToken("alice"); err != authority.ErrNotSafe {
				t.Fatal(err)
			}
			n.restartWithRoom()
			n.hasTokens("alice")
		})
	}
}

func TestTheLogGoesOnWithoutADraftedBatchThatNoReplicaHasSaved(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		for _, keepers := range []int{0, 7} {
			t.Run(fmt.Sprint(replicas, " replicas, and ", keepers, " witnesses keep the draft"), func(t *testing.T) {
				n := newNetwork(t, replicas)
				c, drafted := n.largeChange("a"), false
				n.drop = func(from, _ core.Peer, m wire.Message) bool {
					l, lodges := m.(*wire.Lodge)
					drafted = drafted || lodges && testnet.Must(cosign.ParseStatement(l.Statement)).Batch.Size > 0
					return drafted && (!from.IsReplica() || lodges && keepers == 0)
				}
				n.leader().Submit(c, func(error) {})
				n.await(10*time.Second, "the draft", func() bool { return drafted })
				n.refuseNewFiles()
				for _, r := range n.replicas { // no batch is drafted before one has saved it, but files can be lost
					n.must(r.disk.Remove(blobs.FileName(cosign.DigestOf(snapshot.AppendChange(nil, c)))))
					n.must(r.disk.Sync())
				}
				n.Run(500 * time.Millisecond)
				n.restartWithRoom()
				if keepers == 0 {
					n.drop = func(from, _ core.Peer, m wire.Message) bool { return !from.IsReplica() && carriesBatch(m) }
				} else {
					n.acked = append(n.acked, c)
				}
				n.publishes(4, 10*time.Second)
				n.insist(n.change("b"))
			})
		}
	}
}

// deposeTwo has one replica of three go on alone. The others still follow their leader.
func (n *network) deposeTwo() (old, second, far *replica) {
	old, second, far = n.leader(), n.followers()[0], n.followers()[1]
	n.leaveAlone(far)
	n.await(10*time.Second, "the third to go on alone", func() bool { return n.leader() == far && far.Current() })
	return old, second, far
}

func TestARemovalThatIsNotSafeMakesNoReplicaCurrent(t *testing.T) {
	n := newNetwork(t, 3)
	old, second, far := n.deposeTwo()
	n.publishes(3, 5*time.Second)
	if err := n.call(old, func(done func(error)) { old.ExpelReplica(far.Address(), done) }); err != authority.ErrNotSafe {
		t.Fatal(err)
	}
	for _, r := range []*replica{old, second} {
		if err := n.call(r, r.CatchUp); r.Current() || err == nil {
			t.Errorf("%s is at %d of %d, and may deny the rest", r.peer, r.head(), far.head())
		}
	}
}

func TestDeposedReplicasPublishNoChangeOfARevokedToken(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	old, second, _ := n.deposeTwo()
	n.must(n.revoke("alice"))
	c := n.change("alice")
	for _, r := range []*replica{old, second} {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.SentWith(new(tokenOf("alice")))
		if err := n.call(r, func(done func(error)) { r.Take(s, done) }); !errors.Is(err, authority.ErrUnavailable) {
			t.Errorf("%s: %v", r.peer, err)
		}
	}
	n.drop = nil
	if n.publishes(8, 20*time.Second); n.numberOf(c) != 0 {
		t.Error("it is published")
	}
}

func TestASoleReplicaIsNotRemovedForOneThatHearsNoWitness(t *testing.T) {
	n := newNetwork(t, 1)
	old, fresh := n.replicas[0], n.listNewcomer()
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return slices.Contains([]core.Peer{from, to}, fresh.peer) && from.IsReplica() != to.IsReplica()
	}
	n.start(fresh)
	n.add(old, fresh)
	n.Run(10 * time.Second)
	if err := n.call(old, func(done func(error)) { old.RemoveReplica(old.Address(), done) }); inEffect(err) == nil {
		t.Errorf("the removal: %v", err)
	}
	n.publishes(15, 17*time.Second)
	n.drop = nil
	n.Run(time.Minute)
	n.remove(old, old)
}

// The successor's first plan names a head that only the last leader's plan has, and no ledger has synced.
func TestAStatementThatWasServedJustBeforeAFailOverOutlastsAPowerCut(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize, n.loss = 0, 0 })
	n.untilPhase(400 * time.Millisecond)
	head, old := n.head(), n.leader()
	n.kill(old)
	n.leader()
	n.Run(50 * time.Millisecond)
	n.silenceWitnesses()
	for _, r := range n.running() {
		r.disk.Crash(nil)
		if n.start(r); r.head() != head {
			t.Errorf("%s had served %d, and is back at %d", r.peer, head, r.head())
		}
	}
}
