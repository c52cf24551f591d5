package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
)

// The two sound followers have missed beats, and each one's summons reminds the other
// of it. They are no majority without the old leader or the replica whose disk is full.
func TestALeaderThatWasCutOffIsNotIgnoredForGood(t *testing.T) {
	n := newNetwork(t, 5)
	leader, followers := n.leader(), n.followers()
	n.kill(followers[0])
	followers[1].disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	n.publishes(3, 4*time.Second)
	n.untilPhase(900 * time.Millisecond)
	n.cut(leader)
	n.Run(700 * time.Millisecond)
	n.drop = nil
	defer followers[1].disk.OnWrite(nil)
	n.publishes(2, time.Minute)
}

func TestAFollowerThatWasCutOffListensAtOnce(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	followers := n.followers()
	n.untilPhase(500 * time.Millisecond)
	n.cut(followers[0])
	n.Run(2 * time.Second)
	n.drop = nil
	n.Run(450 * time.Millisecond)
	n.kill(followers[1])
	n.publishes(1, 600*time.Millisecond)
}

// Only the path between the leader and one follower is lossy, so nobody will join that follower.
func TestAFollowerThatNobodyJoinsGoesOnFollowing(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	leader, follower := n.leader(), n.followers()[0]
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return (from == leader.peer && to == follower.peer || from == follower.peer && to == leader.peer) && n.Rand.IntN(2) == 0
	}
	following := 0
	for range 600 {
		if n.Run(100 * time.Millisecond); follower.Status().Leader != "" {
			following++
		}
	}
	if following < 400 {
		t.Errorf("it had a leader for %d s of 60", following/10)
	}
}

// Every replica is as slow and lossy as an able one may be, so no other would lead better, and a fail-over takes seconds.
func TestReplicasThatAreAllFarAndLossyKeepTheirLeader(t *testing.T) {
	n := newNetwork(t, 3)
	for n.trip < 1200*time.Millisecond {
		n.trip += 50 * time.Millisecond
		n.Run(time.Second)
	}
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from.IsReplica() && to.IsReplica() && n.Rand.IntN(100) < 19
	}
	term := n.leader().Status().Term
	if n.Run(2 * time.Minute); n.leader().Status().Term != term {
		t.Errorf("there were %d new ballots", n.leader().Status().Term-term)
	}
}

// Its beats all arrive, so the followers see nothing wrong. They are able, and could lead.
func TestBugALeaderThatLosesWhatComesInKeepsTheLead(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for seed := range uint64(10) {
		n := newSeeded(t, seed, 3)
		leader := n.leader()
		n.drop = func(_, to core.Peer, _ wire.Message) bool { return to == leader.peer && n.Rand.IntN(100) < 80 }
		for range 20 {
			n.publishes(1, 4*time.Second) // a second until the next tick, and 3 s
		}
		n.drop = nil
	}
}

// Every path turns slow and lossy at once. The answers that are late then look as if they were lost.
func TestALeaderDoesNotTakeASuddenDelayForItsOwnLoss(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	deposed := 0
	for seed := range uint64(20) {
		n := newSeeded(t, seed, 3)
		term := n.leader().Status().Term
		n.trip, n.loss = 1200*time.Millisecond, 0.19
		n.Run(6 * time.Second)
		n.trip, n.loss = 10*time.Millisecond, 0
		if n.recovers(); n.leader().Status().Term != term {
			deposed++
		}
	}
	if deposed > 1 {
		t.Errorf("%d of 20 runs had a new ballot", deposed)
	}
}

// Every path turns as slow as an able one may be, and for 0.8 s only one keepalive from each follower gets through.
// The next answers come after over 1.2 s.
func TestBugALeaderStepsDownBeforeASlowPathCanAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		n := newSeeded(t, seed, 3)
		leader, began := n.leader(), n.Now()
		term := leader.Status().Term
		n.trip, n.loss = 1200*time.Millisecond, 0
		n.drop = func(_, to core.Peer, m wire.Message) bool {
			_, keepalive := m.(*wire.Keepalive)
			since := n.Now().Sub(began)
			return to == leader.peer && since < 800*time.Millisecond && (!keepalive || since > 250*time.Millisecond)
		}
		if n.Run(6 * time.Second); leader.Status().Term != term {
			t.Errorf("seed %d: the term has gone from %d to %d", seed, term, leader.Status().Term)
		}
	}
}
