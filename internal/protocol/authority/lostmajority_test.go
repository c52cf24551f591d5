package authority_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func TestADiskFromBeforeAChangeOfTheKeyAsksForNoKey(t *testing.T) {
	key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
	n := newNetwork(t, 3, withRealKeys)
	r := n.replicas[0]
	n.kill(n.replicas...)
	n.config.Key, n.config.Later = key, n.successor(key).Roster
	n.start(r)
	if n.Run(time.Second); r.Status().Problem != "it is catching up" {
		t.Errorf("its problem is that %s", r.Status().Problem)
	}
	n.kill(r)
	n.config.Key, n.config.Later = n.keys.Authority, nil
	n.start(n.replicas...)
}

// goesOnWithoutAnOperator checks that the replicas that run publish within 5 s, have the token, and take orders.
func (n *network) goesOnWithoutAnOperator() {
	n.t.Helper()
	head := uint64(len(n.stamped))
	n.await(5*time.Second, "the log to go on", func() bool { return n.head() > head })
	n.hasTokens("alice")
	n.must(n.revoke("alice"))
}

// Two disks are from the middle of a replacement, when four replicas were listed. The third is from before all disks were lost.
func TestDisksOfDifferentAgesGoOnByThemselves(t *testing.T) {
	n := newNetwork(t, 3)
	first, second, removed := n.replicas[0], n.replicas[1], n.replicas[2]
	oldest := first.disk.Clone()
	n.rebuild()
	n.must(n.addToken("alice"))
	fresh := n.listNewcomer()
	n.start(fresh)
	n.add(first, fresh)
	old := n.backUpAll()
	n.remove(first, removed)
	n.kill(first, second, fresh)
	first.disk, second.disk, fresh.disk = oldest, old[1], old[3]
	n.config.Replicas = []core.Peer{first.peer, second.peer, fresh.peer}
	n.start(first, second, fresh)
	if n.goesOnWithoutAnOperator(); first.lists(removed) {
		t.Error("the removal was undone")
	}
}

func TestASurvivorBetweenADeadReplicaAndAnEmptyOneGoesOn(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	dead, emptied, survivor := n.leader(), n.followers()[0], n.followers()[1]
	n.kill(survivor)
	n.start(survivor)
	n.recovers()
	n.kill(dead)
	n.wipe(emptied)
	n.start(emptied)
	n.goesOnWithoutAnOperator()
}

func TestASoleReplicaThatIsRestoredFromBeforeARemovalGoesOn(t *testing.T) {
	n := newNetwork(t, 2)
	n.must(n.addToken("alice"))
	r, removed := n.leader(), n.followers()[0]
	rollBack := n.backUp(r)
	n.remove(r, removed)
	rollBack()
	n.config.Replicas = []core.Peer{r.peer}
	n.start(r)
	if n.goesOnWithoutAnOperator(); r.lists(removed) {
		t.Error("the removal was undone")
	}
}

// A copy of a change is held up while that is refused, and all disks are lost.
func TestAForwardFromALogThatWasLostComesToNothing(t *testing.T) {
	n := newNetwork(t, 3)
	n.Run(30 * time.Second)
	var held []*wire.Forward
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if f, ok := m.(*wire.Forward); ok {
			held = append(held, new(*f))
		}
		return false
	}
	c := n.refuseAlias(n.followers()[0])
	if n.drop = nil; len(held) == 0 {
		t.Fatal("nothing was forwarded")
	}
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	for _, m := range held {
		n.leader().Receive(n.followers()[0].peer, m)
	}
	if n.publishes(3, 5*time.Second); n.numberOf(c) != 0 {
		t.Error("it was refused, and is published")
	}
}
