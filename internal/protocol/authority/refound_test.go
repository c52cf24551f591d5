package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// loseMostDisks spares a follower, and as many others as leave no majority.
func (n *network) loseMostDisks() (lost []*replica) {
	lost = append([]*replica{n.leader()}, n.followers()[:(len(n.replicas)-1)/2]...)
	n.wipe(lost...)
	n.start(lost...)
	return lost
}

func TestTheLogGoesOnByItselfFromAReplicaThatIsSound(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 3, 5} {
		t.Run(fmt.Sprint("of ", size), func(t *testing.T) {
			n := newNetwork(t, size)
			r, token := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
			n.must(n.call(r, func(done func(error)) { r.AddToken(token, done) }))
			n.pendStatements()
			n.loseMostDisks()
			n.drop = nil
			n.recovers()
			if found, _ := n.leader().Bearer(token.Hash); found == nil {
				t.Error("the token is gone")
			}
		})
	}
}

// The sound replica missed the statement, and the two witnesses that signed it are away for 30 s.
func TestLostDisksAdoptAStatementWhoseSignersAreSilent(t *testing.T) {
	n := newNetwork(t, 3)
	sound, signers := n.followers()[1], []core.Peer{"w0", "w1"}
	n.untilPhase(900 * time.Millisecond)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, lodge := m.(*wire.Lodge) // or it would not be stamped
		return to == sound.peer || !to.IsReplica() && !slices.Contains(signers, to) && !lodge
	}
	n.insist(n.change("pending"))
	n.Run(2 * time.Second)
	n.loseMostDisks()
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return slices.Contains(signers, from) }
	n.publishes(25, 30*time.Second)
	n.drop = nil
	n.recovers()
}

// The sound replica was away while the list grew to five. The other two that have disks can be heard only by those that have none.
func TestASoundReplicaThatWasAwayDropsNoneThatJoinedMeanwhile(t *testing.T) {
	n := newNetwork(t, 3)
	r, away, first := n.leader(), n.followers()[0], n.config.Replicas
	lost := []*replica{r, n.followers()[1]}
	away.paused = true
	for range 2 {
		fresh := n.listNewcomer()
		n.start(fresh)
		n.must(n.call(r, func(done func(error)) { r.AddReplica(string(fresh.peer[1:]), done) }))
		n.publishes(3, 5*time.Second)
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return to == away.peer && !slices.Contains(first, from) }
	n.wipe(lost...)
	n.config.Replicas, away.inbox = first, nil
	n.start(lost...)
	n.resume(away)
	if n.Run(20 * time.Second); len(n.leader().Replicas()) != 5 {
		t.Errorf("the replicas are %+v", n.leader().Replicas())
	}
	n.publishes(3, 4*time.Second)
	n.drop = nil
	n.config.Replicas = append(first[:3:3], n.replicas[3].peer, n.replicas[4].peer)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}

// The two disks were only not mounted.
func TestDisksThatComeBackAfterTheyWereTakenForLostUndoNoOrder(t *testing.T) {
	n := newNetwork(t, 3)
	r, token := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
	n.must(n.call(r, func(done func(error)) { r.AddToken(token, done) }))
	first, second := r.disk, n.followers()[0].disk
	lost := n.loseMostDisks()
	n.recovers()
	n.must(n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }))
	n.kill(lost...)
	lost[0].disk, lost[1].disk = first, second
	n.start(lost...)
	n.recovers()
	if found, _ := n.leader().Bearer(token.Hash); found != nil {
		t.Error("the token is back")
	}
}

func TestBugTheLogGoesOnByItselfFromAReplicaThatWasRestarted(t *testing.T) {
	n := newNetwork(t, 3)
	n.wipe(n.replicas[:2]...)
	n.kill(n.replicas[2])
	n.start(n.replicas...)
	n.recovers()
}

// All three start without their disks. Then two get theirs back.
func TestATokenOutlastsAStartWithoutDisks(t *testing.T) {
	n := newNetwork(t, 3)
	r, token := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
	n.must(n.call(r, func(done func(error)) { r.AddToken(token, done) }))
	first, second := n.replicas[0].disk, n.replicas[1].disk
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	n.kill(n.replicas[:2]...)
	n.replicas[0].disk, n.replicas[1].disk = first, second
	n.start(n.replicas[:2]...)
	n.publishes(3, 20*time.Second)
	if found, _ := n.leader().Bearer(token.Hash); found == nil {
		t.Error("the token is gone")
	}
}

// Four of five stamp a statement. Their disks are only not mounted, and its signers are away for long.
func TestOneSurvivorOfFiveAdoptsWhatTheOthersHaveStamped(t *testing.T) {
	n := newNetwork(t, 5)
	behind, signers := n.followers()[0], []core.Peer{"w0", "w1"}
	behind.paused = true
	n.Run(5 * time.Second)
	n.untilPhase(900 * time.Millisecond)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, lodge := m.(*wire.Lodge) // or it would not be stamped
		return !to.IsReplica() && !slices.Contains(signers, to) && !lodge
	}
	n.insist(n.change("pending"))
	n.Run(2 * time.Second)
	lost := n.running()
	n.kill(lost...)
	disks := n.backUpAll()
	n.wipe(lost...)
	n.drop = func(from, _ core.Peer, _ wire.Message) bool { return slices.Contains(signers, from) }
	n.start(lost...)
	behind.inbox = nil
	n.resume(behind)
	n.publishes(65, 70*time.Second)
	n.drop = nil
	n.restoreAll(disks)
	n.recovers()
}

// The survivor slept while the two, with their old disks back, went on. It wakes as they restart.
func TestASurvivorThatSleptUndoesNothingConfirmed(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	survivor, first, second := n.followers()[1], n.leader().disk, n.followers()[0].disk
	lost := n.loseMostDisks()
	n.recovers()
	survivor.paused = true
	n.kill(lost...)
	lost[0].disk, lost[1].disk = first, second
	n.start(lost...)
	n.publishes(5, 20*time.Second)
	n.must(n.revoke("alice"))
	n.must(n.confirm(n.leader(), n.change("a")))
	n.kill(lost...)
	n.start(lost...)
	survivor.inbox = nil
	n.resume(survivor)
	n.Run(20 * time.Second)
	n.hasTokens()
}
