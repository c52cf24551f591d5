package authority_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// asksForARebuildWithout checks that r's log names the silent replica, and that to do as it says brings the log back.
func (n *network) asksForARebuildWithout(r, silent *replica) {
	n.t.Helper()
	n.Run(15 * time.Second)
	if said := r.log.String(); !strings.Contains(said, "start "+string(silent.peer[1:])) || !strings.Contains(said, "--rebuild --gone "+string(silent.peer[1:])) {
		n.t.Errorf("the log does not say what to do:\n%s", said)
	}
	rest, head := n.running(), n.head()
	n.kill(rest...)
	n.config.Replicas, n.config.Rebuild = nil, true
	for _, r := range rest {
		n.config.Replicas = append(n.config.Replicas, r.peer)
	}
	n.config.Gone = []core.Peer{silent.peer}
	n.start(rest...)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+8 })
	n.hasTokens("alice")
}

// Two disks are from the middle of a replacement, when four replicas voted. The third is from before a rebuild.
func TestOldDisksThatCanElectNobodySayWhatToDo(t *testing.T) {
	n := newNetwork(t, 3, mayRebuild)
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
	first.disk, second.disk, fresh.disk, fresh.log = oldest, old[1], old[3], new(strings.Builder)
	n.config.Replicas, n.config.Rebuild = []core.Peer{first.peer, second.peer, fresh.peer}, false
	n.start(first, second, fresh)
	n.asksForARebuildWithout(fresh, removed)
}

func TestASurvivorBetweenADeadReplicaAndAnEmptyOneSaysWhatToDo(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	dead, emptied, survivor := n.leader(), n.followers()[0], n.followers()[1]
	n.kill(survivor)
	survivor.log = new(strings.Builder)
	n.start(survivor)
	n.recovers()
	n.kill(dead)
	n.wipe(emptied)
	n.start(emptied)
	n.asksForARebuildWithout(survivor, dead)
}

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

func TestASoleReplicaThatIsRestoredFromBeforeARemovalSaysWhatToDo(t *testing.T) {
	n := newNetwork(t, 2)
	n.must(n.addToken("alice"))
	r, removed := n.leader(), n.followers()[0]
	rollBack := n.backUp(r)
	n.remove(r, removed)
	rollBack()
	n.config.Replicas, r.log = []core.Peer{r.peer}, new(strings.Builder)
	n.start(r)
	n.asksForARebuildWithout(r, removed)
}
