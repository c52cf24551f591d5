package witness

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

func TestADiskThatIsProvedOldSitsOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	backup := w.disk.Clone()
	head := n.advance(n.genesis, 3, n.nodes...)
	n.restart(w, backup)
	n.wantObstacle(w, SittingOut)
	n.wantSitOut(w, head)
}

func TestAProvedDiskWaitsForFifteenSecondsAndTwoWindows(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	backup := w.disk.Clone()
	head := n.advance(n.genesis, 3, n.nodes...)
	n.restart(w, backup)
	n.Run(w.started.Add(w.forgotBy + 14700*time.Millisecond).Sub(n.Wall()))
	if head = n.advance(head, 1, n.nodes...); w.Status().SitsOutUntil != 0 {
		t.Fatal("a certificate from 14.8 s after the proof bounds the sit-out")
	}
	n.Run(200 * time.Millisecond)
	if head = n.advance(head, 1, n.nodes...); w.Status().SitsOutUntil != head.Number+2*cosign.Window {
		t.Errorf("after certificate %d, from 15.2 s after the proof: %+v", head.Number, w.Status())
	}
}

func TestAProvedDiskIsNotOutrunWithClocksTwoSecondsApart(t *testing.T) {
	n := newNetwork(t, 4, 3)
	backup := n.nodes[0].disk.Clone()
	n.outrunASitOut(n.advance(n.genesis, 1, n.nodes...), time.Second, backup)
}

func TestADeclaredDiskIsNotOutrunWithClocksTenSecondsApart(t *testing.T) {
	n := newNetwork(t, 4, 3)
	backup := n.nodes[0].disk.Clone()
	n.check(DeclareRestore(backup))
	n.outrunASitOut(n.advance(n.genesis, 1, n.nodes...), 4900*time.Millisecond, backup)
}

// The authority keeps the proof back until long after the start.
func TestLateProofBeginsAWholeSitOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, first := n.nodes[0], after(n.genesis, "a")
	backup := w.disk.Clone()
	n.propose(first, n.nodes...)
	proof := n.certificate(after(first, "a"))
	n.leftOut = 1
	n.send(n.certificate(first), n.nodes...)
	head := after(first, "a")
	n.propose(head, w)
	n.restart(w, backup)
	n.Run(time.Minute)
	n.wantObstacle(w, "")
	n.propose(head, n.nodes[1:]...)
	n.send(proof, n.nodes...)
	n.wantSitOut(w, head)
}

func TestARecordThatIsOlderThanItsLedgerSitsOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	backup := w.disk.Clone()
	n.advance(n.genesis, 3, n.nodes...)
	n.check(w.ledger.Sync())
	for _, name := range []string{recordName + ".0", recordName + ".1"} {
		n.check(disk.WriteFile(w.disk, name, testnet.Must(disk.ReadFile(backup, name))))
	}
	n.restart(w, w.disk)
	n.wantObstacle(w, SittingOut)
}

func TestAPowerCutOfAllBeginsNoSitOut(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	n := newNetwork(t, 4, 3)
	head := n.genesis
	for range 5 {
		head = n.advance(head, 4*cosign.Window, n.nodes...)
		n.Run(20 * time.Second) // some settle
		certificate := n.certificate(head)
		for _, w := range n.nodes {
			n.Kill(w.name)
		}
		for _, w := range n.nodes {
			n.restart(w, w.disk)
		}
		n.send(certificate, n.nodes...)
		n.Run(time.Second)
		for _, w := range n.nodes {
			n.wantObstacle(w, "")
		}
	}
}

func TestOldCertificatesDoNotUndoTheEndOfASitOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	head := n.advance(n.genesis, 3, n.nodes...)
	n.restart(w, new(disk.Memory))
	n.check(EndSitOut(w.disk))
	n.restart(w, w.disk)
	n.wantPiece(w, n.propose(after(head, "a"), w))

	// The operator's word does not cover a later restore.
	head = n.advance(head, 2, n.nodes...)
	backup := w.disk.Clone()
	n.advance(head, 2*cosign.Window, n.nodes...)
	n.restart(w, backup)
	n.wantObstacle(w, SittingOut)
}

// What is left of L1: a snapshot of the whole disk, across a boot. Nothing that the witness can see differs from a
// power cut in which nothing was pending: the authority and the liar keep the certificate to themselves.
func TestBugAnOldDiskOfWhichThereIsNoProofSignsASecondStatement(t *testing.T) {
	if knownbug.Open(t, "F36", "w0 signs a second statement|two valid certificates") {
		return
	}
	const liar = 3
	n := newNetwork(t, 4, 3)
	w, x, y := n.nodes[0], n.nodes[1], n.nodes[2]
	head := n.advance(n.genesis, 3, n.nodes...)
	backup := w.disk.Clone()
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() && !to.IsReplica() }
	first := n.knownCertify(n.propose(after(head, "a"), w, x), liar)
	n.isolate(x)
	n.restart(w, backup)
	n.Run(2 * time.Second)
	if second := n.knownCertify(n.propose(after(head, "b"), w, y), liar); first != nil && second != nil {
		t.Errorf("two valid certificates of number %d, with one liar of four", second.Number)
	}
}

func TestBugAProvedDiskIsOutrunWithClocksTenSecondsApart(t *testing.T) {
	n := newNetwork(t, 4, 3)
	backup := n.nodes[0].disk.Clone()
	n.outrunASitOut(n.advance(n.genesis, 1, n.nodes...), 4900*time.Millisecond, backup)
}
