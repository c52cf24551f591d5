package sim

import (
	"testing"
	"time"
)

// F5097: from 3 s to 23 s, another job takes most of the processors that the witnesses share.
func TestALeaderAddsLittleToAStarvation(t *testing.T) {
	long(t)
	t.Parallel()
	const from, settled, until = 3 * time.Second, 11 * time.Second, 23 * time.Second
	s := worldWide("")
	s.Resize(300)
	s.Duration = 30
	var sound, starved [2]leadersWork
	var changesOfLeader int
	starve := func(w *world) {
		zero := w.now
		w.every(zero+from, 10*time.Millisecond, func() bool {
			for i, free := range w.cores {
				w.cores[i] = max(free, w.now) + 7*time.Millisecond
			}
			return w.now < zero+until
		})
		w.at(zero, func() { sound[0] = workOf(w) })
		w.at(zero+from, func() { sound[1] = workOf(w) })
		w.at(zero+settled, func() { starved[0] = workOf(w) })
		w.at(zero+until, func() { starved[1] = workOf(w) })
		w.at(zero+s.Duration.D(), func() { changesOfLeader = len(w.leaders) - 1 })
	}
	r, _, err := Play(t.Context(), s, Options{Cores: 1, operate: starve})
	if err != nil {
		t.Fatal(err)
	}
	usual := sound[1].bytesPerStatementSince(sound[0])
	got := starved[1].bytesPerStatementSince(starved[0])
	if got > 3*usual || changesOfLeader > 0 {
		t.Errorf("the replicas sent %d bytes a statement, against %d before, and the leader changed %d times", got, usual, changesOfLeader)
	}
	for _, tick := range r.Ticks[until/time.Second+4:] {
		if tick.Wait > 3000 {
			t.Errorf("the starvation is over, and a tick waited: %+v", tick)
		}
	}
}

// leadersWork is what the replicas have sent and certified so far.
type leadersWork struct{ bytes, statements int }

func workOf(w *world) leadersWork {
	work := leadersWork{statements: int(w.observer.certified)}
	for _, n := range w.nodes {
		if n.isReplica() {
			work.bytes += n.sentBytes
		}
	}
	return work
}

func (w leadersWork) bytesPerStatementSince(before leadersWork) int {
	return (w.bytes - before.bytes) / max(w.statements-before.statements, 1)
}
