package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

// replaceThenRebuild replaces the third replica by a fourth, and rebuilds from nothing with clocks
// that are so far off. It returns the disks from before the replacement.
func (n *network) replaceThenRebuild(skew time.Duration) (old []*disk.Memory) {
	old, fresh := n.backUpAll(), n.listNewcomer()
	n.start(fresh)
	n.add(n.replicas[0], fresh)
	n.remove(n.replicas[0], n.replicas[2])
	rest, head := n.running(), n.head()
	n.wipe(rest...)
	n.config.Replicas, n.config.Rebuild = []core.Peer{rest[0].peer, rest[1].peer, fresh.peer}, true
	for _, r := range rest {
		r.skew = skew
	}
	n.start(rest...)
	n.Run(time.Second)
	for _, r := range rest {
		r.skew = 0
	}
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
	n.recovers()
	n.config.Rebuild = false
	return old
}

func TestAReplacementOutlastsARebuildAndThenOldDisks(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.replaceThenRebuild(0)
	n.kill(n.replicas[:2]...)
	n.replicas[0].disk, n.replicas[1].disk = old[0], old[1]
	n.start(n.replicas[:2]...)
	n.Run(20 * time.Second)
	if r := n.leader(); r.lists(n.replicas[2]) || !r.lists(n.replicas[3]) {
		t.Fatalf("the replicas are %v", r.Replicas())
	}
	n.recovers()
}

// All start without their disks, and with a configuration from before the removal. Then the disks are back.
func TestAStartWithoutDisksUndoesNoRemoval(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.backUpAll()
	n.remove(n.replicas[0], n.replicas[2])
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	n.restoreAll(old)
	n.Run(20 * time.Second)
	if n.kill(n.replicas[2]); n.leader().lists(n.replicas[2]) {
		t.Error("the removal was undone")
	}
	n.recovers()
}

func TestADiskFromBeforeARebuildAndAReplacementRejoins(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, skew := range []time.Duration{0, -time.Hour} {
			t.Run(fmt.Sprint("seed ", seed, ", clocks off by ", skew), func(t *testing.T) {
				t.Parallel()
				n := newSeeded(t, seed, 3)
				old, r := n.replaceThenRebuild(skew), n.replicas[0]
				n.kill(r)
				r.disk = old[0]
				n.start(r)
				n.Run(5 * time.Second)
				n.recovers()
			})
		}
	}
}

// It has claimed the lead by the time that it hears the others.
func TestASoleDiskFromBeforeARebuildGivesWay(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.replicas[0]
	old := first.disk.Clone()
	for range 2 {
		fresh := n.listNewcomer()
		n.start(fresh)
		n.add(first, fresh)
	}
	n.config.Rebuild = true
	n.rebuild()
	n.kill(first)
	first.disk, n.config.Replicas, n.config.Rebuild = old, n.config.Replicas[:1], false
	n.apart(first)
	n.start(first)
	n.Run(10 * time.Second)
	n.drop = nil
	n.Run(5 * time.Second)
	n.recovers()
}

func TestOneOfTwoGetsADiskFromBeforeBothWereLost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeeded(t, seed, 2)
			r, old := n.replicas[0], n.replicas[0].disk.Clone()
			n.rebuild()
			n.kill(r)
			r.disk = old
			n.start(r)
			n.publishes(3, 30*time.Second)
		})
	}
}

// withoutEscrow lets no orders reach the witnesses.
func (n *network) withoutEscrow() {
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, escrow := m.(*wire.Escrow)
		return escrow
	}
}

// No operator has ever given an order.
func TestBugTheReplicasOfARebuildOutlastOldDisksWithoutAnyOrder(t *testing.T) {
	n := newNetwork(t, 3, mayRebuild)
	old, first, second := n.backUpAll(), n.replicas[0], n.replicas[1]
	n.wipe(n.replicas...)
	fresh := n.newReplica()
	n.config.Replicas = []core.Peer{first.peer, second.peer, fresh.peer}
	n.start(first, second, fresh)
	n.recovers()
	n.publishes(1, 2*time.Second) // a new one: the first were only fetched
	n.kill(first, second, fresh)
	first.disk, second.disk, n.config.Rebuild = old[0], old[1], false
	n.start(first, second)
	n.Run(5 * time.Second)
	n.start(fresh)
	if n.Run(30 * time.Second); !n.leader().lists(fresh) {
		t.Error("the new replica is out")
	}
}

func TestOldDisksThatCouldWriteNoOrdersUndoNoRemoval(t *testing.T) {
	n := newNetwork(t, 3)
	old, founders := n.backUpAll(), slices.Clone(n.replicas)
	for range 2 {
		fresh := n.listNewcomer()
		n.start(fresh)
		n.add(founders[0], fresh)
	}
	n.remove(founders[0], founders[2])
	n.kill(n.running()...)
	founders[0].disk, founders[1].disk = old[0], old[1]
	all := n.config.Replicas
	n.config.Replicas = all[:3]
	n.withoutEscrow()
	n.start(founders[:2]...)
	n.Run(30 * time.Second)
	n.publishes(3, time.Minute)
	n.kill(founders[:2]...)
	n.drop, n.config.Replicas = nil, slices.Concat(all[:2], all[3:])
	n.start(slices.Concat(founders[:2], n.replicas[3:])...)
	n.await(time.Minute, "the removal", func() bool { return !founders[0].lists(founders[2]) })
	n.recovers()
}

func TestBugARebuildWaitsForADeadReplicaThatIsNoLongerConfigured(t *testing.T) {
	n := newNetwork(t, 3)
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(20 * time.Second)
	n.kill(n.replicas...)
	n.config.Replicas, n.config.Rebuild = n.config.Replicas[:2], true
	n.start(n.replicas[:2]...)
	n.publishes(8, 2*time.Minute)
}

// No disk is lost.
func TestBugARemovedReplicaThatRunsOnTakesOverAfterAStartWithoutDisks(t *testing.T) {
	n := newNetwork(t, 3)
	n.Run(30 * time.Second)
	removed, rest := n.followers()[0], []*replica{n.leader(), n.followers()[1]}
	n.cut(removed)
	n.must(n.call(rest[0], func(done func(error)) { rest[0].ExpelReplica(removed.Address(), done) }))
	n.Run(5 * time.Second)
	n.drop = nil
	disks := []*disk.Memory{rest[0].disk, rest[1].disk}
	n.kill(rest...)
	rest[0].disk, rest[1].disk = new(disk.Memory), new(disk.Memory)
	n.start(rest...)
	for i, r := range rest {
		n.Run(15 * time.Second)
		n.kill(r)
		r.disk = disks[i]
		n.start(r)
	}
	if n.Run(30 * time.Second); rest[0].lists(removed) {
		t.Error("its removal is undone")
	}
}

// Two machines are gone for good, and the operator lists two others in their place.
func TestARebuildGoesOnFromASurvivorThatListsDeadMachines(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*network){
		"with no order":     func(*network) {},
		"after an order":    func(n *network) { n.must(n.addToken("alice")) },
		"after an addition": func(n *network) { fresh := n.listNewcomer(); n.start(fresh); n.add(n.replicas[0], fresh) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			before(n)
			survivor, head, dead := n.replicas[0], n.head(), slices.Clone(n.replicas[1:])
			n.kill(n.replicas...)
			all := []*replica{survivor, n.newReplica(), n.newReplica()}
			n.config.Replicas, n.config.Rebuild = []core.Peer{all[0].peer, all[1].peer, all[2].peer}, true
			n.start(all...)
			n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
			for _, r := range all[1:] {
				n.must(n.call(survivor, func(done func(error)) { survivor.AddReplica(string(r.peer[1:]), done) }))
			}
			n.recovers()
			for _, r := range dead {
				n.must(n.call(survivor, func(done func(error)) { survivor.RemoveReplica(string(r.peer[1:]), done) }))
			}
			n.must(n.addToken("bob"))
			n.kill(survivor)
			n.publishes(3, 10*time.Second)
		})
	}
}

func TestAReplicaThatTheLogHasLeftBehindUndoesNothingBesideEmptyDisks(t *testing.T) {
	n := newNetwork(t, 3)
	n.Run(10 * time.Second)
	behind, rest := n.followers()[0], []*replica{n.leader(), n.followers()[1]}
	n.must(n.addToken("alice"))
	n.cut(behind)
	n.must(n.revoke("alice"))
	n.must(n.confirm(rest[0], n.change("a")))
	n.Run(20 * time.Second)
	n.wipe(rest...)
	n.drop = nil
	n.start(rest...)
	n.Run(30 * time.Second)
	n.hasTokens()
}

func TestASurvivorThatStartedInAnOutageGoesOn(t *testing.T) {
	n := newNetwork(t, 3)
	survivor, rest := n.followers()[0], []*replica{n.leader(), n.followers()[1]}
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() || !to.IsReplica() }
	n.kill(survivor)
	n.start(survivor)
	n.Run(10 * time.Second)
	n.wipe(rest...)
	n.kill(survivor)
	n.drop = nil
	n.start(n.replicas...)
	n.publishes(3, 30*time.Second)
}

// No statement shows the replica what it has missed. Then the others start without their disks.
func TestARemovalOutlastsAStartWithoutDisksBesideTheRemovedReplica(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.Run(30 * time.Second)
	removed, rest := n.followers()[0], []*replica{n.leader(), n.followers()[1]}
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, proposal := m.(*wire.Proposal)
		return proposal || from == removed.peer || to == removed.peer
	}
	n.must(n.revoke("alice"))
	n.must(n.call(rest[0], func(done func(error)) { rest[0].ExpelReplica(removed.Address(), done) }))
	n.kill(rest...)
	disks := []*disk.Memory{rest[0].disk, rest[1].disk}
	rest[0].disk, rest[1].disk, n.drop = new(disk.Memory), new(disk.Memory), nil
	n.start(rest...)
	n.Run(30 * time.Second)
	if alice, sure := removed.Bearer(tokenOf("alice").Hash); alice != nil && sure {
		t.Error("the removed replica takes the revoked token")
	}
	n.kill(rest...)
	rest[0].disk, rest[1].disk = disks[0], disks[1]
	n.start(rest...)
	n.Run(30 * time.Second)
	n.kill(removed)
	n.recovers()
	if n.hasTokens(); n.leader().lists(removed) {
		t.Error("its removal is undone")
	}
}

func TestARebuildFromBeforeAHandoverGivesUpDeadMachinesToo(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	n.must(n.addToken("alice"))
	next, r, survivor := n.successor(n.keys.Authority), n.leader(), n.replicas[0]
	rollBack := n.backUp(survivor)
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
	n.publishes(10, time.Minute)
	for i := range 2 { // too many for the old roster, but not for the new
		n.Kill(core.Witness(n.keys.Roster, i))
	}
	head := n.head()
	n.kill(n.replicas...)
	rollBack()
	all := []*replica{survivor, n.newReplica(), n.newReplica()}
	n.config.Replicas, n.config.Rebuild, n.config.Later = []core.Peer{all[0].peer, all[1].peer, all[2].peer}, true, next.Roster
	n.start(all...)
	n.await(2*time.Minute, "the rebuild", func() bool { return n.head() > head+3 })
}

// The revocation is not in escrow, so only the sound replica has it. That one starts late.
func TestARevocationComesBackWithAReplicaThatTheConfigurationLacks(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, configured := range []int{2, 3} {
		t.Run(fmt.Sprint(configured, " founders are listed"), func(t *testing.T) {
			n := newNetwork(t, 3)
			first, second, founders, sound := n.replicas[0], n.replicas[1], n.config.Replicas, n.listNewcomer()
			n.start(sound)
			n.add(first, sound)
			n.remove(first, n.replicas[2])
			n.must(n.addToken("alice"))
			old := first.disk.Clone()
			n.withoutEscrow()
			n.must(inEffect(n.revoke("alice")))
			head := n.head()
			n.wipe(first, second)
			n.kill(sound)
			first.disk = old
			n.drop, n.config.Replicas = nil, founders[:configured]
			n.start(first, second)
			if n.Run(3 * time.Minute); n.head() < head+170 {
				t.Fatalf("it is at %d, from %d", n.head(), head)
			}
			n.config.Replicas = []core.Peer{first.peer, second.peer, sound.peer}
			n.start(sound)
			n.publishes(20, 2*time.Minute)
			n.hasTokens()
		})
	}
}

// Of those that answer first, two have missed the revocation.
func TestARestoreWaitsForAThresholdOfAnswersToItsClaim(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(5, 3) })
	silent := func(first, end int) {
		n.drop = func(_, to core.Peer, m wire.Message) bool {
			switch m.(type) {
			case *wire.Escrow, *wire.Claim, *wire.PassClaim:
				return n.seated(to, first, end)
			}
			return false
		}
	}
	n.must(n.addToken("alice"))
	old := n.backUpAll()
	silent(3, 5)
	n.must(n.revoke("alice"))
	silent(0, 3)
	n.restoreAll(old)
	if n.Run(30 * time.Second); slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.Serving() }) {
		t.Error("it went on with the answers of two")
	}
	n.drop, n.Path = nil, n.path
	n.Run(time.Minute)
	n.hasTokens()
}
