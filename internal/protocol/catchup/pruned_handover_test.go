package catchup

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// docs/disks.md: "Whatever the limits, it keeps its last 600 statements, every roster, and every
// handover with its proofs. A new node or client can start from it alone."
//
// A jump verifies each handover on its way, and must store it then: a node with limits
// raises its floor past them, and below the floor no hole is filled.
func TestBugANodeWithLimitsThatJumpsHasNoHandovers(t *testing.T) {
	for name, joinsAt := range map[string]uint64{"control": 240, "joined after the handovers": 0} {
		t.Run(name, func(t *testing.T) {
			w, first := newWorld(t, 0, 240), sample().Tips[0].Roster
			w.ledgers = little
			limited := w.start(self, first, joinsAt)
			w.reach(240, 3*time.Second)
			w.Run(10 * time.Minute)
			for _, number := range []uint64{120, 150} {
				if _, err := limited.ledger.CertificateAt(number); err != nil {
					t.Errorf("after ten minutes among peers that keep everything, it lacks a handover: %v", err)
				}
			}

			for peer := range w.nodes {
				if peer != self {
					w.Kill(peer)
				}
			}
			newcomer := w.start(witness(1), first, 0)
			newcomer.Reach(240, self)
			w.Wake(witness(1))
			if !w.RunUntil(5*time.Minute, func() bool { return newcomer.number() == 240 }) {
				t.Errorf("a new node cannot start from it: after five minutes it is at %d of 240", newcomer.number())
			}
		})
	}
}

// Earlier releases stored only the rosters of the handovers that they jumped over.
func TestBugAFolderThatLacksItsHandoversGetsThem(t *testing.T) {
	w, g := newWorld(t, 0, 240), sample()
	w.ledgers = little
	l := w.start(self, g.Tips[0].Roster, 0).ledger
	testnet.Must(0, errors.Join(l.AddRoster(g.Tips[120].Roster, 120), l.AddRoster(g.Tips[150].Roster, 150),
		l.Jump(g.Tips[238].Frontier, g.Tips[239].Bytes, g.Tips[239].Snapshot, g.Certificates[239])))
	w.reach(240, 3*time.Second)
	w.Run(10 * time.Minute)
	if _, err := l.CertificateAt(120); err != nil {
		t.Errorf("after ten minutes among peers that keep everything, it lacks a handover: %v", err)
	}
}

// The peers prune too, lie at first, and then are gone, so that the mended folder is the only one.
func TestANewNodeStartsFromAMendedFolder(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, landed := range []uint64{161, 192, 239} {
		w, g := prunedWorld(t, 0), sample()
		w.start(replica, g.Tips[0].Roster, 240)
		l := w.start(self, g.Tips[0].Roster, 0).ledger
		testnet.Must(0, errors.Join(l.AddRoster(g.Tips[120].Roster, 120), l.AddRoster(g.Tips[150].Roster, 150),
			l.Jump(g.Tips[landed-1].Frontier, g.Tips[landed].Bytes, g.Tips[landed].Snapshot, g.Certificates[landed]), g.Publish(l, 240)))
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			if a, ok := m.(*wire.Anchor); ok && len(a.Proof) > 0 {
				a.Proof[0][0]++
			} else if ok {
				a.Certificate = g.Certificates[119].Bytes()
			}
			return m
		}
		w.Wake(self)
		w.Run(30 * time.Second)
		if _, err := l.CertificateAt(120); err == nil {
			t.Fatal("it has taken a handover from a liar")
		}
		w.tamper = nil
		w.Run(10 * time.Minute)
		if at := w.nodes[self].Wake(); !at.Equal(core.Never) {
			t.Errorf("landed at %d, it still has something to do in %v", landed, at.Sub(w.Now()))
		}

		testnet.Must(0, l.Sync())
		folder := w.nodes[self].disk
		for peer := range w.nodes {
			w.Kill(peer)
		}
		folder.Crash(nil)
		w.startOn(folder, witness(1), g.Tips[0].Roster, 240)
		w.start(self, g.Tips[0].Roster, 0)
		w.reach(240, time.Minute)
	}
}

// Certificates are true, and only the proofs between the handovers are false.
func TestAMendedFolderTakesNoFalseProof(t *testing.T) {
	w, g := prunedWorld(t, 0), sample()
	w.start(replica, g.Tips[0].Roster, 240)
	l := w.start(self, g.Tips[0].Roster, 0).ledger
	testnet.Must(0, errors.Join(l.AddRoster(g.Tips[120].Roster, 120), l.AddRoster(g.Tips[150].Roster, 150),
		l.Jump(g.Tips[238].Frontier, g.Tips[239].Bytes, g.Tips[239].Snapshot, g.Certificates[239]), g.Publish(l, 240)))
	w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
		if a, ok := m.(*wire.Anchor); ok && len(a.Proof) > 1 {
			a.Proof[1][0]++
		}
		return m
	}
	w.Wake(self)
	w.Run(2 * time.Minute)
	testnet.Must(l.CertificateAt(120))
	w.tamper = nil
	w.Run(10 * time.Minute)
	for _, n := range []uint64{120, 150} {
		proof, err := l.ProveTree(240, n)
		if err := errors.Join(err, tlog.CheckTree(proof, 240, g.Tips[240].Root, int64(n), g.Tips[n].Root)); err != nil {
			t.Errorf("from %d: %v", n, err)
		}
	}
}
