package consensus

import (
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
