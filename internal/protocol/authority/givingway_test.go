package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestALeaderWithAnUnevenSignerGivesWay(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	slow, head := n.leader(), n.head()
	for range 25 {
		slow.signTime = 460 * time.Millisecond
		n.Run(700 * time.Millisecond)
		slow.signTime = 300 * time.Millisecond
		n.Run(500 * time.Millisecond)
	}
	if got := n.head() - head; got < 28 && n.leader() == slow {
		t.Errorf("it still leads, after %d statements in 30 s", got)
	}
}

func TestALeaderWithAFullDiskGivesWayThoughAllSignersAreSlow(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	for _, r := range n.replicas {
		r.signTime = 360 * time.Millisecond
	}
	n.Run(10 * time.Second)
	full := n.leader()
	full.refuse("write", "stored-")
	if err := n.confirm(full, n.largeChange("a")); n.leader() == full {
		t.Errorf("it still leads, and the batch gets: %v", err)
	}
}

// Four in five packets to the leader are lost.
func TestALeaderThatHearsLittleGivesWay(t *testing.T) {
	long(t)
	t.Parallel()
	for name, c := range map[string]struct{ replicas, dead, changes int }{"the zone is busy": {3, 0, 1}, "a standby is down": {5, 1, 0}} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				n := newSeeded(t, seed, c.replicas)
				deaf := n.leader()
				n.kill(n.followers()[:c.dead]...)
				n.Run(3 * time.Second)
				n.drop, n.unaudited = func(_, to core.Peer, _ wire.Message) bool { return to == deaf.peer && n.Rand.IntN(5) > 0 }, true
				began := n.Now()
				for ; deaf.Status().Leading && n.Now().Sub(began) < 20*time.Second; n.Run(10 * time.Millisecond) {
					for range c.changes {
						deaf.Submit(n.change(fmt.Sprint("n", n.sent)), func(error) {})
						n.Wake(deaf.peer)
					}
				}
				if took := n.Now().Sub(began); took > 3*time.Second {
					t.Errorf("with seed %d it led for %v", seed, took)
				}
			}
		})
	}
}

// Every replica runs for moments, between waits for a processor. The leader has the most to do, and waits longest.
func TestStarvedReplicasSettleOnALeader(t *testing.T) {
	long(t)
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeeded(t, seed, 3+2*int(seed%2))
		terms := func() (sum uint64) {
			for _, r := range n.replicas {
				sum += r.Status().Counters.TermsLed
			}
			return sum
		}
		turnAt, before, head := map[*replica]time.Time{}, terms(), n.head()
		for end := n.Now().Add(2 * time.Minute); n.Now().Before(end); n.Run(20 * time.Millisecond) {
			for _, r := range n.replicas {
				longest := 200
				if n.Now().Before(turnAt[r]) {
					continue
				} else if r.paused {
					n.resume(r)
				} else if r.paused = true; r.Status().Leading || seed >= 4 {
					longest = 1200
				}
				turnAt[r] = n.Now().Add(time.Duration(n.Rand.IntN(longest)) * time.Millisecond)
			}
		}
		for _, r := range n.replicas {
			n.resume(r)
		}
		if changes, published := terms()-before, n.head()-head; changes > 19 || published < 105 {
			t.Errorf("with seed %d, two minutes had %d changes of leader and %d statements", seed, changes, published)
		}
	}
}

// Each leader is paused until the next has taken over. Then the last is cut off from the witnesses, or dies.
func TestUnrestDoesNotPutOffAChangeThatIsNeeded(t *testing.T) {
	t.Parallel()
	for name, calm := range map[string]time.Duration{"a cut at once": 0, "a death when all is calm": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			for range 5 {
				r := n.leader()
				r.paused = true
				n.await(10*time.Second, "another leader", func() bool { return n.leader() != r })
				n.resume(r)
				n.Run(1500 * time.Millisecond)
			}
			n.Run(calm)
			r := n.leader()
			if n.untilPhase(800 * time.Millisecond); calm > 0 {
				n.kill(r)
				n.publishes(1, 1500*time.Millisecond)
				return
			}
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return from == r.peer && !to.IsReplica() || to == r.peer && !from.IsReplica()
			}
			n.publishes(1, 3200*time.Millisecond)
		})
	}
}
