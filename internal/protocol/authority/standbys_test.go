package authority_test

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// This file is about the links between the replicas: what they cost a change, and when they cost the leader its lead.

// amongReplicas replaces the paths between the replicas. Those to the witnesses stay.
func (n *network) amongReplicas(way time.Duration, lost func(from, to core.Peer, m wire.Message) bool) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if !from.IsReplica() || !to.IsReplica() {
			return n.path(from, to, m)
		} else if lost != nil && lost(from, to, m) {
			return nil, 0
		}
		return m, way
	}
}

// leadsBegun counts how often the replicas that run have begun to lead.
func (n *network) leadsBegun() (count uint64) {
	for _, r := range n.running() {
		count += r.Status().Counters.TermsLed
	}
	return count
}

// offerUnanswered sends r a change, for whose answer nobody waits. It must be published all the same.
func (n *network) offerUnanswered(r *replica, name string) {
	c := n.change(name)
	r.offer(c, func(error) {})
	n.Wake(r.peer)
	n.noteQueued(r, c)
	n.acked = append(n.acked, c)
}

// halfTheTime loses half of the packets on the links of some replicas, but never for long enough to count as silence.
func (n *network) halfTheTime(bad ...core.Peer) {
	n.amongReplicas(10*time.Millisecond, func(from, to core.Peer, _ wire.Message) bool {
		return (slices.Contains(bad, from) || slices.Contains(bad, to)) && n.Now().UnixMilli()%480 < 240
	})
}

func TestALostSummonsCostsNoSecondFailOver(t *testing.T) {
	n := newNetwork(t, 3)
	var first time.Time
	n.amongReplicas(50*time.Millisecond, func(_, _ core.Peer, m wire.Message) bool {
		_, summons := m.(*wire.Summons)
		if summons && first.IsZero() {
			first = n.Now()
		}
		return summons && first.Equal(n.Now())
	})
	n.Run(2 * time.Second)
	n.kill(n.leader())
	if n.Run(5 * time.Second); n.leadsBegun() != 1 || first.IsZero() {
		t.Errorf("it took %d fail-overs", n.leadsBegun())
	}
}

// The slower path opens a gap of 600 ms in the answers, and a few losses widen it.
func TestALeaderOutlastsTheOnsetOfASlowPath(t *testing.T) {
	n := newNetwork(t, 3)
	leader, onset := n.leader(), n.Now()
	n.amongReplicas(310*time.Millisecond, func(from, _ core.Peer, _ wire.Message) bool {
		return from != leader.peer && n.Now().Sub(onset) < 560*time.Millisecond
	})
	if n.RunUntil(3*time.Second, func() bool { return !leader.Status().Leading }) {
		t.Errorf("it resigned after %v", n.Now().Sub(onset))
	}
}

func TestAFollowerThatFellBehindDoesNotDeposeTheLeader(t *testing.T) {
	n := newNetwork(t, 3)
	leader, behind := n.leader(), n.followers()[1]
	n.drop = func(_, to core.Peer, _ wire.Message) bool { return to == behind.peer }
	for i := range 1000 {
		n.offerUnanswered(leader, fmt.Sprint("a", i))
		n.Run(4 * time.Millisecond)
	}
	n.drop = nil
	if n.Run(3 * time.Second); n.leadsBegun() != 1 || !behind.Serving() || behind.head()+1 < leader.head() {
		t.Errorf("%d have led, and the follower is at %d of %d", n.leadsBegun(), behind.head(), leader.head())
	}
}

func TestALeaderIsReplacedOnlyIfTheBadLinkIsItsOwn(t *testing.T) {
	t.Parallel()
	for name, bad := range map[string][]core.Peer{"the leader's": {"@r0"}, "a follower's": {"@r2"}, "everyone's": {"@r0", "@r1", "@r2"}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			if n.halfTheTime(bad...); len(bad) == len(n.replicas) {
				n.Run(8 * time.Second) // until they know how bad the other links are, any may lead
			}
			before := n.leadsBegun()
			if replaced := n.RunUntil(2*time.Second, func() bool { return n.leadsBegun() > before }); replaced != (name == "the leader's") {
				t.Errorf("that the leader was replaced is %v", replaced)
			}
			n.halfTheTime()
		})
	}
}

// A follower's link lost half of its packets until 4 s ago. Then the leader's begins to.
func TestALinkThatHasBeenMendedExcusesNoLeader(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.halfTheTime(n.followers()[1].peer)
	n.Run(8 * time.Second)
	n.halfTheTime()
	if n.Run(4 * time.Second); n.leadsBegun() != 1 {
		t.Fatal("a follower's link has cost the leader its lead")
	}
	n.halfTheTime(leader.peer)
	if !n.RunUntil(1500*time.Millisecond, func() bool { return n.leadsBegun() > 1 }) {
		t.Error("the leader has not been replaced")
	}
	n.halfTheTime()
}

// The replicas are far apart, and the leader's last plan reaches only the follower that is not its heir.
func TestAnHeirWithTheOlderPlanCostsNoSecondFailOver(t *testing.T) {
	n := newNetwork(t, 3)
	leader, heir, cut := n.leader(), core.Peer(""), false
	n.amongReplicas(110*time.Millisecond, func(from, to core.Peer, m wire.Message) bool {
		if beat, ok := m.(*wire.Beat); ok && !cut {
			heir = core.Peer(beat.Heir)
		}
		return cut && from == leader.peer && to == heir && replicates(m)
	})
	n.Run(3 * time.Second)
	n.untilPhase(900 * time.Millisecond)
	cut = true
	n.offerUnanswered(leader, "last")
	n.Run(200 * time.Millisecond)
	n.kill(leader)
	if n.Run(5 * time.Second); n.leadsBegun() != 1 || heir == "" {
		t.Errorf("it took %d fail-overs", n.leadsBegun())
	}
}

// Four packets in five to the leader are lost. It takes so many changes that some answer comes between any two beats.
func TestBugAnswersToTheFeedHideALeadersLoss(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.amongReplicas(10*time.Millisecond, func(_, to core.Peer, _ wire.Message) bool { return to == leader.peer && n.Rand.IntN(5) > 0 })
	for end := n.Now().Add(2 * time.Second); leader.Status().Leading; n.Run(5 * time.Millisecond) {
		if n.Now().After(end) {
			t.Fatal("it still leads")
		}
		n.offerUnanswered(leader, fmt.Sprint("a", n.sent))
	}
	n.halfTheTime()
}

func TestALeaderThatLosesEveryOtherBeatMakesNoTickLate(t *testing.T) {
	n := newNetwork(t, 3)
	beats := map[core.Peer]int{}
	n.amongReplicas(10*time.Millisecond, func(_, to core.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.Beat); !ok {
			return false
		}
		beats[to]++
		return beats[to]%2 != 0
	})
	for range 20 {
		n.publishes(1, 1500*time.Millisecond)
	}
}

// The paths are so long that all is sent twice, and all of them lose a fifth. No other leader would do better.
func TestEqualLossOnLongPathsSeldomCostsAFailOver(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for trip, most := range map[time.Duration]uint64{250 * time.Millisecond: 10, 420 * time.Millisecond: 0} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			n, loss := newNetwork(t, 3), 0
			n.amongReplicas(trip/2, func(core.Peer, core.Peer, wire.Message) bool { return n.Rand.IntN(100) < loss })
			n.Run(5 * time.Second)
			before := n.leadsBegun()
			loss = 19
			if n.Run(5 * time.Minute); n.leadsBegun()-before > most {
				t.Errorf("there were %d fail-overs", n.leadsBegun()-before)
			}
		})
	}
}

func TestOneLostPacketCostsAChangeUnderFourRoundTrips(t *testing.T) {
	t.Parallel()
	for _, kind := range []wire.Message{new(wire.Taken), new(wire.Copied)} {
		t.Run(fmt.Sprintf("%T", kind), func(t *testing.T) {
			n := newNetwork(t, 2)
			n.amongReplicas(10*time.Millisecond, nil)
			n.Run(2 * time.Second) // until the round trips of the earlier paths are forgotten
			n.untilPhase(400 * time.Millisecond)
			lost := false
			n.amongReplicas(10*time.Millisecond, func(_, _ core.Peer, m wire.Message) bool {
				copied, _ := m.(*wire.Copied)
				loses := !lost && reflect.TypeOf(m) == reflect.TypeOf(kind) && (copied == nil || copied.Fed > 0)
				lost = lost || loses
				return loses
			})
			c := n.change("a")
			n.must(n.submit(n.leader(), c))
			if n.Run(70 * time.Millisecond); n.leader().Fed(n.followers()[0].peer) == 0 || !lost {
				t.Errorf("the leader does not know that its standby has it; a packet was lost: %v", lost)
			}
		})
	}
}

// The third replica hears nothing of the leader's, so the stamp waits for the very packet that is lost.
func TestOneLostPacketCostsATickNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []wire.Message{new(wire.Plan), new(wire.Copied)} {
		t.Run(fmt.Sprintf("%T", kind), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss, n.steady = 0, true })
			n.amongReplicas(10*time.Millisecond, nil)
			n.Run(2 * time.Second)
			n.untilPhase(800 * time.Millisecond)
			third, number, planned, lost := n.followers()[1], n.head()+1, false, false
			n.amongReplicas(10*time.Millisecond, func(_, to core.Peer, m wire.Message) bool {
				if to == third.peer {
					return replicates(m)
				}
				plan, _ := m.(*wire.Plan)
				planned = planned || plan != nil && len(plan.Pending) > 0
				loses := planned && !lost && reflect.TypeOf(m) == reflect.TypeOf(kind)
				lost = lost || loses
				return loses
			})
			n.untilPhase(0)
			n.Run(time.Millisecond)
			if _, stamped := n.stamped[number]; !stamped || !lost {
				t.Errorf("at the tick, that it is stamped is %v, and that a packet was lost is %v", stamped, lost)
			}
			n.amongReplicas(10*time.Millisecond, nil)
		})
	}
}

// Every statement waits for a plan to be copied, however many changes are on their way.
func TestLossesOnALongPathCostNoRoundTrips(t *testing.T) {
	n := newNetwork(t, 3)
	const way = 150 * time.Millisecond
	uncopied, copies := map[wire.Rank]time.Time{}, 0
	n.amongReplicas(way, func(_, _ core.Peer, m wire.Message) bool {
		lost := n.Rand.IntN(10) == 0
		switch m := m.(type) {
		case *wire.Plan:
			uncopied[m.Rank] = cmp.Or(uncopied[m.Rank], n.Now())
		case *wire.Copied:
			for plan, sent := range uncopied {
				if !lost && plan.Ballot == m.Ballot && plan.Serial <= m.Has && sent != core.Never {
					if took := n.Now().Add(way).Sub(sent); took >= 3*way {
						t.Errorf("plan %d was copied after %v", plan.Serial, took)
					}
					uncopied[plan], copies = core.Never, copies+1
				}
			}
		}
		return lost
	})
	n.Run(3 * time.Second)
	n.kill(n.followers()[1])
	for leader := n.leader(); copies < 100 && n.sent < 5000; n.Run(20 * time.Millisecond) {
		n.offerUnanswered(leader, fmt.Sprint("b", n.sent))
	}
	if copies < 100 {
		t.Errorf("only %d plans were copied", copies)
	}
}

func TestAQueuedChangeCostsNoSync(t *testing.T) {
	n := newNetwork(t, 2)
	leader, follower, syncs := n.leader(), n.followers()[0], 0
	n.untilPhase(400 * time.Millisecond)
	follower.syncTime = 100 * time.Millisecond
	follower.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Kind == "sync" && strings.HasPrefix(op.Name, "journal") {
			syncs++
		}
		return disk.Works
	})
	for range 10 {
		n.offerUnanswered(leader, "a")
		n.Run(5 * time.Millisecond)
	}
	if n.Run(300 * time.Millisecond); syncs != 0 || follower.Status().Backlog != 10 {
		t.Errorf("it has %d changes, after %d syncs", follower.Status().Backlog, syncs)
	}
}

func TestTheJournalStaysShort(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3)
	leader := n.leader()
	sizeAfter := func(changes int) (size int) {
		for range changes {
			n.offerUnanswered(leader, "a")
			n.Run(20 * time.Millisecond)
		}
		for _, r := range n.replicas {
			for _, name := range testnet.Must(r.disk.List()) {
				if strings.HasPrefix(name, "journal") {
					size += len(testnet.Must(disk.ReadFile(r.disk, name)))
				}
			}
		}
		return size
	}
	if early, late := sizeAfter(1000), sizeAfter(4000); early == 0 || late > early*3/2 {
		t.Errorf("the journals have grown from %d bytes to %d", early, late)
	}
}

func TestALeaderThatHasSaidItIsBusyIsWaitedFor(t *testing.T) {
	n := newNetwork(t, 3)
	leader, told := n.leader(), 0
	n.amongReplicas(10*time.Millisecond, func(_, _ core.Peer, m wire.Message) bool {
		if beat, ok := m.(*wire.Beat); ok && told < 2 {
			beat.Busy, told = 3*time.Second, told+1
		}
		return false
	})
	n.RunUntil(time.Second, func() bool { return told == 2 })
	n.kill(leader)
	if n.Run(3 * time.Second); n.leadsBegun() != 0 {
		t.Fatal("the followers did not wait")
	}
	if n.Run(time.Second); n.leadsBegun() != 1 {
		t.Fatal("the followers waited for ever")
	}
}

// slowDisks makes each sync of a journal take so long on the first replica, and a second more on each next.
func (n *network) slowDisks(d time.Duration) {
	for i, r := range n.replicas {
		r.syncTime = d + time.Duration(i)*time.Second
	}
}

func TestDisksThatStallTogetherDeposeNobody(t *testing.T) {
	n := newNetwork(t, 3)
	n.slowDisks(3 * time.Second)
	n.offerUnanswered(n.leader(), "a")
	if n.publishes(14, 15*time.Second); n.leadsBegun() != 1 {
		t.Errorf("there were %d fail-overs", n.leadsBegun()-1)
	}
}

func TestSlowDisksNeedOnlyOneFailOver(t *testing.T) {
	n := newNetwork(t, 3)
	n.slowDisks(2 * time.Second)
	n.kill(n.leader())
	if n.publishes(55, time.Minute); n.leadsBegun() != 1 {
		t.Errorf("there were %d fail-overs", n.leadsBegun())
	}
}
