package catchup

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// lopsided returns a log whose second statement adds twelve of the largest names, whose paths all start with 16 zeros.
func lopsided() *ledgertest.Log {
	var change snapshot.Change
	for i := 0; len(change.Edits) < 12; i++ {
		name := snapshot.Name(fmt.Sprintf("\x08%08d\x00", i))
		if path := sha256.Sum256([]byte(name)); path[0]|path[1] == 0 {
			records := []snapshot.Record{{Type: 65280, Data: make([]byte, snapshot.MaxRecords-16)}}
			change.Edits = append(change.Edits, snapshot.Edit{Op: snapshot.Add, Name: name, Records: records})
		}
	}
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Batch(300)
	g.Change(snapshot.AppendChange(nil, change))
	g.Grow(far + 1)
	return g
}

func TestAJumpBringsAPartThatNoMessageHolds(t *testing.T) {
	g := lopsided()
	if size := len(g.Head().Snapshot.Part(0, snapshot.MaxParts)); size < 2*wire.MaxPart {
		t.Fatalf("the part has only %d bytes", size)
	}
	for _, large := range []int{0, 8 << 10} { // in memory, and in pages
		w := worldOf(t, g, 0, g.Head().Number)
		w.ledgers.Large = large
		w.start(self, g.Tips[0].Roster, 0)
		if w.reach(g.Head().Number, 10*time.Second); w.nodes[self].Status().Jumps != 1 {
			t.Error("it has not jumped")
		}
	}
}

// A node that knows no fragments would take one for a lie.
func TestAnAskerOfWholePartsGetsNoPiece(t *testing.T) {
	g := lopsided()
	w := worldOf(t, g, 0, g.Head().Number)
	var answer *wire.Part
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message { answer = m.(*wire.Part); return nil }
	for i, want := range [][]byte{nil, g.Head().Snapshot.Part(1, 2)} {
		w.nodes["w1"].Receive(self, &wire.AskPart{Number: g.Head().Number, Index: i, Parts: 2})
		if w.Run(time.Second); string(answer.Data) != string(want) {
			t.Errorf("part %d has %d bytes, and not %d", i, len(answer.Data), len(want))
		}
	}
}
