package peers

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testworld"
)

// A follower only sends and takes keepalives.
type follower struct {
	*Peers
	others []core.Peer
}

func (f follower) Receive(from core.Peer, m wire.Message) { f.Peers.Receive(from, m.(*wire.Keepalive)) }

func (f follower) Wake() time.Time {
	return f.Peers.Wake(f.others, func() (wire.Keepalive, []core.Peer) { return wire.Keepalive{Led: true}, f.others })
}

// F453: a link loses two keepalives in three, and then only one more, 2 s later.
func TestOneLossDoesNotBringBackThoseOfAMendedLink(t *testing.T) {
	w, group := testworld.New(1), map[core.Peer]follower{}
	for _, pair := range [][]core.Peer{{"@b", "@c"}, {"@c", "@b"}} {
		w.Start(pair[0], nil, func(env core.Env) core.Machine {
			group[env.Self] = follower{New(env), pair[1:]}
			return group[env.Self]
		})
	}
	w.Run(2 * time.Second)
	sent := 0
	w.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if from == "@c" {
			if sent++; sent <= 32 && sent%3 != 0 || sent == 40 {
				return nil, 0
			}
		}
		return m, 10 * time.Millisecond
	}
	missedAfter := func(count int) int {
		w.RunUntil(time.Minute, func() bool { return sent == count })
		n, _ := group["@b"].Last("@c")
		return n.Missed
	}
	if missed := missedAfter(32); missed < 8 {
		t.Fatalf("it has noticed %d losses", missed)
	}
	if missed := missedAfter(45); missed > 1 {
		t.Errorf("it still counts %d losses in 16", missed)
	}
}

// F5302
func TestAReplicaThatHearsNothingIsOutOfTouch(t *testing.T) {
	w, group := testworld.New(1), map[core.Peer]follower{}
	for _, pair := range [][]core.Peer{{"@b", "@deaf"}, {"@deaf", "@b"}} {
		w.Start(pair[0], nil, func(env core.Env) core.Machine {
			group[env.Self] = follower{New(env), pair[1:]}
			return group[env.Self]
		})
	}
	for _, isDeaf := range []bool{false, true, false} {
		w.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if isDeaf && to == "@deaf" {
				return nil, 0
			}
			return m, 10 * time.Millisecond
		}
		w.Run(4 * time.Second)
		if _, inTouch := group["@b"].Last("@deaf"); inTouch == isDeaf {
			t.Errorf("it is deaf: %v, and in touch: %v", isDeaf, inTouch)
		}
	}
}
