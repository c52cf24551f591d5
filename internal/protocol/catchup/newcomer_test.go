package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// No witness admits one that no roster lists, and it cannot check a certificate of a later
// roster. All that it has is a guess, once a second, that the log is longer.
func TestANewcomerJumpsOverHandovers(t *testing.T) {
	w := newWorld(t, 0, 240)
	w.tamper = func(from, to core.Peer, m wire.Message) wire.Message {
		if from == self && to != replica {
			return nil
		}
		return m
	}
	n := w.nodes[self]
	for range 25 {
		n.Hint(n.number()+1, replica)
		w.Wake(self)
		w.Run(time.Second)
	}
	if w.check(); n.number() != 240 || n.Status().Jumps != 1 {
		t.Errorf("at %d of 240: %+v", n.number(), n.Status())
	}
}
