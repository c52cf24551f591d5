package fetch

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// copyOver has a standby fetch so many bytes over a round trip of 30 ms, from a leader whose link passes so many
// a second. It returns how long that took, and the longest queue on the link.
func copyOver(t *testing.T, size int, rate time.Duration) (took, longest time.Duration) {
	n, standby := newNetwork(0, Config{}), core.Replica("standby")
	n.Start(standby, nil, func(env core.Env) core.Machine {
		n.nodes[standby] = New(env, Config{})
		return machine{n.nodes[standby]}
	})
	var freeAt time.Time
	n.Path = func(from, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if from != leader {
			return m, 15 * time.Millisecond
		}
		wait := max(0, freeAt.Sub(n.Now())) + time.Duration(wire.CostOf(m))*time.Second/rate
		freeAt, longest = n.Now().Add(wait), max(longest, wait)
		return m, wait + 15*time.Millisecond
	}
	d, began := n.nodes[leader].Put(make([]byte, size)), n.Now()
	n.nodes[standby].Fetch(d, 0, []core.Peer{leader})
	n.Wake(standby)
	if !n.RunUntil(time.Minute, func() bool { return n.nodes[standby].Get(d) != nil }) {
		t.Fatal("it was not copied")
	}
	return n.Now().Sub(began), longest
}

// The narrowest window would take 3.2 s.
func TestAReplicaCopiesFasterOverAGigabit(t *testing.T) {
	if took, _ := copyOver(t, 20<<20, 125_000_000); took > 800*time.Millisecond {
		t.Errorf("20 MiB took %v", took)
	}
}

// The widest window would queue for 120 ms.
func TestAReplicaLeavesAThinLinkFreeForPlans(t *testing.T) {
	if took, longest := copyOver(t, 20<<20, 12_500_000); longest > 50*time.Millisecond || took > 2500*time.Millisecond {
		t.Errorf("20 MiB took %v, and queued for up to %v", took, longest)
	}
}
