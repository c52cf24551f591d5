package witness

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// No signature waits for these writes, so the witness goes on signing.
func TestAWitnessTellsOfEveryWriteThatItsDiskRefuses(t *testing.T) {
	for file, cause := range map[string]func(*network, *node){
		"batch": func(n *network, w *node) { n.send(&wire.Offer{Batch: w.fetcher.Put(manyChanges(300))}, w) },
		"deposits": func(n *network, w *node) {
			n.send(n.depositOf(1, "c", false), w)
		},
		"evidence": func(n *network, w *node) { n.send(twoStamps(n), w) },
	} {
		t.Run(file, func(t *testing.T) {
			n := newNetwork(t, 1, 1)
			w := n.nodes[0]
			w.disk.OnWrite(func(op disk.Op) disk.Fault {
				if strings.HasPrefix(op.Name, file) {
					return disk.Lost
				}
				return disk.Works
			})
			cause(n, w)
			n.Run(2 * time.Second)
			if s := w.Status(); !strings.Contains(s.Trouble, file) || s.Obstacle == DiskFailed {
				t.Errorf("its trouble is %q, and its obstacle %q", s.Trouble, s.Obstacle)
			}
			w.disk.OnWrite(nil)
			if n.Run(6 * time.Second); w.Status().Trouble != "" {
				t.Errorf("its trouble is still %q", w.Status().Trouble)
			}
		})
	}
}

// What a witness reads at its start may be only in the system's cache, so it writes that again before it relies
// on it. If the disk refuses from any write on, the witness runs or says what to do, and its next start has lost nothing.
func TestADiskThatRefusesWritesAtTheStartLosesNothing(t *testing.T) {
	for accepted, refused := 0, true; refused; accepted++ {
		n := newNetwork(t, 1, 1)
		w := n.nodes[0]
		w.mirror = new(disk.Memory)
		n.restart(w, w.disk)
		head := n.advance(n.genesis, 3, w)
		signed := after(head, "a")
		n.wantPiece(w, n.propose(signed, w))
		n.Kill(w.name)

		writes := 0
		w.disk.OnWrite(func(disk.Op) disk.Fault {
			if writes++; writes > accepted {
				return disk.Lost
			}
			return disk.Works
		})
		env := n.env
		env.Self = w.name
		if _, err := New(env, w.Witness.config); err != nil && !strings.Contains(err.Error(), "free some space") {
			t.Errorf("after %d writes it says only: %v", accepted, err)
		}
		refused = writes > accepted

		w.disk.OnWrite(nil)
		n.start(w)
		if n.Run(time.Second); w.record.SittingOut || w.acceptor.IsForgetful() || w.head.Number != head.Number {
			t.Fatalf("after %d writes it has lost something: %+v", accepted, w.Status())
		}
		n.wantPiece(w, n.propose(signed, w))
		if n.signed(w, n.propose(after(head, "b"), w)) {
			t.Fatalf("after %d writes it signs a second statement", accepted)
		}
	}
}
