package witness

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

// mirrored returns a network of four witnesses that have mirrors.
func mirrored(t *testing.T) (*network, *node) {
	n := newNetwork(t, 4, 3)
	for _, w := range n.nodes {
		w.mirror = new(disk.Memory)
		n.start(w)
	}
	n.Run(time.Second)
	return n, n.nodes[0]
}

// restore starts w on another disk, while its machine stays up.
func (n *network) restore(w *node, backup *disk.Memory) {
	w.disk = backup.Clone()
	n.start(w)
	n.Run(time.Second)
}

// No peer has seen the first statement, and there is no certificate.
func TestARestoreWithinABootForgetsNoVote(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 3, n.nodes...)
	backup := w.disk.Clone()
	n.wantPiece(w, n.propose(after(head, "a"), w))
	for range 2 {
		n.restore(w, backup)
		n.wantRefusal(w, n.proposal(after(head, "b"), 0), SignedAnother)
	}
	n.restart(w, w.disk) // the disk has been told
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SignedAnother)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

func TestRestoresWithinABootBeginNoSitOut(t *testing.T) {
	n, _ := mirrored(t)
	var backups []*disk.Memory
	for _, w := range n.nodes[:3] {
		backups = append(backups, w.disk.Clone())
	}
	head := n.advance(n.genesis, 3, n.nodes...)
	n.check(n.nodes[0].ledger.Sync())
	n.check(n.nodes[0].record.settle(head.Number))
	for i, backup := range backups {
		n.restore(n.nodes[i], backup)
	}
	p := n.propose(after(head, "a"), n.nodes...)
	for _, w := range n.nodes {
		n.wantPiece(w, p)
	}
}

// Only w has the certificate, and it has dropped the vote.
func TestARestoreWithinABootForgetsNothingThatWasSettled(t *testing.T) {
	n, w := mirrored(t)
	backup := w.disk.Clone()
	n.isolate(w)
	n.advance(n.genesis, 1, w)
	n.check(w.ledger.Sync())
	n.check(w.record.settle(1))
	n.Kill(w.name)
	n.lose = nil
	n.restore(w, backup)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), CatchingUp)
}

func TestARestoreWithinABootEndsNoSitOut(t *testing.T) {
	for _, bounded := range []bool{false, true} {
		n, w := mirrored(t)
		backup := w.disk.Clone()
		n.leftOut = 1
		n.check(DeclareRestore(w.disk))
		if n.restart(w, w.disk); bounded {
			n.Run(sitOutMargin)
			n.advance(n.genesis, 1, n.nodes...)
		}
		n.restore(w, backup)
		n.wantObstacle(w, SittingOut)

		n.check(EndSitOut(w.disk))
		n.restore(w, w.disk)
		n.wantObstacle(w, "")
	}
}

// The key may have signed where there was no mirror.
func TestAMirrorExcusesNoSitOut(t *testing.T) {
	n, w := mirrored(t)
	backup := w.disk.Clone()
	n.check(DeclareRestore(backup))
	n.restore(w, backup)
	n.wantObstacle(w, SittingOut)

	w = n.nodes[1]
	n.restore(w, new(disk.Memory))
	n.wantObstacle(w, SittingOut)
}

// An older release runs for a while, and keeps no mirror.
func TestAStaleMirrorTakesNothingAway(t *testing.T) {
	n, w := mirrored(t)
	head := n.advance(n.genesis, 2, n.nodes...)
	stale, backup := w.mirror, w.disk.Clone()
	w.mirror = nil
	n.restore(w, w.disk)
	head = n.advance(head, cosign.Window, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))

	w.mirror = stale.Clone()
	n.restore(w, w.disk)
	n.wantRefusal(w, n.proposal(after(head, "b"), 0), SignedAnother)

	w.mirror = stale
	n.restore(w, backup)
	n.wantObstacle(w, SittingOut)
}

// The backup has a vote that gave no piece, and the mirror the one that did.
func TestNoPieceLeavesBeforeItsVoteIsInTheMirror(t *testing.T) {
	n, w := mirrored(t)
	first := w.disk.Clone()
	w.mirror.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	n.wantRefusal(w, n.proposal(after(n.genesis, "a"), 0), DiskFailed)
	second := w.disk.Clone()
	w.mirror.OnWrite(nil)
	n.restore(w, first)
	n.wantPiece(w, n.propose(after(n.genesis, "b"), w))
	n.restore(w, second)
	n.wantRefusal(w, n.proposal(after(n.genesis, "a"), 0), SignedAnother)
}

func TestADamagedMirrorIsMadeAnew(t *testing.T) {
	n, w := mirrored(t)
	backup := w.disk.Clone()
	n.check(w.mirror.Remove(recordName + ".0"))
	n.restore(w, w.disk)
	n.wantPiece(w, n.propose(after(n.genesis, "a"), w))
	n.restore(w, backup)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
}

// The mirror has a vote that gave no piece, and the disk one that did, from a time without a mirror.
func TestAStaleMirrorOverrulesNoVote(t *testing.T) {
	n, w := mirrored(t)
	backup := w.disk.Clone()
	a := n.proposal(after(n.genesis, "a"), 0)
	n.check(w.record.cast([]*vote{{Stamp: a.Stamp, Statement: a.Statement, Changes: a.Changes}}))
	stale := w.mirror
	w.mirror = nil
	n.restore(w, backup)
	n.wantPiece(w, n.propose(after(n.genesis, "b"), w))

	w.mirror = stale
	for range 2 {
		n.restore(w, w.disk)
		n.propose(after(n.genesis, "a"), w)
		n.wantObstacle(w, SittingOut)
	}
	head := n.advance(n.genesis, 1, n.nodes...)
	n.wantPiece(w, n.propose(after(head, "a"), w))
}

func TestEvidenceThatTheDiskRefusesOutlastsTheProcess(t *testing.T) {
	n, w := mirrored(t)
	n.isolate(w)
	w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	w.Receive(n.nodes[1].name, twoStamps(n))
	n.restore(w, w.disk)
	n.wantEvidence(cosign.TwoStamps, w)
	n.restart(w, w.disk) // the disk has it now
	n.wantEvidence(cosign.TwoStamps, w)
}

// A smallDisk says how much of its size is left.
type smallDisk struct {
	*disk.Memory
	size int64
}

func (d smallDisk) Free() (int64, error) {
	for _, name := range testnet.Must(d.List()) {
		d.size -= int64(len(testnet.Must(disk.ReadFile(d, name))))
	}
	return d.size, nil
}

// rush has w keep and sign a window of statements with 100 KiB of changes each, and returns the last, and a way to propose it again.
func (n *network) rush(w *node) (*ledger.Tip, func(...*node) *wire.Proposal) {
	head := n.genesis
	propose := func(to ...*node) *wire.Proposal {
		p := n.proposal(head, 0)
		p.Changes = nil // they are too many to ride along
		n.send(p, to...)
		return p
	}
	for range cosign.Window {
		var rush []byte
		for i := 0; len(rush) < 100<<10; i++ {
			rush = append(rush, changes(fmt.Sprintf("a%d-%d", head.Number, i))...)
		}
		head = must(head.Next(nil, rush, nil))
		n.check(w.acceptor.Drafts().Keep(wire.Draft{Statement: head.Bytes, Changes: rush}, head.Statement, time.Time{}))
		for _, o := range n.nodes {
			o.fetcher.Put(rush)
		}
		n.wantPiece(w, propose(n.nodes...))
	}
	return head, propose
}

func TestAMirrorWithRoomBringsBackAllChanges(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	w.config.Mirror = smallDisk{new(disk.Memory), 8 << 20}
	n.restore(w, w.disk)
	backup := w.disk.Clone()
	head, _ := n.rush(w)
	n.isolate(w)
	if n.restore(w, backup); w.candidates.All().Valid(head.Number, head.Root) == nil || !w.acceptor.Drafts().Holds(&wire.Draft{Statement: head.Bytes}) {
		t.Error("some are lost")
	}
}

func TestARushOfChangesDoesNotFillTheMirror(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, mirror := n.nodes[0], smallDisk{new(disk.Memory), 1 << 20}
	w.config.Mirror = mirror
	n.restore(w, w.disk)
	backup := w.disk.Clone()
	head, propose := n.rush(w)
	if free, _ := mirror.Free(); free < 512<<10 {
		t.Errorf("the mirror has %d bytes left", free)
	}

	// It still binds the witness, which keeps and signs nothing until it has the changes again.
	n.restore(w, backup)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), SignedAnother)
	if d := (&wire.Draft{Statement: head.Bytes}); len(w.acceptor.Drafts().After(0)) != cosign.Window || w.acceptor.Drafts().Holds(d) {
		t.Errorf("it tells of %d drafts, and holds the last: %v", len(w.acceptor.Drafts().After(0)), w.acceptor.Drafts().Holds(d))
	}
	n.Run(2 * time.Second)
	n.wantPiece(w, propose(w))
	n.isolate(w)
	if n.restart(w, w.disk); w.candidates.All().Valid(head.Number, head.Root) == nil {
		t.Error("it has signed what it does not have on disk")
	}
}
