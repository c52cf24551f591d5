package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// All replicas are busy alike: what comes to each waits for up to 700 ms, and that changes every 1.5 s.
// A leader that stays publishes at least every 2.7 s. A gap of over 4 s means a late tick.
func TestBugBusyReplicasPassTheLeadRound(t *testing.T) { keepBusy(t, 8) }

// About one seed in ten shows it.
func TestBugBusyReplicasAreNeverLate(t *testing.T) {
	if !knownbug.Open(t, "F380") {
		keepBusy(t, 200)
	}
}

func keepBusy(t *testing.T, seeds uint64) {
	for seed := range seeds {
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
}
