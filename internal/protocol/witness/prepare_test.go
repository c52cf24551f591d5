package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
)

func (n *network) finishWork(w *node) {
	for _, work := range w.waiting {
		work()
	}
	w.slow, w.waiting = false, nil
	n.World.Wake(w.name)
	n.Run(100 * time.Millisecond)
}

func saysKept(n *network, w *node) bool {
	return slices.ContainsFunc(received[*wire.Have](n, w), func(m *wire.Have) bool { return m.Kept })
}

func TestTicksGoOnWhileABatchIsPrepared(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, batch := n.nodes[0], manyChanges(3000)
	w.slow = true
	n.send(&wire.Offer{Batch: w.fetcher.Put(batch)}, w)
	tip := after(n.genesis, "a")
	n.wantPiece(w, n.propose(tip, w))
	n.send(n.certificate(tip), w)
	if saysKept(n, w) {
		t.Fatal("it says that it holds a batch that is not on disk")
	}
	n.finishWork(w)
	if !saysKept(n, w) {
		t.Fatal("it does not say that it holds the batch")
	}

	tip = must(n.advance(tip, 2*payload.StaleAfter, w).Next(batch, changes("b"), nil))
	before := w.disk.Counts().BytesWritten
	w.slow = true // nothing may be left to do
	n.wantPiece(w, n.propose(tip, w))
	n.send(n.certificate(tip), w)
	if written := w.disk.Counts().BytesWritten - before; w.head.Number != tip.Number || written > len(batch)/10 {
		t.Errorf("the head is %d, after %d bytes were written for a batch of %d", w.head.Number, written, len(batch))
	}
}

func TestAStatementWaitsForItsBatchToBeOnDisk(t *testing.T) {
	for _, fault := range []disk.Fault{disk.Works, disk.Lost} {
		n := newNetwork(t, 1, 1)
		w, batch := n.nodes[0], manyChanges(300)
		w.slow = true
		d := w.fetcher.Put(batch)
		w.disk.OnWrite(func(op disk.Op) disk.Fault {
			if op.Name == payload.BatchFile(d) {
				return fault
			}
			return disk.Works
		})
		tip := must(n.genesis.Next(batch, nil, nil))
		n.propose(tip, w)
		if len(w.released) > 0 {
			t.Fatal("it signed first")
		}
		n.finishWork(w)
		if signed := len(w.released) > 0; signed != (fault == disk.Works) {
			t.Errorf("with fault %d, signed is %v", fault, signed)
		}
		if n.send(n.certificate(tip), w); w.head.Number != 1 {
			t.Errorf("with fault %d, it does not follow the log", fault)
		}
	}
}

// The first write fails, so the statement is known to be good while the second is under way.
func TestNorIsItSignedWhileItsBatchIsWrittenAgain(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, batch := n.nodes[0], manyChanges(300)
	d := w.fetcher.Put(batch)
	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op.Name == payload.BatchFile(d) {
			return disk.Lost
		}
		return disk.Works
	})
	tip := must(n.genesis.Next(batch, nil, nil))
	n.propose(tip, w)
	n.Run(2 * time.Second)
	w.slow = true
	n.send(&wire.Offer{Batch: d}, w)
	w.disk.OnWrite(nil)
	n.Run(2 * time.Second)
	if n.propose(tip, w); len(w.waiting) == 0 || len(w.released) > 0 {
		t.Fatalf("it has released %d pieces, with %d writes under way", len(w.released), len(w.waiting))
	}
	n.finishWork(w)
	n.Run(2 * time.Second)
	n.wantPiece(w, n.propose(tip, w))
}

// keepBatch leaves w as an offer of that batch would, without letting time pass.
func (w *node) keepBatch(d cosign.Digest, data []byte) error {
	w.batches.Prepare(d, data)
	return w.batches.Keep(d, data, w.env.Clock.Now())
}

// F2475. In a large zone each trial holds its pages on the disk.
func TestANewOfferEndsTheTrialOfABatchThatNothingNames(t *testing.T) {
	for _, lodged := range []bool{false, true} {
		n := newNetwork(t, 1, 1)
		w, first, second := n.nodes[0], manyChanges(3000), manyChanges(3001)
		n.send(&wire.Offer{Batch: w.fetcher.Put(first)}, w)
		tip := must(n.genesis.Next(first, nil, nil))
		if lodged && !n.lodges(w, tip, 1) {
			t.Fatal("it keeps no draft")
		}
		w.slow = true
		n.send(&wire.Offer{Batch: w.fetcher.Put(second)}, w)
		n.Run(2 * cosign.Freshness)
		_, busy := w.batches.Preparing()
		if kept := w.batches.IsPrepared(cosign.DigestOf(first)); kept != lodged || !busy {
			t.Errorf("lodged = %v, and the first trial's being kept = %v", lodged, kept)
		}
		n.finishWork(w)
		n.wantPiece(w, n.propose(tip, w)) // it comes after all
	}
}
