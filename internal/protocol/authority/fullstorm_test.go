package authority_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// watchFulls runs for a while. It fails the test if a replica serves other bytes for a statement than any has before.
func (n *network) watchFulls(served map[uint64][]byte, d time.Duration) {
	n.t.Helper()
	describe := func(data []byte) string {
		c := testnet.Must(cosign.ParseCertificate(n.keys.Roster, data))
		return fmt.Sprintf("%d signers at %d", c.Aggregate.Signers.Count(), c.Time)
	}
	for end := n.Now().Add(d); n.Now().Before(end); n.Run(10 * time.Millisecond) {
		for _, r := range n.running() {
			for number := range r.head() + 1 {
				if got := r.Full().Certificate(number); got != nil && served[number] == nil {
					served[number] = got
				} else if got != nil && !bytes.Equal(got, served[number]) {
					n.t.Fatalf("for %d, %s serves %s, after one with %s", number, r.peer, describe(got), describe(served[number]))
				}
			}
		}
	}
}

// Leaders are cut off, paused and killed, mostly while a statement is being signed. No disk is lost until the end.
func TestAStatementHasOneFullCertificateThroughAStormOfLeaders(t *testing.T) {
	t.Parallel()
	long(t)
	for _, seed := range []uint64{1, 4, 7, 9, 12, 16, 17, 47} { // each of these has shown two
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n, served := newSeeded(t, seed, 3+2*int(seed%2)), map[uint64][]byte{}
			upTo := func(d time.Duration) time.Duration { return time.Duration(n.Rand.Int64N(int64(d))) }
			for range 12 {
				r := n.leader()
				n.untilPhase(upTo(400 * time.Millisecond))
				fault := n.Rand.IntN(4)
				if fault < 2 {
					n.cut(r)
					n.watchFulls(served, upTo(8*time.Second))
				}
				if fault%2 == 1 {
					n.kill(r)
				}
				r.paused = fault == 2
				n.watchFulls(served, upTo(8*time.Second))
				if n.drop = nil; fault%2 == 1 {
					n.start(r)
				}
				n.resume(r)
				n.watchFulls(served, upTo(3*time.Second))
			}
			n.watchFulls(served, 20*time.Second)
			for number := uint64(1); number+5 < n.head(); number++ {
				if served[number] == nil {
					t.Fatalf("statement %d has no full certificate", number)
				}
			}
			n.outlastsTheLeadersDisk(served)
		})
	}
}

// The leader is cut off between a statement and its full certificate, and leads on. It reaches the other replicas again before it hears of its successor.
func TestALeaderThatWasCutOffServesNoCertificateFromBefore(t *testing.T) {
	n, served := newNetwork(t, 3), map[uint64][]byte{}
	n.recovers()
	old, closed := n.leader(), uint64(0)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if f, ok := m.(*wire.Full); ok && f.Vote && closed == 0 {
			closed = testnet.Must(cosign.PeekCheckpoint(f.Certificate)).Number
		}
		return closed != 0 && (from == old.peer || to == old.peer)
	}
	n.await(20*time.Second, "the successor to put the first certificate in its place", func() bool {
		n.watchFulls(served, 10*time.Millisecond)
		return served[closed] != nil
	})
	n.drop = func(_, to core.Peer, _ wire.Message) bool { return to == old.peer }
	n.watchFulls(served, 2*time.Second)
	n.drop = nil
	n.watchFulls(served, 10*time.Second)
	n.outlastsTheLeadersDisk(served)
}

func (n *network) outlastsTheLeadersDisk(served map[uint64][]byte) {
	n.t.Helper()
	wiped := n.leader()
	n.wipe(wiped)
	n.start(wiped)
	n.watchFulls(served, 30*time.Second)
	n.servesAgain(served, time.Minute)
}
