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
			n.send(&wire.OldDeposit{Grade: wire.Grade{Number: 1, Signers: 1}, Certificate: []byte("c")}, w)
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
