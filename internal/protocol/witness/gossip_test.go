package witness

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/internal/protocol/witness/evidence"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/ledgertest"
	"halden.example/halden/internal/testkit/testnet"
)

func TestGossipFindsASplitViewWithinFiveSeconds(t *testing.T) {
	for _, apart := range []int{1, 20} {
		n := newNetwork(t, 40, 28)
		n.propose(after(n.genesis, "a"), n.nodes[:apart]...)
		n.propose(after(n.genesis, "b"), n.nodes[apart:]...)
		n.Run(4800 * time.Millisecond)
		n.wantEvidence(cosign.TwoStamps, n.nodes...)
		if len(received[*wire.Evidence](n, n.nodes[0])) == 0 {
			t.Error("the replicas are not told")
		}
	}
}

func TestTwoCertificatesMeet(t *testing.T) {
	n := newNetwork(t, 4, 3)
	a, b := after(n.genesis, "a"), after(n.genesis, "b")
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return !from.IsReplica() }
	n.propose(a, n.nodes[:2]...)
	n.propose(b, n.nodes[2:]...)
	n.send(n.certificate(a), n.nodes[:2]...)
	n.send(n.certificate(b), n.nodes[2:]...)
	n.lose = nil
	n.Run(5 * time.Second)
	n.wantEvidence(cosign.TwoCertificates, n.nodes...)
}

func TestEvidenceIsBoundedAndOutlastsDisks(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.genesis
	for range 2 * evidence.MaxOfKind {
		n.send(n.proposal(after(head, "b"), time.Minute), w)
		head = n.advance(head, 1, n.nodes...)
	}
	n.Run(2 * time.Second)
	kept := w.Evidence()
	if len(kept) != 2*evidence.MaxOfKind || kept[0].Number != 1 || kept[len(kept)-1].Number != head.Number {
		t.Fatalf("want the first and the latest few of two kinds, have %v", kept)
	}
	n.isolate(w)
	if n.restart(w, w.disk); len(w.Evidence()) != len(kept) {
		t.Errorf("after a restart: %v", w.Evidence())
	}
	n.lose = nil
	n.restart(w, new(disk.Memory))
	n.Run(time.Minute)
	if len(w.Evidence()) != len(kept) {
		t.Errorf("a minute after losing its disk: %v", w.Evidence())
	}
}

// F2620.
func TestAPeerIsSentAllTheEvidenceInAsManyTurns(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, head := n.nodes[0], n.genesis
	n.isolate(w)
	for range evidence.MaxOfKind {
		n.send(n.proposal(after(head, "b"), time.Minute), w)
		head = n.advance(head, 1, n.nodes...)
	}
	n.Run(2 * time.Second)
	sent := map[string]bool{}
	n.lose = func(_, to core.Peer, m wire.Message) bool {
		if e, ok := m.(*wire.Evidence); ok && to == n.nodes[1].name {
			sent[string(e.Text)] = true
		}
		return true
	}
	for range w.Evidence() {
		w.evidence.Share(n.nodes[1].name)
		w.evidence.Share(n.nodes[2].name)
	}
	if len(sent) != 2*evidence.MaxOfKind {
		t.Errorf("it has sent %d of %d", len(sent), len(w.Evidence()))
	}
}

func TestEvidenceIsSavedBeforeItIsServed(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if len(w.Evidence()) > 0 && strings.HasPrefix(op.Name, evidence.FilePrefix) {
			t.Errorf("it is served before the %s of its file", op.Kind)
		}
		return disk.Works
	})
	w.Receive(n.nodes[1].name, twoStamps(n))
	n.wantEvidence(cosign.TwoStamps, w)
	w.disk.OnWrite(nil)
	w.disk.Crash(n.Rand)
	n.restart(w, w.disk)
	n.wantEvidence(cosign.TwoStamps, w)
}

func TestEvidenceThatTheDiskRefusesIsServedAndSavedLater(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	w.Receive(n.nodes[1].name, twoStamps(n))
	n.wantEvidence(cosign.TwoStamps, w)
	w.disk.OnWrite(nil)
	n.Run(3 * time.Second)
	w.disk.Crash(n.Rand)
	n.restart(w, w.disk)
	n.wantEvidence(cosign.TwoStamps, w)
}

// It is killed between the rename of the file and the sync of the folder, and later loses its power.
func TestEvidenceThatIsFoundAtAStartIsSynced(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	w.disk.OnWrite(func(op disk.Op) disk.Fault {
		if op == (disk.Op{Kind: "sync"}) {
			return disk.Lost
		}
		return disk.Works
	})
	w.Receive(n.nodes[1].name, twoStamps(n))
	w.disk = w.disk.Clone()
	n.start(w)
	n.wantEvidence(cosign.TwoStamps, w)
	n.restart(w, w.disk)
	n.wantEvidence(cosign.TwoStamps, w)
}

// The disk has no room for a new file, and the reserve's first sync fails too.
func TestEvidenceOutlastsACrashOnAFullDisk(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	testnet.Must(0, disk.MakeReserve(w.disk))
	failed := false
	full := func(op disk.Op) disk.Fault {
		if op == (disk.Op{Kind: "sync", Name: "reserve"}) && !failed {
			failed = true
			return disk.Lost
		} else if strings.HasPrefix(op.Name, evidence.FilePrefix) {
			return disk.Lost
		}
		return disk.Works
	}
	w.disk.OnWrite(full)
	w.Receive(n.nodes[1].name, twoStamps(n))
	n.Run(3 * time.Second)
	for range 2 {
		w.disk.Crash(nil)
		n.restart(w, w.disk)
		n.wantEvidence(cosign.TwoStamps, w)
	}
}

// No write at all succeeds, so the folder is the same as if there had been no evidence.
func TestBugEvidenceThatTheDiskRefusesIsLostInACrash(t *testing.T) {
	if knownbug.Open(t, "F185", "the evidence that it served is gone") {
		return
	}
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	n.isolate(w)
	w.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	w.Receive(n.nodes[1].name, twoStamps(n))
	served := len(w.Evidence())
	w.disk.OnWrite(nil)
	w.disk.Crash(n.Rand)
	if n.restart(w, w.disk); len(w.Evidence()) < served {
		t.Error("the evidence that it served is gone")
	}
}

func twoStamps(n *network) *wire.Evidence {
	a, b := n.proposal(after(n.genesis, "a"), 0), n.proposal(after(n.genesis, "b"), 0)
	return &wire.Evidence{Text: cosign.NewTwoStamps(&a.Stamp, &b.Stamp).Bytes()}
}

func TestGossipTellsALaggardThatItIsBehind(t *testing.T) {
	n := newNetwork(t, 4, 3)
	head := n.advance(n.genesis, 3, n.nodes[1:]...)
	n.Run(3 * time.Second)
	if have := n.nodes[0].Status().Head; have != head.Number {
		t.Errorf("its head is %d", have)
	}
}

func TestASignerFetchesACertificateThatItIsAskedFor(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")
	n.lose = func(_, _ core.Peer, m wire.Message) bool { _, gossip := m.(*wire.Gossip); return gossip }
	n.propose(tip, n.nodes...)
	n.send(n.certificate(tip), n.nodes[1:]...)
	if !w.MayHaveSigned(1) || w.MayHaveSigned(2) {
		t.Error("it does not know what it has signed")
	}
	w.Want(1)
	n.World.Wake(w.name)
	n.Run(time.Second)
	if _, err := w.Ledger().CertificateAt(1); err != nil {
		t.Error(err)
	}
}

func TestTheAlarmSoundsWhileACertificateIsWithheld(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")
	for second := range 12 {
		if second < 9 && w.Status().Alarm {
			t.Fatalf("an alarm after %d s", second)
		}
		n.propose(tip, w) // restamps do not put it off
		n.Run(900 * time.Millisecond)
	}
	if !w.Status().Alarm {
		t.Fatal("no alarm")
	}
	n.send(n.certificate(tip), w)
	if n.Run(2 * time.Second); w.Status().Alarm {
		t.Error("the alarm goes on")
	}
}

func TestTheOperatorSeesAWrongClock(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.nodes[0].skew = -time.Minute
	n.Run(5 * time.Second)
	if off, right := n.nodes[0].Status().ClockOffset, n.nodes[1].Status().ClockOffset; off.Round(time.Second) != -time.Minute || right.Round(time.Second) != 0 {
		t.Errorf("offsets %v and %v", off, right)
	}
}

type countingCrypto struct {
	core.Crypto
	pairings int
}

func (c *countingCrypto) CheckCertificate(r *cosign.Roster, certificate *cosign.Certificate) error {
	c.pairings++
	return c.Crypto.CheckCertificate(r, certificate)
}

func TestAFloodCostsLittleAndStopsNothing(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, liar := n.nodes[0], n.nodes[1]
	head := n.advance(n.genesis, 2, w)
	crypto := w.crypto
	crypto.pairings = 0

	next := after(head, "a")
	replayed, forged := n.certificate(head), n.keys.Certify(next.Checkpoint, 0)
	forged.Time++
	falseStamp := n.proposal(head, 0).Stamp
	falseStamp.Root[0]++
	for range 1000 {
		w.Receive(liar.name, replayed)
	}
	for range 1000 {
		w.Receive(liar.name, &wire.Published{Certificate: forged.Bytes()})
		w.Receive(n.nodes[2].name, &wire.Gossip{Stamp: falseStamp})
		w.Receive(n.nodes[3].name, &wire.Evidence{Text: []byte("garbage")})
	}
	if s := w.Status(); crypto.pairings == 0 || crypto.pairings > 2 || s.Ignored < 2990 || s.Published != head.Number || s.Evidence > 0 {
		t.Errorf("%d pairings, %+v", crypto.pairings, s)
	}
	n.wantPiece(w, n.propose(next, w))
}

func TestCandidatesAreBounded(t *testing.T) {
	n := newNetwork(t, 1, 1)
	w, first := n.nodes[0], after(n.genesis, "a")
	for tip := after(first, "a"); tip.Number < 3*candidates.Max; tip = after(tip, "a") {
		w.Receive(replica, n.proposal(tip, 0))
	}
	for i := range 3 * candidates.MaxAtNumber {
		w.Receive(replica, n.proposal(altered(n.genesis, first, func(s *cosign.Statement) { s.History[0] += byte(1 + i) }), 0))
	}
	if len(w.candidates.All()) > candidates.Max || len(w.candidates.All().At(1)) > candidates.MaxAtNumber {
		t.Errorf("%d candidates, %d at one number", len(w.candidates.All()), len(w.candidates.All().At(1)))
	}
	n.wantPiece(w, n.propose(first, w))
}

// FuzzReceive gives a witness whatever a peer can put on the wire. Nothing that
// the authority has not stamped may be signed, and nothing may crash.
func FuzzReceive(f *testing.F) {
	n := newNetwork(f, 3, 2)
	w := n.nodes[0]
	head := n.advance(n.genesis, 1, w)
	next := after(head, "a")
	p := n.proposal(next, 0)
	n.send(p, w)
	pending := after(next, "a") // no input can certify it, so there is always a candidate
	n.propose(pending, w)
	for _, m := range []wire.Message{
		p, n.certificate(head), n.certificate(next), w.gossip.Message(), &wire.AskPending{Nonce: 1},
		&wire.Pending{Certificate: n.certificate(head).Certificate, Signed: []wire.Proposal{*p}},
		&wire.Gossip{Stamp: cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: math.MaxUint64}}}, // it once overflowed
		&wire.Evidence{Text: cosign.NewTwoStamps(&p.Stamp, &n.proposal(after(head, "b"), 0).Stamp).Bytes()},
	} {
		f.Add(wire.Encode(m))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := wire.Decode(slices.Clone(data))
		if err != nil {
			return
		}
		n.t = t
		w.budget = budget.New(w.env.Clock)
		w.Receive(n.nodes[1].name, m)
		w.Wake()
		for _, r := range w.released {
			if r.Root != head.Root && r.Root != next.Root && r.Root != pending.Root {
				t.Fatalf("signed %v", r)
			}
		}
	})
}

// The ledger keeps one retired roster in memory, and to load one of 2,000 takes two pairings'
// time. The liar claims numbers of the second and the third in turn.
func TestAskingAboutOldRostersIsPaidFor(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, liar, g := n.nodes[0], n.nodes[1].name, ledgertest.New(n.keys)
	for range 3 {
		g.Handover()
	}
	g.Grow(1)
	n.check(g.Publish(w.ledger, 4))
	w.followHead()
	before := w.ledger.RosterLoads()
	for i := range uint64(1000) {
		w.Receive(liar, &wire.Proposal{Stamp: cosign.Stamp{Checkpoint: cosign.Checkpoint{Number: 2 + i%2}}})
	}
	if loads := w.ledger.RosterLoads() - before; loads < 2 || loads > 16 {
		t.Errorf("it loaded %d rosters", loads)
	}
}
