package witness

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/sample"
)

func TestAWitnessThatIsCutOffIsNotReady(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.advance(n.genesis, 2, n.nodes...)
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return from == w.name || to == w.name }
	if n.Run(40 * time.Second); w.Ready() || !w.Status().CutOff || !w.Serving() {
		t.Errorf("cut off: %+v", w.Status())
	}
	n.lose = nil
	if n.Run(5 * time.Second); !w.Ready() {
		t.Errorf("back: %+v", w.Status())
	}
}

// No peer gossips with it, as happens to a few of a large roster.
func TestAWitnessWithoutAnAuthoritySaysSoAndStaysReady(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	n.lose = func(from, to core.Peer, m wire.Message) bool {
		_, gossip := m.(*wire.Gossip)
		return from.IsReplica() || gossip && to == w.name
	}
	for range 90 {
		if n.Run(time.Second); !w.Ready() {
			t.Fatal("it is not ready")
		}
	}
	if !w.Status().Stopped {
		t.Error("it does not say that the log has stopped")
	}
	n.lose = nil
	n.advance(tip, 1, n.nodes...)
	if n.Run(3 * time.Second); w.Status().Stopped {
		t.Error("it says that the log has stopped")
	}
}

func TestWitnessesThatAreCutOffTogetherDenyNothing(t *testing.T) {
	n := newNetwork(t, 7, 5)
	n.leftOut = 2
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	if !w.Sure() {
		t.Fatal("it is not sure of a head that has just moved")
	}
	inside := func(p core.Peer) bool { return p == "w0" || p == "w1" }
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return inside(from) != inside(to) }
	head = n.advance(head, 2, n.nodes...)
	for range 10 {
		if n.Run(newsLasts); w.Sure() || !w.Serving() {
			t.Fatalf("the log is at %d: sure = %v, %+v", head.Number, w.Sure(), w.Status())
		}
	}
	n.lose = nil
	if !n.RunUntil(10*time.Second, func() bool { return w.head.Number == head.Number }) || w.Sure() {
		t.Errorf("after the cut, with a head that is 25 s old: sure = %v, %+v", w.Sure(), w.Status())
	}
	if n.advance(head, 1, n.nodes...); !w.Sure() {
		t.Errorf("with a new head: %+v", w.Status())
	}
}

// F2840. Its steady clock has stood still, and its date has gone on.
func TestAWitnessThatWasSuspendedIsNotSureOfItsHead(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.advance(n.genesis, 2, n.nodes...)
	if w.skew = 15 * time.Second; w.Sure() {
		t.Error("it is sure of a head from before the suspend")
	}
	w.skew = 0
	if n.advance(head, 1, n.nodes...); !w.Sure() {
		t.Error("it is not sure of a new head")
	}
}

func TestAnOldCertificateThatComesLateIsNoNews(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.advance(n.genesis, 2, n.nodes...), "a")
	n.propose(tip, w)
	held := n.certificate(tip)
	n.Run(30 * time.Second)
	if n.send(held, w); w.head.Number != tip.Number || w.Sure() {
		t.Errorf("at %d, sure = %v", w.head.Number, w.Sure())
	}
}

// Its thread waits for a disk that hangs, and so takes no step at all.
func TestAWitnessThatIsStuckIsNotReady(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	if n.advance(n.genesis, 2, n.nodes...); !w.Ready() {
		t.Fatal("it was never ready")
	}
	stuck := w.Witness
	n.restart(w, w.disk) // which leaves the first run without steps
	if n.Run(sample.SilentAfter); stuck.Ready() {
		t.Error("it is ready after 20 s without a step")
	}
}

func TestWitnessesThatAreCutOffTogetherAreNotReady(t *testing.T) {
	n := newNetwork(t, 7, 5)
	apart := func(p core.Peer) bool { return p == n.nodes[0].name || p == n.nodes[1].name }
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return apart(from) != apart(to) || from.IsReplica() }
	n.Run(2 * sample.SilentAfter)
	for range 30 {
		n.Run(time.Second)
		for _, w := range n.nodes {
			if w.Ready() == apart(w.name) {
				t.Fatalf("%s is ready: %v", w.name, w.Ready())
			}
		}
	}
}
