package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// trickled returns a world in which self has jumped over 239 statements, and the two nearest give one old statement for each question.
func trickled(t *testing.T) *world {
	w := newWorld(t, 0, 240)
	w.tamper = func(_, to core.Peer, m wire.Message) wire.Message {
		if q, ok := m.(*wire.AskEntries); ok && q.Old && (to == "w1" || to == "w2") {
			q.First, q.Count = q.First+uint64(q.Count)-1, 1
		}
		return m
	}
	w.reach(240, 10*time.Second)
	return w
}

func TestLiarsWhoTrickleDoNotHoldUpReadingBack(t *testing.T) {
	w := trickled(t)
	for n, end := uint64(240), w.Now().Add(5*time.Second); n > 0; {
		if entry, _ := w.nodes[self].ReadBack(n, sample().Tips[n].Root, 1); entry != nil {
			n--
			continue
		}
		w.Wake(self)
		if w.Run(10 * time.Millisecond); w.Now().After(end) {
			t.Fatalf("%d statements are left", n)
		}
	}
}

func TestLiarsWhoTrickleDoNotHoldUpFilling(t *testing.T) {
	w := trickled(t)
	if w.Run(30 * time.Second); w.nodes[self].Status().MissingStatements > 0 {
		t.Errorf("%+v", w.nodes[self].Status())
	}
}
