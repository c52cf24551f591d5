package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// Six witnesses get two drafts: one with a text, and the next with an alias in its place. The replica forgets both, and its
// claim misses the six. The text is sent again and makes the same statement, and the alias is refused because of it.
// As soon as that is told the replica restarts, and hears of the second draft, which follows the published log.
func TestAForgottenDraftDoesNotPublishAChangeThatWasRefusedSince(t *testing.T) {
	t.Parallel()
	for _, forgetsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("forgets again ", forgetsAgain), func(t *testing.T) {
			n := newNetwork(t, 1, knownTwenty)
			r := n.replicas[0]
			text, alias := parseChange("text", "add x.test. 60 TXT hello"), parseChange("alias", "add x.test. 60 CNAME ns.test.")
			n.untilPhase(600 * time.Millisecond)
			rollBack := n.backUp(r)
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return n.seated(to, 6, 20) }
			n.untilPhase(100 * time.Millisecond)
			r.Submit(text, func(error) {})
			n.untilPhase(100 * time.Millisecond)
			r.Submit(parseChange("no text", "remove x.test."), func(error) {})
			n.Run(200 * time.Millisecond)
			r.Submit(alias, func(error) {})
			n.untilPhase(500 * time.Millisecond)
			rollBack()
			n.silenceSigners()
			n.start(r)
			n.publishes(1, 5*time.Second)

			n.must(n.submit(r, text))
			n.await(15*time.Second, "the refusal", func() bool { return errors.Is(n.confirm(r, alias), authority.ErrInvalid) })
			if n.kill(r); forgetsAgain {
				rollBack()
			}
			n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 14, 20) }
			n.start(r)
			if n.Run(20 * time.Second); n.numberOf(alias) != 0 {
				t.Error("it was refused, and is published")
			}
		})
	}
}

// As in TestAForgottenDraftDoesNotDisplaceTheStatementThatWasStamped, but the clock goes back with the disk.
func TestAWrongClockDoesNotRankAForgottenDraftAboveAStampedOne(t *testing.T) {
	t.Parallel()
	for name, skews := range map[string][2]time.Duration{"it was ahead": {time.Hour, 0}, "it is behind": {0, -time.Hour}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, knownTwenty)
			r := n.replicas[0]
			n.untilPhase(400 * time.Millisecond)
			rollBack := n.backUp(r)
			n.kill(r)
			r.skew = skews[0]
			n.start(r)
			n.await(10*time.Second, "a claim", func() bool { return r.Status().Inquiring })
			n.await(10*time.Second, "its end", func() bool { return !r.Status().Inquiring })
			r.skew = 0
			n.publishes(3, 10*time.Second)
			n.untilPhase(700 * time.Millisecond)
			number := n.head() + 1
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return n.seated(to, 6, 20) }
			n.offer(r, n.change("a"))
			n.Run(600 * time.Millisecond)

			rollBack()
			r.skew = skews[1]
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				_, proposal := m.(*wire.Proposal)
				_, lodge := m.(*wire.Lodge)
				return proposal || n.seated(from, 0, 6) || lodge && n.seated(to, 0, 6)
			}
			n.start(r)
			n.await(20*time.Second, "a stamp", func() bool { _, stamped := n.stamped[number]; return stamped })
			n.kill(r)
			r.skew = 0
			n.drop = func(from, _ core.Peer, _ wire.Message) bool { return n.seated(from, 14, 20) }
			n.start(r)
			n.publishes(3, 10*time.Second)
		})
	}
}

// As in TestADeposedLeaderDoesNotStampWhatItHasLodgedTooLate, but the old disk is from before that leader
// took over. Only the witnesses know its ballot.
func TestADeposedLeaderIsStoppedThoughItsBallotIsForgotten(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	lacks, pair := n.leader(), n.followers()
	rollBacks := map[*replica]func(){pair[0]: n.backUp(pair[0]), pair[1]: n.backUp(pair[1])}
	n.kill(lacks)
	n.publishes(3, 10*time.Second)
	leader, forgets := n.leader(), n.followers()[0]
	n.untilPhase(700 * time.Millisecond)
	number := n.head() + 1
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, lodge := m.(*wire.Lodge); return lodge }
	n.offer(leader, n.change("a"))
	n.Run(400 * time.Millisecond)
	leader.paused = true
	since := n.Now()
	rollBacks[forgets]()
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, proposal := m.(*wire.Proposal)
		return proposal || from == leader.peer || to == leader.peer
	}
	n.start(forgets, lacks)
	n.await(20*time.Second, "another stamp", func() bool { _, stamped := n.stamped[number]; return stamped })
	leader.suspended, leader.inbox = n.Now().Sub(since), nil
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, lodged := m.(*wire.Lodged)
		_, proposal := m.(*wire.Proposal)
		return proposal || to == leader.peer && !lodged || from == leader.peer && to.IsReplica()
	}
	n.resume(leader)
	n.Run(3 * time.Second)
	n.drop = nil
	n.recovers()
}

// A successor asks no witness, so it must find with the set every draft that may be stamped. Here a successor's own plans are lost.
func TestNoDraftIsStampedBeforeMostOfTheSetHaveIt(t *testing.T) {
	n := newNetwork(t, 5, knownTwenty)
	n.kill(n.followers()[0])
	first, cutOff := n.leader(), n.followers()[0]
	n.cut(cutOff)
	n.publishes(4, 6*time.Second)
	n.drop = nil
	n.untilPhase(900 * time.Millisecond)
	n.kill(first)
	stamps := 0
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		leader := slices.IndexFunc(n.replicas, func(r *replica) bool { return r.peer == from })
		if p, ok := m.(*wire.Proposal); ok && leader >= 0 && p.Stamp.Number > n.head() {
			set, have := 0, 0
			for i, s := range n.replicas[leader].Replicas() {
				if r := n.replicas[i]; s.Voter {
					if set++; r.Replica != nil && r.Planned(p.Statement) {
						have++
					}
				}
			}
			if stamps++; !paxos.IsMost(have, set) {
				t.Fatalf("it stamps a statement that %d of a set of %d have", have, set)
			}
		}
		_, plan := m.(*wire.Plan)
		return plan && n.Now().UnixMilli()%1000 < 300
	}
	if n.Run(4 * time.Second); stamps == 0 {
		t.Error("nothing was stamped")
	}
	n.drop = nil
	n.publishes(3, 10*time.Second)
}

// No disk is lost. The leader is cut off from the other replicas as it makes a statement, and then the power fails.
// If the next leader finds that draft with the witnesses, it must not take it for a sign that its own backlog is old.
func TestAStatementThatNoStandbyHasDropsNoWaitingChange(t *testing.T) {
	t.Run("it is empty", func(t *testing.T) { forgetADraft(t, func(*network) {}, func(*network) {}) })
	t.Run("its change was fed", func(t *testing.T) {
		forgetADraft(t, func(n *network) { n.commit(n.leader(), n.change("b")) }, func(*network) {})
	})
}

func TestBugADraftWithAnUncopiedChangeDropsAWaitingOne(t *testing.T) {
	forgetADraft(t, func(*network) {}, func(n *network) { n.offer(n.leader(), n.change("b")) })
}

// The journals are written anew, and then the leader goes on alone for some seconds.
func TestBugADraftJustAfterACompactionDropsAWaitingChange(t *testing.T) {
	prereq.Long(t)
	forgetADraft(t, func(n *network) {
		for i := range 30 {
			n.offer(n.leader(), n.change(fmt.Sprint("c", i), fmt.Sprint("d", i), fmt.Sprint("e", i), fmt.Sprint("f", i)))
		}
		n.Run(30 * time.Millisecond)
	}, func(n *network) {
		n.offer(n.leader(), n.change("b"))
		n.Run(3 * time.Second)
	})
}

func forgetADraft(t *testing.T, beforeTheCut, afterIt func(*network)) {
	n := newNetwork(t, 3, knownTwenty, func(n *network) { n.loss = 0 })
	n.publishes(5, 8*time.Second)
	n.untilPhase(620 * time.Millisecond)
	leader, followers, waiting := n.leader(), n.followers(), n.largeChange("a")
	n.commit(leader, waiting)
	beforeTheCut(n)
	n.Run(50 * time.Millisecond)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { return replicates(m) }
	afterIt(n)
	n.untilPhase(200 * time.Millisecond)
	n.kill(n.replicas...)
	n.drop = nil
	n.start(followers...)
	n.publishes(3, 20*time.Second)
	n.start(leader)
	n.awaitPublished(waiting, 10*time.Second)
}
