package stream

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// F1792: a witness kept a large batch's symbols in memory, beside the batch.
func TestStowedSymbolsStillRepairANeighbour(t *testing.T) {
	n := newNetwork(t, 3)
	data := n.random(spillAbove + 1)
	deaf := true
	n.tamper = func(from, to int, m wire.Message) wire.Message {
		if s, ok := m.(*wire.Symbol); ok && to == 0 && s.Block%50 == 7 && (deaf || from < 0) {
			return nil
		}
		return m
	}
	d := n.offer(data)
	if !n.RunUntil(time.Minute, func() bool { return n.witnesses[1].Get(d) != nil && n.witnesses[2].Get(d) != nil }) {
		t.Fatal("the batch has not arrived")
	}
	for _, b := range n.witnesses[1].cache.find(d).blocks {
		if len(b.symbols) != 1 || b.symbols[0].Data != nil {
			t.Fatalf("a whole block has %d symbols in memory", len(b.symbols))
		}
	}
	deaf = false
	if n.Run(3 * time.Second); n.lacking(data, nil) != nil {
		t.Error("its neighbours have not repaired the batch")
	}
}
