package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// A witness that is joining is heard only by replicas, cannot verify their newest certificate, and
// keeps asking for the statement after its head. So does a replica that is being rebuilt.
func TestANodeThatKeepsAskingForTheNextStatementJumps(t *testing.T) {
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Grow(3 * far)
	g.Handover()
	g.Grow(10)
	for _, every := range []time.Duration{10 * time.Millisecond, time.Second} {
		w := worldOf(t, g, 0, 3*far+11)
		w.tamper = func(_, to core.Peer, m wire.Message) wire.Message {
			if to != self && to != replica {
				return nil
			}
			return m
		}
		n := w.nodes[self]
		for range 10 * time.Second / every {
			n.Hint(n.number()+1, replica)
			w.Wake(self)
			w.Run(every)
		}
		if w.check(); n.number() < 3*far+11 || n.Status().Jumps == 0 {
			t.Errorf("with a hint every %v, it is at %d after 10 s: %+v", every, n.number(), n.Status())
		}
	}
}

func TestAFalseClaimDoesNotHideATrueOne(t *testing.T) {
	w := newWorld(t, 10, 11)
	w.nodes[self].Hint(1<<40, "w3")
	w.nodes[self].Hint(11, "w1")
	w.await(11, time.Second)
	w.mend()
}
