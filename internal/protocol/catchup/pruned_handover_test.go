package catchup

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// docs/disks.md: "Whatever the limits, it keeps its last 600 statements, every roster, and every
// handover with its proofs. A new node or client can start from it alone."
//
// A jump verifies each handover on its way, and must store it then: a node with limits
// raises its floor past them, and below the floor nothing is ever fetched.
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
	if knownbug.Open(t, "F27") {
		return
	}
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
