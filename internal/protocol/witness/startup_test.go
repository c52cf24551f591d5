package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/sample"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

func TestAnOldDiskCatchesUpBeforeItSignsOrServes(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.leftOut = 1
	w := n.nodes[0]
	backup := w.disk.Clone()
	head := n.advance(n.genesis, 3, n.nodes...)

	n.isolate(w)
	n.restart(w, backup)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), Starting)
	if w.Serving() {
		t.Error("it serves an old head")
	}

	// A proposal that comes meanwhile is answered as soon as it can be.
	p := n.propose(after(head, "a"), w)
	n.lose = nil
	n.Run(2 * time.Second)
	n.wantPiece(w, p)
	if !w.Serving() {
		t.Error("it does not serve")
	}
}

func TestALostLedgerIsFetchedThoughNoPeerIsAhead(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, first := n.nodes[0], after(n.genesis, "a")
	n.propose(first, n.nodes...)
	n.check(w.record.settle(first.Number)) // as if its ledger had once held the certificate
	n.restart(w, w.disk)
	n.Run(time.Second)

	asked := received[*wire.AskEntries](n, w)
	if len(asked) == 0 {
		t.Fatalf("it waits for a certificate that it does not ask for: %+v", w.Status())
	}
	n.send(&wire.Entries{
		Call: wire.Call{ID: asked[len(asked)-1].ID, Head: first.Number}, Before: n.genesis.Frontier.Bytes(),
		List: []wire.Entry{{Statement: first.Bytes, Payload: first.Payload()}}, Certificate: n.certificate(first).Certificate,
	}, w)
	n.wantPiece(w, n.propose(after(first, "a"), w))
}

func TestAnOldDiskAdoptsWhatItsPeersSigned(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, a := n.nodes[0], after(n.genesis, "a")
	backup := w.disk.Clone()
	n.propose(a, n.nodes...)
	n.restart(w, backup)
	n.wantRefusal(w, n.proposal(after(n.genesis, "b"), 0), AdoptedAnother)
	n.wantPiece(w, n.propose(a, w))
}

func TestConflictingAnswersBarTheNumber(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.leftOut = 1
	w, a, b := n.nodes[0], after(n.genesis, "a"), after(n.genesis, "b")
	backup := w.disk.Clone()
	n.propose(a, w, n.nodes[1])
	n.propose(b, n.nodes[2:]...)
	n.restart(w, backup)
	n.wantRefusal(w, n.proposal(a, 0), Disputed)
	n.wantRefusal(w, n.proposal(b, 0), Disputed)
	n.wantRefusal(w, n.proposal(after(b, "b"), 0), Disputed)

	n.send(n.certificate(b), n.nodes...)
	n.wantPiece(w, n.propose(after(b, "b"), w))
}

func TestAPeerReportsTheRivalThatItRefused(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, a, b := n.nodes[0], after(n.genesis, "a"), after(n.genesis, "b")
	backup := w.disk.Clone()
	n.propose(a, w)
	n.propose(b, n.nodes[1:]...)
	n.propose(a, n.nodes[1:]...)
	n.restart(w, backup)
	n.wantRefusal(w, n.proposal(b, 0), Disputed)
}

func TestAnOldDiskDoesNotSignWhereItsLostBranchReached(t *testing.T) {
	n := newNetwork(t, 4, 3)
	n.leftOut = 1
	w, lost := n.nodes[0], after(n.genesis, "lost")
	backup := w.disk.Clone()
	n.propose(lost, w, n.nodes[1])
	n.propose(after(lost, "lost"), w, n.nodes[1])
	head := n.advance(n.genesis, 1, n.nodes...)
	n.restart(w, backup)
	n.wantRefusal(w, n.proposal(after(head, "a"), 0), AdoptedAnother)
}

func TestALiarCannotHaveAHiddenChangeOrAForgeryAdopted(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, good := n.nodes[0], after(n.genesis, "a")
	hidden := n.proposal(altered(n.genesis, good, func(s *cosign.Statement) { s.Snapshot[0]++ }), 0)
	forged := n.proposal(after(n.genesis, "b"), 0)
	forged.Stamp.Time++
	n.start(w)
	w.Receive(n.nodes[1].name, &wire.Pending{Nonce: w.sampler.Present().Nonce(), Signed: []wire.Proposal{*hidden}})
	w.Receive(n.nodes[2].name, &wire.Pending{Nonce: w.sampler.Present().Nonce(), Signed: []wire.Proposal{*forged}})
	if answers := w.Status().SampleAnswers; answers != 1 {
		t.Errorf("%d answers count, want all but the forged one", answers)
	}
	n.Run(time.Second)
	n.wantPiece(w, n.propose(good, w))
}

func TestTheWholeNetworkRestartsWithJustItsThreshold(t *testing.T) {
	for _, size := range []struct{ witnesses, threshold int }{{1, 1}, {2, 2}, {3, 2}, {5, 3}, {10, 7}, {50, 26}} {
		n := newNetwork(t, size.witnesses, size.threshold)
		tip := after(n.genesis, "a")
		n.propose(tip, n.nodes[0])
		for _, w := range n.nodes {
			n.Kill(w.name)
		}
		for _, w := range n.nodes[:size.threshold] {
			n.start(w)
		}
		n.Run(3 * time.Second)
		p := n.propose(tip, n.nodes...)
		if signers := len(n.pieces[wire.RoundOf(&p.Stamp)]); signers != size.threshold {
			t.Errorf("%+v: %d signers", size, signers)
		}
	}
}

// drawSample plays the sample of one start among 2,000 witnesses, of which a
// share answers. It returns the sample after at most that many rounds.
func drawSample(seed uint64, roster *cosign.Roster, share float64, rounds int) *sample.Sample {
	random := testworld.New(seed).Rand
	s := sample.Draw(core.Env{Rand: random}, roster, sampleRules)
	answers := map[core.Peer]bool{}
	for round := 0; round < rounds && !s.Complete(); round++ {
		for _, m := range s.NextRound() {
			if !m.Asked {
				m.Asked, answers[m.Peer] = true, random.Float64() < share
			}
			if answers[m.Peer] {
				s.Count(m)
			}
		}
	}
	return s
}

func TestTheSampleAtFullSize(t *testing.T) {
	roster := &cosign.Roster{Threshold: 1400, Witnesses: make([]cosign.Witness, 2000)}
	for i := range roster.Witnesses {
		roster.Witnesses[i].Name = time.Duration(i).String()
	}
	const starts = 1000
	for _, c := range []struct {
		about               string
		share               float64
		rounds              int
		fewest, most, asked int // starts that complete; the mean size of a sample
	}{
		{"5% dead", 0.95, 1, starts, starts, 32},
		{"a quarter dead", 0.75, 5, 980, starts, 45},
		{"799 quick liars, and nobody else", 0.4, 25, 0, 10, 55},
		{"an outage of a minute", 0.6, 150, 0, starts, 300},
	} {
		complete, asked := 0, 0
		for seed := range uint64(starts) {
			s := drawSample(seed, roster, c.share, c.rounds)
			if asked += len(s.Members()); s.Complete() {
				complete++
			}
		}
		t.Logf("%s: %d of %d starts complete in %d rounds, asking %d peers on average", c.about, complete, starts, c.rounds, asked/starts)
		if complete < c.fewest || complete > c.most || asked/starts > c.asked {
			t.Errorf("%s: want %d to %d complete, asking at most %d", c.about, c.fewest, c.most, c.asked)
		}
	}
}

// wantSitOut checks that w, which has just lost its memory, signs again exactly
// two windows after the first certificate stamped 15 s later.
func (n *network) wantSitOut(w *node, head *ledger.Tip) {
	n.t.Helper()
	before := len(w.released)
	head = n.advance(head, 3*cosign.Window, n.nodes...) // many numbers, but little time
	n.Run(sitOutMargin)
	head = n.advance(head, 1, n.nodes...)
	n.restart(w, w.disk) // it remembers how far it has come
	head = n.advance(head, 2*cosign.Window-1, n.nodes...)
	last := after(head, "a")
	n.propose(last, n.nodes...)
	p := n.propose(after(last, "a"), n.nodes...)
	if len(w.released) != before {
		n.t.Fatalf("it signed %v while it should sit out", w.released[before:])
	}
	n.send(n.certificate(last), n.nodes...)
	n.wantPiece(w, p)
}

func TestAWitnessThatHasLostItsMemorySitsOut(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *disk.Memory) *disk.Memory{
		"empty disk": func(*testing.T, *disk.Memory) *disk.Memory { return new(disk.Memory) },
		"corrupt record": func(t *testing.T, d *disk.Memory) *disk.Memory {
			f := testnet.Must(d.Open(recordName + ".1"))
			testnet.Must(f.WriteAt([]byte("rot"), 600))
			f.Sync()
			return d
		},
		"declared restore": func(t *testing.T, d *disk.Memory) *disk.Memory {
			if err := DeclareRestore(d); err != nil {
				t.Fatal(err)
			}
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w := n.nodes[0]
			head := n.advance(n.genesis, 3, n.nodes...)
			n.restart(w, damage(t, w.disk.Clone()))
			n.restart(w, w.disk) // a disk that is no longer empty does not end the duty
			n.wantObstacle(w, SittingOut)
			n.wantSitOut(w, head)
		})
	}
}

func TestASlowClockDoesNotShortenTheSitOut(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	w.skew = -2 * time.Minute
	n.restart(w, new(disk.Memory))
	head := n.advance(n.genesis, 1, n.nodes...)
	if until := w.Status().SitsOutUntil; until != 0 {
		t.Fatalf("a certificate from just after its start ends the sit-out, at %d", until)
	}
	w.skew = 0
	n.wantSitOut(w, head)
}

// A peer's clock is read before its answer sets out, so the answer's delay must
// not count as time that has passed since the start.
func TestNorDoSlowAnswersWithASlowClock(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, quick := n.nodes[0], n.Path
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, answer := m.(*wire.Pending); answer {
			return m, 4 * time.Second
		}
		return quick(from, to, m)
	}
	w.skew = -2 * time.Minute
	n.restart(w, new(disk.Memory))
	n.Run(sitOutMargin - 2*time.Second)
	head := n.advance(n.genesis, 1, n.nodes...)
	if until := w.Status().SitsOutUntil; until != 0 {
		t.Fatalf("a certificate from 14 s after its start ends the sit-out, at %d", until)
	}
	w.skew, n.Path = 0, quick
	n.Run(2 * time.Second)
	if n.advance(head, 1, n.nodes...); w.Status().SitsOutUntil == 0 {
		t.Error("a certificate from 16 s after its start does not")
	}
}

func TestPeersWhoseClocksWereFastDoNotStretchIt(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w := n.nodes[0]
	for _, peer := range n.nodes[1:] {
		peer.skew = time.Hour
	}
	n.restart(w, new(disk.Memory))
	for _, peer := range n.nodes[1:] {
		peer.skew = 0
	}
	n.wantSitOut(w, n.genesis)
}

func TestOnlyTheOperatorEndsASitOutWhileTheLogStands(t *testing.T) {
	n := newNetwork(t, 4, 3)
	w, tip := n.nodes[0], after(n.genesis, "a")
	if EndSitOut(w.disk.Clone()) == nil {
		t.Error("ended a sit-out that there was not")
	}
	n.restart(w, new(disk.Memory))
	n.Run(time.Minute)
	n.wantRefusal(w, n.proposal(tip, 0), SittingOut)
	n.check(EndSitOut(w.disk))
	n.restart(w, w.disk)
	n.wantPiece(w, n.propose(tip, w))
}

func TestSignersServeAfterARestartWithoutTheAuthority(t *testing.T) {
	n := newNetwork(t, 4, 3)
	backup := n.nodes[0].disk.Clone()
	head := n.advance(n.genesis, 3, n.nodes...)
	n.Kill(replica)
	n.nodes[0].disk = backup
	for _, w := range n.nodes {
		n.start(w)
	}
	n.RunUntil(5*time.Second, func() bool {
		return !slices.ContainsFunc(n.nodes, func(w *node) bool { return !w.Serving() })
	})
	for _, w := range n.nodes {
		if !w.Serving() || w.Ledger().Head().Number != head.Number {
			t.Errorf("%s: %+v", w.name, w.Status())
		}
	}
}
