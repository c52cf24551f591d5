package witness

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/payload"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// A statement may name more changes than any one message carries.
func TestWhatWasSignedCanBeReadBack(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, large := n.nodes[0], manyChanges(3000)
	if len(large) <= 64<<10 {
		t.Fatalf("only %d bytes of changes", len(large))
	}
	p := n.proposal(must(n.genesis.Next(nil, large, nil)), 0)
	w.Receive(replica, p) // however they came
	n.send(&wire.Welcome{}, w)
	n.wantPiece(w, p)

	moved := new(disk.Memory)
	n.check(Import(moved, testnet.Must(Export(w.disk.Clone()))))
	for _, on := range []*disk.Memory{w.disk, moved} {
		n.restart(w, on)
		n.wantObstacle(w, "")
		n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
		if !slices.Equal(w.record.votes[0].Changes, large) {
			t.Error("the vote has lost its changes")
		}
	}
}

// The record's other file holds an older record that is whole, and must not pass for this one.
func TestAnEmptiedRecordFileIsAnEmptyDisk(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.advance(n.genesis, 1, n.nodes...)
	n.check(w.ledger.Sync())
	n.check(w.record.settle(head.Number))
	n.wantPiece(w, n.propose(after(head, "a"), w))
	intact := w.disk
	for _, name := range []string{recordName + ".0", recordName + ".1"} {
		for _, zeros := range []int{0, recordSize} {
			d := intact.Clone()
			n.check(disk.WriteFile(d, name, make([]byte, zeros)))
			n.restart(w, d)
			n.wantObstacle(w, SittingOut)
		}
	}
}

// After a kill, the ledger's head is read from pages that a power cut can still take.
func TestAKillAndThenAPowerCutLoseNoBatch(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w := n.nodes[0]
	tips := []*ledger.Tip{n.genesis}
	signBatches := func(count int) {
		for range count {
			batch := changes(fmt.Sprint("batch", len(tips)))
			n.check(w.keepBatch(cosign.DigestOf(batch), batch))
			tip := must(tips[len(tips)-1].Next(batch, nil, nil))
			n.wantPiece(w, n.propose(tip, w))
			n.send(n.certificate(tip), w)
			tips = append(tips, tip)
		}
	}
	signBatches(payload.MaxSpareBatches + 1)
	n.start(w)
	signBatches(1)
	n.restart(w, w.disk)
	for _, tip := range tips[1:] {
		if n.send(n.certificate(tip), w); w.head.Number < tip.Number {
			t.Fatalf("it signed statement %d, and has lost its batch", tip.Number)
		}
	}
}

// The authority keeps a handover's certificate from the witnesses of the old roster, and
// has them sign the handover, or a statement before it, with a new time. That says
// nothing of how far the new roster has gone.
func TestARetiredRosterDoesNotEndASitOut(t *testing.T) {
	for _, restamped := range []string{"the handover", "the statement before"} {
		t.Run(restamped, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, old := n.nodes[0], n.keys
			next := &testnet.Network{Authority: old.Authority, Keys: old.Keys}
			next.Roster = testnet.Must(old.Roster.ParseSuccessor(
				cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, old.Roster.Listings())))
			first := after(n.genesis, "a")
			handover := must(first.Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
			replay := func(tip *ledger.Tip, certificate *wire.Published) {
				if tip == handover {
					n.check(w.keepBatch(tip.Statement.Batch, next.Roster.Bytes()))
				}
				n.propose(tip, w)
				n.send(certificate, w)
			}

			// Only w is told anything, and it hears from its peers only for its sample.
			n.lose = func(from, to core.Peer, m wire.Message) bool {
				_, asks := m.(*wire.AskPending)
				_, answers := m.(*wire.Pending)
				return !from.IsReplica() && !to.IsReplica() && !(asks && from == w.name || answers && to == w.name)
			}
			tips, certificates := []*ledger.Tip{first, handover}, []*wire.Published{n.certificate(first), n.certificate(handover)}
			for n.keys = next; len(tips) < 3*cosign.Window; {
				tip := after(tips[len(tips)-1], "a")
				tips, certificates = append(tips, tip), append(certificates, n.certificate(tip))
			}
			for i := range tips {
				replay(tips[i], certificates[i])
			}
			head := tips[len(tips)-1]
			n.wantPiece(w, n.propose(after(head, "a"), w))

			n.restart(w, new(disk.Memory))
			n.Run(sitOutMargin)
			n.keys = old
			if restamped == "the handover" {
				certificates[1] = n.certificate(handover)
			} else {
				certificates[0] = n.certificate(first)
			}
			n.keys = next
			for i := range tips {
				if replay(tips[i], certificates[i]); i == 0 && restamped != "the handover" {
					n.restart(w, w.disk) // the record, too, must say whose certificate it was
					replay(tips[i], certificates[i])
				}
			}
			if w.head.Number != head.Number {
				t.Fatalf("it has not caught up: %+v", w.Status())
			}
			n.wantRefusal(w, n.proposal(after(head, "b"), 0), SittingOut)

			// A certificate of the new roster does end it.
			n.Run(cosign.Freshness)
			n.wantPiece(w, n.propose(after(n.advance(head, 2*cosign.Window+1, w), "a"), w))
		})
	}
}

// An exported record has the votes, but not their batches.
func TestAMovedWitnessStoresABatchBeforeItSignsAgain(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, batch := n.nodes[0], changes("batch")
	tip := must(n.genesis.Next(batch, nil, nil))
	n.check(w.keepBatch(tip.Statement.Batch, batch))
	n.wantPiece(w, n.propose(tip, w))
	moved := new(disk.Memory)
	n.check(Import(moved, testnet.Must(Export(w.disk))))
	n.restart(w, moved)

	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if strings.HasPrefix(op.Name, "batch") {
			return disk.Lost
		}
		return disk.Works
	})
	w.batches.Prepare(tip.Statement.Batch, batch) // as if it had been fetched
	n.wantRefusal(w, n.proposal(tip, 0), DiskFailed)
}

// An unreadable is a disk on which no file can be opened while it fails.
type unreadable struct {
	disk.FS
	fails bool
}

func (u *unreadable) Open(name string) (disk.File, error) {
	if u.fails {
		return nil, syscall.EMFILE
	}
	return u.FS.Open(name)
}

func TestAFailedReadDeletesNoBatch(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, batch := n.nodes[0], changes("a")
	d := cosign.DigestOf(batch)
	fsys := &unreadable{FS: w.disk}
	w.config.FS = fsys
	n.start(w)
	n.check(w.keepBatch(d, batch))
	fsys.fails = true
	if w.batches.Read(d) != nil {
		t.Fatal("the read has not failed")
	}
	fsys.fails = false
	if w.batches.Read(d) == nil {
		t.Error("the batch is gone")
	}
}
