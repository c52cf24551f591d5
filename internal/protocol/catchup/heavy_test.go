package catchup

import (
	"errors"
	"io/fs"
	"sync"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

// heavyLog begins with a [heavy] batch, and goes on for over far statements.
var heavyLog = sync.OnceValue(func() *ledgertest.Log {
	g := ledgertest.New(testnet.New(witnesses, 7))
	g.Batch(90_000)
	g.Grow(far + 10)
	return g
})

// heavyWorld has only w1 and w2 hold the log, since each copy takes time to make.
func heavyWorld(t *testing.T, own, others uint64) *world {
	g := heavyLog()
	if size := g.Tips[1].Statement.Batch.Size; size <= heavy {
		t.Fatalf("the batch takes %d bytes", size)
	}
	w := worldOf(t, g, 0, 0)
	w.start(self, g.Tips[0].Roster, own)
	w.start("w1", g.Tips[0].Roster, others)
	w.start("w2", g.Tips[0].Roster, others)
	return w
}

func TestALargeZoneIsNotFetchedForAFewQuietStatements(t *testing.T) {
	t.Parallel()
	w := heavyWorld(t, 1, far+11)
	if w.reach(far+11, 10*time.Second); w.nodes[self].Status().Jumps > 0 {
		t.Errorf("it fetched a zone of %d bytes", w.log.Head().Snapshot.Size())
	}
}

func TestANewWitnessNeverHoldsAHeavyFirstZoneInMemory(t *testing.T) {
	t.Parallel()
	w := heavyWorld(t, 0, 5)
	for i := 3; i < witnesses; i++ { // so that the jump is brisk
		w.startOn(w.nodes["w1"].disk.Clone(), witness(i), w.log.Tips[0].Roster, 5)
	}
	n, batch, chunks := w.nodes[self], w.log.Tips[1].Statement.Batch, 0
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Chunk); ok {
			chunks++
		}
		return m
	}
	if w.reach(5, 10*time.Second); n.Status().Jumps != 1 || chunks > 0 {
		t.Fatalf("%d chunks came before the zone: %+v", chunks, n.Status())
	}
	full := 3 // writes fail at first
	n.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Name == "fetch.spool" && (op.Kind == "write" || op.Kind == "sync") && full > 0 {
			full--
			return disk.Lost
		}
		return disk.Works
	})
	if !w.RunUntil(5*time.Minute, func() bool {
		if n.fetcher.Get(batch) != nil {
			t.Fatal("it holds the batch in memory")
		}
		return !n.ledger.Lacks(ledger.Statements, 1)
	}) {
		t.Fatalf("the batch did not come: %+v", n.Status())
	}
	testnet.Must(0, n.ledger.Sync())
	after := n.disk.Clone()
	after.Crash(nil)
	if w.mend(); cosign.DigestOf(testnet.Must(disk.ReadFile(after, disk.Archive+"batch-1"))) != batch {
		t.Error("a power cut would take it")
	}
	if _, err := n.disk.Open("fetch.spool"); !errors.Is(err, fs.ErrNotExist) || full > 0 {
		t.Errorf("the spool is still there, or was not used: %v", err)
	}
}

func TestAHeavyBatchIsReplayedIfNoPeerGivesAPart(t *testing.T) {
	t.Parallel()
	w := heavyWorld(t, 0, 5)
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if _, ok := m.(*wire.Part); ok {
			return nil
		}
		return m
	}
	w.reach(5, 30*time.Second)
}

// A peer of an earlier release ignores what the question accepts.
func TestPartsAndChunksArePackedIfBothEndsCan(t *testing.T) {
	sizes := map[bool][2]int{}
	for _, earlier := range []bool{false, true} {
		w, size := newWorld(t, 0, 110), [2]int{}
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			switch m := m.(type) {
			case *wire.AskPart:
				if earlier {
					m.Accept = wire.Plain
				}
			case *wire.Want:
				if earlier {
					m.Accept = wire.Plain
				}
			case *wire.Part:
				size[0] += len(m.Data)
			case *wire.Chunk:
				size[1] += len(m.Data)
			}
			return m
		}
		w.reach(110, 5*time.Second)
		w.mend()
		sizes[earlier] = size
	}
	for i, packed := range sizes[false] {
		if packed == 0 || packed > sizes[true][i]*9/10 {
			t.Errorf("%d bytes came in place of %d", packed, sizes[true][i])
		}
	}
}
