package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

func TestReplicasGoOnFromTheBackupOfAnother(t *testing.T) {
	t.Parallel()
	for restored := 1; restored <= 3; restored++ {
		t.Run(fmt.Sprint(restored), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.must(n.addToken("before"))
			backup := n.replicas[0].disk.Clone()
			n.must(n.addToken("after"))
			for _, r := range n.replicas[3-restored:] {
				n.kill(r)
				r.disk = backup.Clone()
			}
			n.start(n.replicas[3-restored:]...)
			n.await(time.Minute, "a set of three", func() bool { return n.allServe() && n.votersInTouch() == 3 })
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
	n.await(10*time.Second, "a set of four", func() bool { return n.votersInTouch() == 4 })
}

func (n *network) votersInTouch() int {
	return len(slices.DeleteFunc(n.running()[0].Replicas(), func(r authority.ReplicaInfo) bool { return !r.Voter || !r.InTouch }))
}

func TestARebuildGoesOnFromDisksAtNewAddresses(t *testing.T) {
	t.Parallel()
	stay := func(*network) {}
	for name, c := range map[string]struct {
		replicas int
		disks    []int          // whose each new machine gets
		before   func(*network) // the disks are copied
		after    func(*network)
		tokens   []string
	}{
		"a sole one":     {1, []int{0}, stay, stay, []string{"alice"}},
		"one of three":   {3, []int{0}, stay, stay, []string{"alice"}},
		"each its own":   {3, []int{0, 1, 2}, stay, stay, []string{"alice"}},
		"one backup":     {3, []int{0, 0, 0}, stay, stay, []string{"alice"}},
		"an old one":     {3, []int{0, 1}, stay, func(n *network) { n.must(n.revoke("alice")) }, nil},
		"a changed list": {4, []int{0, 1, 2}, func(n *network) { n.remove(n.replicas[0], n.replicas[3]) }, stay, []string{"alice"}},
		"an old escrow": {3, []int{0, 1, 2}, func(n *network) {
			n.withoutEscrow()
			n.must(inEffect(n.revoke("alice")))
		}, stay, nil},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, c.replicas, mayRebuild)
			n.must(n.addToken("alice"))
			c.before(n)
			n.insist(n.change("old"))
			n.Run(3 * time.Second)
			var disks []*disk.Memory
			for _, i := range c.disks {
				disks = append(disks, n.replicas[i].disk.Clone())
			}
			c.after(n)
			head, count := n.head(), min(c.replicas, 3)
			n.kill(n.running()...)
			n.config.Replicas, n.drop = nil, nil
			for i := range count {
				fresh := n.newReplica()
				if n.config.Replicas = append(n.config.Replicas, fresh.peer); i < len(disks) {
					fresh.disk = disks[i]
				}
			}
			n.start(n.replicas[c.replicas:]...)
			n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 && n.votersInTouch() == count })
			n.insist(n.change("new"))
			n.hasTokens(c.tokens...)
			n.must(n.addToken("bob"))
			if listed := n.leader().Replicas(); len(listed) != count {
				t.Errorf("the replicas are %+v", listed)
			}
		})
	}
}

// moveTo starts so many new replicas, the first with that disk, as the only ones in the configuration.
func (n *network) moveTo(count int, from *disk.Memory) (fresh []*replica) {
	n.config.Replicas = nil
	for range count {
		r := n.newReplica()
		fresh, n.config.Replicas = append(fresh, r), append(n.config.Replicas, r.peer)
	}
	fresh[0].disk = from
	n.start(fresh...)
	return fresh
}

// interruptARebuildAtNewAddresses restarts its replicas when the moment has come.
func interruptARebuildAtNewAddresses(t *testing.T, moment func(founder *replica) bool) {
	n := newNetwork(t, 4, mayRebuild)
	n.remove(n.replicas[0], n.replicas[3])
	n.must(n.addToken("alice"))
	backup := n.replicas[0].disk.Clone()
	n.must(n.revoke("alice"))
	head := n.head()
	n.kill(n.running()...)
	n.Kill(core.Witness(n.keys.Roster, 0))
	fresh := n.moveTo(3, backup)
	n.await(time.Minute, "the moment", func() bool { return slices.ContainsFunc(fresh, moment) })
	n.kill(fresh...)
	n.start(fresh...)
	n.await(5*time.Minute, "the rebuild", func() bool { return n.head() > head+3 && n.votersInTouch() == 3 })
	n.hasTokens()
}

func TestARebuildAtNewAddressesOutlastsItsFirstLeader(t *testing.T) {
	var since time.Time
	interruptARebuildAtNewAddresses(t, func(r *replica) bool {
		if since.IsZero() && r.Status().Leading {
			since = r.Now()
		}
		return !since.IsZero() && r.Now().Sub(since) > 10*time.Second
	})
}

func TestBugARebuildAtNewAddressesOutlastsALeaderThatHasNotReadTheEscrow(t *testing.T) {
	t.Parallel()
	for name, moment := range map[string]func(*replica) bool{
		"it claims": func(r *replica) bool { return r.Status().Inquiring },
		"it leads":  func(r *replica) bool { return r.Status().Leading },
	} {
		t.Run(name, func(t *testing.T) { interruptARebuildAtNewAddresses(t, moment) })
	}
}

func TestARebuildGoesOnFromACopyBesideItsEmptyOwner(t *testing.T) {
	n := newNetwork(t, 3, mayRebuild)
	n.must(n.addToken("alice"))
	owner, fresh, head := n.replicas[1], n.newReplica(), n.head()
	fresh.disk = owner.disk.Clone()
	n.kill(n.running()...)
	owner.disk, n.config.Replicas = new(disk.Memory), []core.Peer{owner.peer, fresh.peer}
	n.start(owner, fresh)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 && n.votersInTouch() == 2 })
	n.hasTokens("alice")
}

func TestARebuildAtNewAddressesTakesNoRemovedReplicaBack(t *testing.T) {
	n := newNetwork(t, 4)
	n.must(n.addToken("alice"))
	backup, removed := n.replicas[0].disk.Clone(), n.replicas[3]
	n.remove(n.replicas[0], removed)
	head := n.head()
	n.kill(n.running()...)
	removed.disk, n.config.Rebuild = new(disk.Memory), false
	n.start(removed)
	n.config.Rebuild = true
	fresh := n.moveTo(3, backup)
	n.Run(time.Minute)
	n.kill(removed)
	n.await(3*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	if listed := fresh[0].Replicas(); len(listed) != 3 || fresh[0].lists(removed) {
		t.Errorf("the replicas are %+v", listed)
	}
}

// The copies are first started without --rebuild, and stand by. One replica keeps its address.
func TestARebuildGoesOnFromCopiesThatHaveBeenStartedBefore(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	all := []*replica{n.replicas[0], n.newReplica(), n.newReplica()}
	n.kill(n.running()...)
	n.config.Replicas, all[1].disk, all[2].disk = []core.Peer{all[0].peer, all[1].peer, all[2].peer}, all[0].disk.Clone(), all[0].disk.Clone()
	n.start(all[1:]...)
	n.Run(20 * time.Second)
	n.kill(all[1:]...)
	n.config.Rebuild = true
	n.start(all...)
	n.await(10*time.Second, "a set of three", func() bool { return n.allServe() && n.votersInTouch() == 3 })
	n.hasTokens("alice")
}
