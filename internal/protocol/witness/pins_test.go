package witness

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

// bulky returns a statement after tip with that many bytes of changes. It touches the same names each time.
func bulky(tip *ledger.Tip, label string, size int) *ledger.Tip {
	var list []byte
	for i := 0; len(list) < size; i++ {
		list = append(list, changes(fmt.Sprint(label, i))...)
	}
	return must(tip.Next(nil, list, nil))
}

// lodgeBulky sends w a draft whose changes it has got beforehand.
func (n *network) lodgeBulky(w *node, tip *ledger.Tip, ballot uint64) {
	w.fetcher.Put(tip.Changes)
	m := n.draft(tip, ballot)
	m.Changes = nil
	n.send(m, w)
}

// lodgeAndSign takes a statement through w as a leader does, whose proposal does not bring the changes again.
func (n *network) lodgeAndSign(w *node, tip *ledger.Tip, ballot uint64) {
	n.t.Helper()
	n.lodgeBulky(w, tip, ballot)
	p := n.proposal(tip, 0)
	p.Changes = nil
	n.send(p, w)
	n.wantPiece(w, p)
}

func (n *network) wantPayload(w *node, tip *ledger.Tip) {
	n.t.Helper()
	payload, err := w.Ledger().Payload(tip.Number)
	if err != nil || !bytes.Equal(payload, tip.Changes) {
		n.t.Fatalf("it has lost the changes of statement %d, which it signed: %v", tip.Number, err)
	}
}

func TestABusyWitnessWritesItsChangesTwice(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, tip := n.nodes[0], n.genesis
	w.config.DraftsRoom = DraftsRoom
	n.start(w)
	n.Run(time.Second)
	play := func(statements int) (changed int) {
		for range statements {
			tip = bulky(tip, "a", 100<<10)
			n.lodgeAndSign(w, tip, 1)
			n.send(n.certificate(tip), w)
			n.Run(700 * time.Millisecond)
			changed += len(tip.Changes)
		}
		return changed
	}
	play(1) // the files are made
	before := w.disk.Counts()
	changed := play(40)
	after := w.disk.Counts()
	times, syncs := float64(after.BytesWritten-before.BytesWritten)/float64(changed), float64(after.Syncs-before.Syncs)/40
	if times > 2.1 || syncs > 2.6 {
		t.Errorf("it has written %.2f times the bytes of the changes, with %.2f syncs a statement", times, syncs)
	}
}

// The authority has a statement signed, withholds its certificate, and lodges rivals under higher ballots. Those are so large that
// the drafts are written anew. The witness loses power, is moved and is repaired in between, and nobody else has the changes.
func TestAPinOutlastsRivals(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, r := newNetwork(t, 1, 1), rand.New(rand.NewPCG(seed, 3))
			w, signed := n.nodes[0], bulky(n.genesis, "a", 1+r.IntN(20<<10))
			n.lodgeAndSign(w, signed, 1)
			for ballot := range uint64(8) {
				switch r.IntN(6) {
				case 0:
					n.restart(w, w.disk)
				case 1:
					n.move(w)
				case 2:
					n.Kill(w.name)
					n.check(w.acceptor.AcceptLoss())
					n.restart(w, w.disk)
				case 3:
					w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Fault(r.IntN(2)) * disk.Lost })
				}
				n.lodgeBulky(w, bulky(n.genesis, fmt.Sprint("b", ballot), 1+r.IntN(20<<10)), 2+ballot)
				w.disk.OnWrite(nil)
			}
			n.restart(w, w.disk)
			n.send(n.certificate(signed), w)
			n.wantPayload(w, signed)
		})
	}
}

// The witness loses power before its ledger is synced, and comes back so late that it jumps. Its head is then past
// statements whose changes it has only in their drafts.
func TestAPinOutlastsAJump(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, others := n.nodes[0], n.nodes[1:]
	w.config.Far = 20
	n.leftOut = 1 // or a peer would remind it of the certificate
	signed := after(n.genesis, "a")
	n.lodgeAndSign(w, signed, 1)
	n.propose(signed, others...)
	n.send(n.certificate(signed), n.nodes...)
	n.Kill(w.name)
	head := n.advance(signed, 40, others...)
	certified := false // until then the witness cannot tell whether its statement was published
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		_, entries := m.(*wire.Entries)
		_, certificates := m.(*wire.Certificates)
		return to == w.name && (entries || certificates && !certified)
	}
	n.restart(w, w.disk)
	n.Run(10 * time.Second)
	n.send(n.draft(after(head, "a"), 1), w)
	if len(w.acceptor.Drafts().After(0)) != 1 || len(w.acceptor.Drafts().After(1)) != 1 || !w.ledger.Lacks(ledger.Statements, 1) {
		t.Fatalf("it has not jumped, or has not replaced its drafts: %+v", w.Status())
	}
	n.restart(w, w.disk)
	certified = true
	n.Run(time.Minute)
	w.fileVotes()
	n.wantPayload(w, signed)
	if w.acceptor.Drafts().DropSettled(); w.acceptor.Drafts().Pins() > 0 {
		t.Error("the pin outlasts its use")
	}
}
