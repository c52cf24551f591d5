package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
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

// F2628. Each payload is too large to come with its statement.
func TestANewcomerDoesNotWaitForWitnessesBeforeEachOldPayload(t *testing.T) {
	const newcomer, batches = core.Peer("newcomer"), 40
	g := ledgertest.New(testnet.New(witnesses, 7))
	for range batches {
		g.Batch(300)
	}
	g.Grow(far)
	w := worldOf(t, g, 0, g.Head().Number)
	w.tamper = func(from, to core.Peer, m wire.Message) wire.Message {
		if from == newcomer && to != replica {
			return nil
		}
		return m
	}
	n := w.start(newcomer, g.Tips[0].Roster, 0)
	n.Reach(g.Head().Number, replica)
	w.Wake(newcomer)
	if !w.RunUntil(time.Minute, func() bool { return n.number() > 0 && !n.ledger.Lacks(ledger.Statements, batches) }) {
		t.Fatalf("it has not begun: %+v", n.Status())
	}
	if !w.RunUntil(batches*time.Second, func() bool { return !n.ledger.Lacks(ledger.Statements, 1) }) {
		t.Errorf("it fills under one statement a second: %+v", n.Status())
	}
}
