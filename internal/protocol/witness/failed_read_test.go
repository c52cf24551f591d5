package witness

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/disk"
)

// Whichever read fails at its start, a witness refuses to run, or has all that it had.
func TestAFailedReadAtTheStartLosesNothing(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	n.send(n.proposal(after(n.genesis, "b"), time.Minute), w)
	head := n.advance(n.genesis, 3, w)
	n.Run(2 * time.Second)
	n.check(w.ledger.Sync())
	n.Kill(w.name)
	env, config := n.env, w.Witness.config
	env.Self = w.name
	for failing, reads := 1, 1; failing <= reads; failing++ {
		m := w.disk.Clone()
		reads, config.FS = 0, m
		m.OnRead(func(disk.Op) disk.Fault {
			if reads++; reads == failing {
				return disk.Lost
			}
			return disk.Works
		})
		again, err := New(env, config)
		if err != nil {
			again, err = New(env, config)
			n.check(err)
		}
		if again.record.SittingOut || again.head.Number != head.Number || len(again.Evidence()) != len(w.Evidence()) || len(w.Evidence()) == 0 {
			t.Fatalf("after read %d has failed it has evidence %v: %+v", failing, again.Evidence(), again.Status())
		}
	}
}
