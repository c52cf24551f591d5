package catchup

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

func TestOneMissedStatementTakesOneQuestion(t *testing.T) {
	w := newWorld(t, 9, 10)
	w.reach(10, trip)
	if w.mend(); w.questions() != 1 {
		t.Errorf("it asked %v", w.asked)
	}
}

func TestTwentyMissedStatementsTakeOneRoundTrip(t *testing.T) {
	w := newWorld(t, 10, 30)
	w.reach(30, trip)
	if w.mend(); w.asked[replica] > 0 {
		t.Errorf("it asked %v", w.asked)
	}
}

// A process that was stopped has not been woken, and must not think itself stuck.
func TestPauseIsNoReasonToJump(t *testing.T) {
	w := newWorld(t, 10, 30)
	w.Run(2 * stuckAfter)
	if w.reach(30, trip); w.questions() != 2 {
		t.Errorf("it asked %v", w.asked)
	}
}

func TestReplayWithBatchesAndHandovers(t *testing.T) {
	for _, c := range [][2]uint64{{0, 90}, {100, 190}, {119, 120}} {
		w := newWorld(t, c[0], c[1])
		w.reach(c[1], 3*time.Second)
		if w.mend(); w.nodes[self].Status().Jumps > 0 || w.asked[replica] > 0 {
			t.Errorf("it jumped, or asked %v", w.asked)
		}
	}
}

func TestJump(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	// The others stop before any handover, on the first, on the second, and after both.
	for _, c := range [][2]uint64{{0, 110}, {7, 120}, {7, 150}, {0, 240}, {120, 240}} {
		w := newWorld(t, c[0], c[1])
		w.reach(c[1], 3*time.Second)
		if s := w.nodes[self].Status(); s.Jumps != 1 || s.Replayed > 0 || s.WrongAnswers > 0 {
			t.Errorf("%v: %+v", c, s)
		}
		if w.mend(); w.asked[replica] > 0 {
			t.Errorf("it asked %v", w.asked)
		}
	}
}

func TestJumpWhileTheLogMovesOn(t *testing.T) {
	w := newWorld(t, 0, 160)
	w.nodes[self].Reach(160, "")
	w.Wake(self)
	for n := uint64(161); n <= 240; n++ {
		w.Run(15 * time.Millisecond) // so that the anchor is no longer recent when the last part is asked for
		for p, other := range w.nodes {
			if p != self {
				testnet.Must(0, sample().Publish(other.ledger, n))
			}
		}
	}
	w.reach(240, 3*time.Second)
	w.mend()
}

func TestJoiningWithALaterRoster(t *testing.T) {
	w := newWorld(t, 0, 160)
	n := w.start(self, sample().Tips[120].Roster, 0)
	n.Hint(160, "w5")
	w.await(160, 3*time.Second)
	w.Run(5 * time.Minute)
	// It has every statement, but cannot verify what the first roster signed.
	if s := n.Status(); w.check() != 120 || s.MissingStatements+s.MissingCertificates > 0 {
		t.Errorf("%d incomplete: %+v", w.check(), s)
	}
}

func TestHintIsEnough(t *testing.T) {
	for _, head := range []uint64{11, 50, 240} {
		w := newWorld(t, 10, head)
		w.nodes[self].Hint(head, "w7")
		w.await(head, 3*time.Second)
	}
}

func TestWant(t *testing.T) {
	w := newWorld(t, 0, 240)
	n := w.nodes[self]
	w.reach(240, 3*time.Second)
	for _, number := range []uint64{33, 61, 130, 240} {
		n.Want(number)
		w.Wake(self)
		w.Run(5 * trip)
		_, noPayload := n.ledger.Payload(number)
		if _, noCertificate := n.ledger.CertificateAt(number); noPayload != nil || noCertificate != nil {
			t.Errorf("%v, %v", noPayload, noCertificate)
		}
	}
	w.mend()
}

func TestReplicaIsTheLastResort(t *testing.T) {
	for _, head := range []uint64{11, 70, 240} {
		for _, dead := range []bool{false, true} {
			w := newWorld(t, 10, 10)
			w.start(replica, sample().Tips[0].Roster, head)
			for i := 1; i < witnesses && dead; i++ {
				w.Kill(witness(i))
			}
			w.reach(head, 20*time.Second)
		}
	}
}

func TestJumpWhenNobodyHasTheHistory(t *testing.T) {
	w, g := newWorld(t, 0, 0), sample()
	for p, n := range w.nodes {
		if p != self {
			testnet.Must(0, n.ledger.Jump(g.Tips[49].Frontier, g.Tips[50].Bytes, g.Tips[50].Snapshot, g.Certificates[50]))
		}
	}
	w.reach(50, stuckAfter+3*time.Second)
}

func TestLossAndDeadPeers(t *testing.T) {
	for _, head := range []uint64{11, 90, 240} {
		w := newWorld(t, 0, head)
		w.Kill("w1")
		w.Kill("w2")
		w.Kill("w3")
		w.tamper = func(_, _ core.Peer, m wire.Message) wire.Message {
			if w.Rand.IntN(10) == 0 {
				return nil
			}
			return m
		}
		w.reach(head, 10*time.Second)
		w.mend()
	}
}

func TestFullDiskAndDamage(t *testing.T) {
	w := newWorld(t, 0, 240)
	n := w.nodes[self]
	n.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost })
	w.reach(240, 3*time.Second)
	n.disk.OnWrite(nil)
	w.mend()
	testnet.Must(0, n.ledger.Sync())

	history := testnet.Must(n.disk.Open("ledger.history.0"))
	testnet.Must(history.WriteAt(make([]byte, 8000), testnet.Must(history.Size())-20_000))
	if w.check() == 0 || n.ledger.Holes(ledger.Statements)+n.ledger.Holes(ledger.Certificates) == 0 {
		t.Fatal("the damage went unnoticed")
	}
	w.Wake(self)
	w.mend()
}
