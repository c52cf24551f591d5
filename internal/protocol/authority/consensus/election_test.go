package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestALostRequestForVotesCostsNoElection(t *testing.T) {
	w, group := newGroup(t)
	term := group[0].Term()
	var first time.Time
	w.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if raftIn(m).GetType() == raftpb.MsgVote && (first.IsZero() || first.Equal(w.Now())) {
			first = w.Now()
			return nil, 0
		}
		return m, 50 * time.Millisecond
	}
	w.Run(2 * time.Second)
	w.Kill(group[0].env.Self)
	if !w.RunUntil(5*time.Second, func() bool { return group[1].Leading() || group[2].Leading() }) || group[1].Term() != term+1 {
		t.Errorf("it took %d terms", group[1].Term()-term)
	}
}

// The slower path opens a gap of 600 ms in the answers, and a few losses widen it.
func TestALeaderOutlastsTheOnsetOfASlowPath(t *testing.T) {
	w, group := newGroup(t)
	onset := w.Now()
	w.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if from != group[0].env.Self && w.Now().Sub(onset) < 7*heartbeat {
			return nil, 0
		}
		return m, 310 * time.Millisecond
	}
	if w.RunUntil(3*time.Second, func() bool { return !group[0].Elected() }) {
		t.Errorf("it resigned after %v of virtual time", w.Now().Sub(onset))
	}
}

// The follower has acknowledged an entry, and is cut off before it hears of the commit.
// When it returns, the leader has compacted that entry away, and no longer knows its term.
func TestAFollowerThatFellBehindDoesNotDeposeTheLeader(t *testing.T) {
	w, group := newGroup(t)
	leader, term, cut := group[0], group[0].Term(), false
	w.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if cut && to == "@c" {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	leader.Propose([]byte("acknowledged"), false)
	w.Wake(leader.env.Self)
	cut = true
	for range 4 * keptEntries {
		leader.Propose(make([]byte, 100), false)
		w.Wake(leader.env.Self)
		w.Run(time.Millisecond)
	}
	cut = false
	if w.Run(3 * time.Second); leader.Term() != term || len(group[2].state) != len(leader.state) {
		t.Errorf("the term went from %d to %d, and the follower has %d of %d bytes", term, leader.Term(), len(group[2].state), len(leader.state))
	}
}

// Half of the packets are lost on the bad links, but never enough in a row for a timeout.
func TestALeaderIsReplacedOnlyIfTheBadLinkIsItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		bad      []core.Peer
		replaced bool
	}{
		"the leader's": {[]core.Peer{"@a"}, true},
		"a follower's": {[]core.Peer{"@c"}, false},
		"everyone's":   {[]core.Peer{"@a", "@b", "@c"}, false},
	} {
		w, group := newGroup(t)
		w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if (slices.Contains(c.bad, from) || slices.Contains(c.bad, to)) && w.Now().UnixMilli()%480 < 240 {
				return nil, 0
			}
			return m, 10 * time.Millisecond
		}
		if len(c.bad) == len(group) {
			w.Run(8 * time.Second) // until they know how bad the other links are, any may lead
		}
		term := group[1].Term()
		if replaced := w.RunUntil(2*time.Second, func() bool { return group[1].Term() > term }); replaced != c.replaced {
			t.Errorf("with %s link bad, the leader was replaced: %v", name, replaced)
		}
	}
}

// The replicas are far apart, and the leader's last entry reaches only the follower that is not its successor.
func TestASuccessorWithTheLesserLogCostsNoElection(t *testing.T) {
	w, group := newGroup(t)
	var cut core.Peer
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if to == cut && raftIn(m).GetType() == raftpb.MsgApp && from == group[0].env.Self {
			return nil, 0
		}
		return m, 110 * time.Millisecond
	}
	w.Run(3 * time.Second)
	term := group[0].Term()
	cut = group[0].peerOf(group[0].successor)
	group[0].Propose([]byte("last"), true)
	w.Wake(group[0].env.Self)
	w.Run(200 * time.Millisecond)
	w.Kill(group[0].env.Self)
	if !w.RunUntil(5*time.Second, func() bool { return group[1].Leading() || group[2].Leading() }) || group[1].Term() != term+1 {
		t.Errorf("it took %d terms", group[1].Term()-term)
	}
}

// Four packets in five to the leader are lost. It has so many entries that some answer comes between any two heartbeats.
func TestBugAnswersToAppendsHideALeadersLoss(t *testing.T) {
	w, group := newGroup(t)
	leader := group[0]
	w.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if to == leader.env.Self && w.Rand.IntN(5) > 0 {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	for end := w.Now().Add(2 * time.Second); leader.Elected(); w.Run(5 * time.Millisecond) {
		if w.Now().After(end) {
			t.Fatal("it still leads")
		}
		leader.Propose([]byte("entry"), false)
		w.Wake(leader.env.Self)
	}
}

// F453: a follower's link lost half of its packets until 4 s ago. Then the leader's begins to.
func TestALinkThatHasBeenMendedExcusesNoLeader(t *testing.T) {
	w, group := newGroup(t)
	bad := core.Peer("@c")
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if (from == bad || to == bad) && w.Now().UnixMilli()%480 < 240 {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	w.Run(8 * time.Second)
	bad = ""
	if w.Run(4 * time.Second); !group[0].Leading() {
		t.Fatal("a follower's link has cost the leader its lead")
	}
	bad = "@a"
	term := group[1].Term()
	if !w.RunUntil(1500*time.Millisecond, func() bool { return group[1].Term() > term }) {
		t.Error("the leader has not been replaced")
	}
}
