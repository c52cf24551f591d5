package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

func aQuarter(i int) bool { return i >= 0 && i%4 == 0 }

func TestALeanSegmentTakesATenthMoreThanItsSize(t *testing.T) {
	n := newNetwork(t, 128)
	data := n.random(2 * BlockSize)
	transfer := n.sendLean(data)
	if n.Run(Transit); !transfer.Arrived(n.Now()) || len(n.lacking(data, nil)) > 0 {
		t.Fatalf("%v lack it", n.lacking(data, nil))
	}
	if n.symbols[-1] != 2*48 {
		t.Errorf("the leader dealt %d symbols for two blocks of 42", n.symbols[-1])
	}
}

// Only the liars get any symbols, and each says thrice that it has the segment.
func TestAQuarterCannotConfirmASegment(t *testing.T) {
	n := newNetwork(t, 256)
	n.tamper = func(_, to int, m wire.Message) wire.Message {
		if _, symbol := m.(*wire.Symbol); symbol && !aQuarter(to) {
			return nil
		}
		return m
	}
	transfer := n.sendLean(n.random(BlockSize))
	for range 3 {
		n.Run(time.Second)
		for i, w := range n.witnesses {
			if aQuarter(i) {
				n.sender.Receive(w.peer, &wire.Whole{Segment: transfer.Digest})
			}
		}
	}
	if n.Run(2 * Retention); transfer.Arrived(n.Now()) {
		t.Error("it may be named, and no honest witness has it")
	}
	if len(n.sender.awaited) > 0 {
		t.Error("the leader is still asking after it")
	}
}

// The liars pass nothing on and answer nothing, and the first asks are lost.
func TestAQuarterCannotHoldASegmentBack(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 512)
	liar, began := func(i int) bool { return i >= 0 && i/4%4 == 0 }, n.Now()
	n.tamper = func(from, _ int, m wire.Message) wire.Message {
		if _, ask := m.(*wire.AskWhole); liar(from) || ask && n.Now().Sub(began) < horizon/2 {
			return nil
		}
		return m
	}
	transfer := n.sendLean(n.random(2 * BlockSize))
	if !n.RunUntil(2*horizon, func() bool { return transfer.Arrived(n.Now()) }) {
		t.Error("it may not be named")
	}
}

// The liars say at once that they have the segment. Under half of the others get it after 2.5 s, and the rest a second later.
func TestStragglersHaveASlowSegmentBeforeItIsNamed(t *testing.T) {
	n := newNetwork(t, 64)
	path := n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := path(from, to, m)
		switch m.(type) {
		case *wire.Repair:
			return nil, 0
		case *wire.Symbol:
			if i := n.index(to); from != leader && i < 30 {
				delay = 2500 * time.Millisecond
			} else if from != leader {
				delay = 3500 * time.Millisecond
			}
		}
		return m, delay
	}
	data := n.random(BlockSize)
	transfer := n.sendLean(data)
	n.Run(Transit)
	for i, w := range n.witnesses {
		if aQuarter(i) {
			n.sender.Receive(w.peer, &wire.Whole{Segment: transfer.Digest})
		}
	}
	for end := n.Now().Add(Retention / 2); !transfer.Arrived(n.Now()); n.Run(time.Millisecond) { // no event marks that moment
		if n.Now().After(end) {
			t.Fatal("it may not be named")
		}
	}
	if lacking := n.lacking(data, aQuarter); len(lacking) > 0 {
		t.Errorf("it may be named, and %d honest witnesses lack it", len(lacking))
	}
}
