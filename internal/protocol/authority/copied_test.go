package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
)

func TestReplicasGoOnFromTheBackupOfAnother(t *testing.T) {
	for restored := 1; restored <= 3; restored++ {
		t.Run(fmt.Sprint(restored), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = restored == 3 })
			n.must(n.addToken("before"))
			backup := n.replicas[0].disk.Clone()
			n.must(n.addToken("after"))
			for _, r := range n.replicas[3-restored:] {
				n.kill(r)
				r.disk = backup.Clone()
			}
			n.start(n.replicas[3-restored:]...)
			n.await(time.Minute, "three voters", func() bool { return n.allServe() && n.votersInTouch() == 3 })
			n.insist(n.change("new"))
			n.hasTokens("before", "after")
		})
	}
}

func TestANewcomerMayBeginWithTheBackupOfAnother(t *testing.T) {
	n := newNetwork(t, 3)
	n.publishes(3, 10*time.Second)
	fresh := n.newReplica()
	n.config.Replicas, fresh.disk = append(slices.Clip(n.config.Replicas), fresh.peer), n.leader().disk.Clone()
	n.start(fresh)
	n.add(n.leader(), fresh)
	n.await(10*time.Second, "four voters", func() bool { return n.votersInTouch() == 4 })
}

func (n *network) votersInTouch() int {
	return len(slices.DeleteFunc(n.running()[0].Replicas(), func(r authority.ReplicaInfo) bool { return !r.Voter || !r.InTouch }))
}

func TestARebuildGoesOnFromDisksAtNewAddresses(t *testing.T) {
	for _, c := range []struct{ replicas, disks int }{{1, 1}, {3, 1}, {3, 3}} {
		t.Run(fmt.Sprint(c.disks, " of ", c.replicas), func(t *testing.T) {
			n := newNetwork(t, c.replicas, mayRebuild)
			n.must(n.addToken("alice"))
			n.must(n.confirm(n.leader(), n.change("old")))
			old := slices.Clone(n.replicas)
			n.kill(old...)
			n.config.Replicas = nil
			for i, r := range old {
				fresh := n.newReplica()
				if n.config.Replicas = append(n.config.Replicas, fresh.peer); i < c.disks {
					fresh.disk = r.disk.Clone()
				}
			}
			head := n.witnesses[core.Witness(n.keys.Roster, 0)].Ledger().Head().Number
			n.start(n.replicas[c.replicas:]...)
			n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 && n.votersInTouch() == c.replicas })
			n.insist(n.change("new"))
			n.hasTokens("alice")
		})
	}
}
