package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// All replicas are busy alike: what comes to each waits for up to 700 ms, and that changes every 1.5 s.
// A leader that stays publishes at least every 2.7 s. A gap of over 4 s means a late tick.
func TestBugBusyReplicasPassTheLeadRound(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	keepBusy(t, 8)
}

// F380: about one seed in ten had such a gap.
func TestBugBusyReplicasAreNeverLate(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it plays 200 seeds")
	}
	t.Parallel()
	keepBusy(t, 200)
}

func keepBusy(t *testing.T, seeds uint64) {
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keepBusyWithSeed(t, seed)
		})
	}
}

func keepBusyWithSeed(t *testing.T, seed uint64) {
	n := newSeeded(t, seed, 3)
	queue := map[core.Peer]time.Duration{}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		return m, delay + queue[to]
	}
	term, head, moved := n.leader().Status().Term, n.head(), n.Now()
	for step := range 400 {
		if step%15 == 0 {
			for _, r := range n.replicas {
				queue[r.peer] = time.Duration(n.Rand.IntN(700)) * time.Millisecond
			}
		}
		if n.Run(100 * time.Millisecond); n.head() > head {
			head, moved = n.head(), n.Now()
		} else if n.Now().Sub(moved) > 4*time.Second {
			t.Fatalf("seed %d: no statement for 4 s, and the term has gone from %d to %d", seed, term, n.replicas[0].Status().Term)
		}
	}
	clear(queue)
	n.recovers()
}

// The waits are of up to 300 ms here. The lead may pass for two reasons only, in that turn or the next. A follower's
// round trip to a majority has been so short of late that the leader is meant to resign for it: the leader's is 1.5 times
// as long and 150 ms more, or 40 ms more for three turns. A slow one is forgotten at 50 ms a second. Or a follower loses a
// beat just as its wait jumps, so that it hears none for 400 ms, as if the leader were dead. A successor may renew its term once, in the next turn.
func TestReplicasThatHaveBeenBusyForAWhileKeepTheirLeader(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const ms, jump, timeout = time.Millisecond, 230 * time.Millisecond, 400 * time.Millisecond
	for seed := range uint64(8) {
		n := newSeeded(t, seed, 3)
		queue, jumped := map[core.Peer]time.Duration{}, map[core.Peer]time.Time{}
		slowest, nearerTurns := map[core.Peer]time.Duration{}, map[core.Peer]int{}
		toMajority := func(from core.Peer) time.Duration {
			nearest := time.Hour
			for other, wait := range queue {
				if other != from {
					nearest = min(nearest, wait)
				}
			}
			return queue[from] + nearest + 2*n.trip
		}
		turn, excusedUntil := 0, 7 // the first turns are the onset
		var successor core.Peer    // has taken the lead in the last turn, and may renew it in this one
		n.Path = func(from, to core.Peer, sent wire.Message) (wire.Message, time.Duration) {
			m, delay := n.path(from, to, sent)
			if _, ok := sent.(*wire.Beat); ok && m == nil && n.Now().Sub(jumped[to]) < timeout-jump {
				excusedUntil = max(excusedUntil, turn+1)
			}
			return m, delay + queue[to]
		}
		for ; turn < 38; turn++ {
			before := n.replicas[0].Status()
			for _, r := range n.replicas {
				wait := time.Duration(n.Rand.IntN(300)) * time.Millisecond
				if wait-queue[r.peer] > jump {
					jumped[r.peer] = n.Now()
				}
				queue[r.peer] = wait
			}
			for _, r := range n.replicas {
				slowest[r.peer] = max(toMajority(r.peer), slowest[r.peer]-75*ms)
				excess := toMajority(before.Leader) - slowest[r.peer]*3/2
				if nearerTurns[r.peer]++; excess <= 40*ms {
					nearerTurns[r.peer] = 0
				}
				if excess > 150*ms || nearerTurns[r.peer] >= 3 {
					excusedUntil = max(excusedUntil, turn+1)
				}
			}
			n.Run(1500 * time.Millisecond)
			after := n.replicas[0].Status()
			hasRenewed := successor != "" && after.Leader == successor && after.Term == before.Term+1
			if after.Term != before.Term && turn > excusedUntil && !hasRenewed {
				t.Errorf("seed %d: in turn %d the term has gone from %d to %d", seed, turn, before.Term, after.Term)
			}
			successor = ""
			if after.Leader != before.Leader {
				successor = after.Leader
			}
		}
		clear(queue)
		n.recovers()
	}
}
