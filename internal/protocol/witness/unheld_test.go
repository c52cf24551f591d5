package witness

import (
	"strings"
	"testing"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

// F2531: no disk takes three certificates. Were the last to outlive the others, nobody would sign those numbers again.
func TestAWitnessThatCannotHoldACertificateTakesNoLaterOneToHold(t *testing.T) {
	for _, oneByOne := range []bool{true, false} {
		n := newNetwork(t, 1, 1)
		w := n.nodes[0]
		saved := n.advance(n.genesis, 2, w)
		w.disk.OnWrite(func(op disk.Op) disk.Fault {
			if strings.HasPrefix(op.Name, "ledger") {
				return disk.Lost
			}
			return disk.Works
		})
		tip, all := saved, [][]byte{}
		askToHold := func() {
			n.send(&wire.Published{Earlier: all[:len(all)-1], Certificate: all[len(all)-1], Hold: true}, w)
		}
		for i := range 3 {
			tip = after(tip, "a")
			n.propose(tip, w)
			if all = append(all, n.certificate(tip).Certificate); oneByOne || i == 2 {
				askToHold()
			}
		}
		if w.certificates.Published() != saved.Number+1 {
			t.Errorf("its disk has %d, and it would pass on %d", saved.Number, w.certificates.Published())
		}
		w.disk.OnWrite(nil)
		if askToHold(); w.head.Number != tip.Number {
			t.Errorf("with room, it is at %d of %d", w.head.Number, tip.Number)
		}
	}
}
