package consensus

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testworld"
)

// A busyClock runs ahead of the world while its machine waits for a disk.
type busyClock struct {
	*testworld.World
	until time.Time
}

func (c *busyClock) Now() time.Time { return later(c.World.Now(), c.until) }

// slowDown makes each sync take d on the first member, and a second more on each next.
func slowDown(w *testworld.World, group []*member, d time.Duration) {
	clocks := map[core.Peer]*busyClock{}
	for i, m := range group {
		clock := &busyClock{World: w}
		m.env.Clock, clocks[m.env.Self] = clock, clock
		m.FS.(*disk.Memory).OnWrite(func(op disk.Op) disk.Fault {
			if op.Kind == "sync" {
				clock.until = clock.Now().Add(d + time.Duration(i)*time.Second)
			}
			return disk.Works
		})
	}
	w.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		return m, clocks[from].Now().Sub(w.Now()) + 10*time.Millisecond
	}
}

func TestDisksThatStallTogetherDeposeNobody(t *testing.T) {
	w, group := newGroup(t)
	leader, term := group[0], group[0].Term()
	slowDown(w, group, 3*time.Second)
	leader.Propose([]byte("entry"), true)
	w.Wake(leader.env.Self)
	if w.Run(15 * time.Second); !leader.Leading() || leader.Term() != term || !strings.HasSuffix(string(leader.state), "entry") {
		t.Errorf("the term went from %d to %d, and the state is %q", term, leader.Term(), leader.state)
	}
}

func TestSlowDisksNeedOnlyOneElection(t *testing.T) {
	w, group := newGroup(t)
	term := group[0].Term()
	slowDown(w, group, 2*time.Second)
	w.Kill(group[0].env.Self)
	if !w.RunUntil(time.Minute, func() bool { return group[1].Leading() || group[2].Leading() }) || group[1].Term() != term+1 {
		t.Errorf("the term went from %d to %d, and %q leads", term, group[1].Term(), group[1].Leader())
	}
}
