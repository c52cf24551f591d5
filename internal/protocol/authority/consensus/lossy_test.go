package consensus

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F453: every other heartbeat is lost.
func TestFollowersThatGiveUpOnTheLeaderElectAnotherAtOnce(t *testing.T) {
	w, group := newGroup(t)
	w.Run(2 * time.Second)
	w.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if r, ok := m.(*wire.Raft); ok && from == "@a" && r.Beat%2 != 0 {
			return nil, 0
		}
		return m, 10 * time.Millisecond
	}
	if !w.RunUntil(2*time.Second, func() bool { return !group[1].ignoreUntil.IsZero() || !group[2].ignoreUntil.IsZero() }) {
		t.Fatal("they still follow it")
	}
	if !w.RunUntil(electionTimeout/2, func() bool { return group[1].Elected() || group[2].Elected() }) {
		t.Error("the leader has not been replaced")
	}
}

// F453: a link loses two keepalives in three, and then only one more, 2 s later.
func TestOneLossDoesNotBringBackThoseOfAMendedLink(t *testing.T) {
	w, group := newGroup(t)
	began, sent := w.Now(), 0
	w.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Keepalive); ok && from == "@c" && to == "@b" {
			if sent++; sent <= 32 && sent%3 != 0 || sent == 40 {
				return nil, 0
			}
		}
		return m, 10 * time.Millisecond
	}
	w.RunUntil(time.Minute, func() bool { return sent == 45 })
	if loss := group[1].peer("@c").loss(); loss > 0 {
		t.Errorf("after %v it still counts a loss of %d in 16", w.Now().Sub(began), loss)
	}
}

// F883: the paths are so long that all is sent twice, and all of them lose a fifth. No other leader would do better.
func TestEqualLossOnLongPathsSeldomCostsAnElection(t *testing.T) {
	for trip, most := range map[time.Duration]uint64{250 * time.Millisecond: 10, 420 * time.Millisecond: 0} {
		w, group := newGroup(t)
		loss := 0
		w.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if w.Rand.IntN(100) < loss {
				return nil, 0
			}
			return m, trip / 2
		}
		w.Run(5 * time.Second)
		term := group[0].Term()
		loss = 19
		if w.Run(5 * time.Minute); group[0].Term()-term > most {
			t.Errorf("%v apart, they began %d terms", trip, group[0].Term()-term)
		}
	}
}
