package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

// Statements are certified but not served, because the leader hears from no holder. All
// witnesses but one lose their disks and jump to that one's snapshot, and then it dies. Now only
// the replicas have those statements, and they may serve none until witnesses hold it again.
func TestWitnessesComeToHoldUnservedStatementsThatTheyJumpedOver(t *testing.T) {
	t.Parallel()
	for _, large := range []bool{false, true} {
		t.Run(fmt.Sprint("large ", large), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.far = 1 })
			n.untilPhase(200 * time.Millisecond)
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				_, held := m.(*wire.Held)
				return held
			}
			for i := range 3 {
				c := n.change("a")
				if large && i == 0 {
					c = n.largeChange("a")
				}
				n.must(n.submit(n.leader(), c))
				n.untilPhase(200 * time.Millisecond)
			}
			n.Run(2 * time.Second) // until no more are issued

			last := core.Witness(n.keys.Roster, 0)
			top := n.witnesses[last].Ledger().Head().Number
			if top < n.head()+3 {
				t.Fatalf("the witnesses are at %d and the replicas at %d", top, n.head())
			}
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				switch m.(type) {
				case *wire.Held, *wire.Proposal, *wire.Entries:
					return true
				}
				return false
			}
			for i := 1; i < len(n.keys.Roster.Witnesses); i++ {
				p := core.Witness(n.keys.Roster, i)
				n.Kill(p)
				n.startWitness(n.keys, i)
				n.await(20*time.Second, "a jump", func() bool { return n.witnesses[p].Ledger().Head().Number == top })
			}
			n.Kill(last)

			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				if held, ok := m.(*wire.Held); ok {
					if _, err := n.witnesses[from].Ledger().Payload(held.Number); err != nil {
						t.Errorf("%s says that it holds %d: %v", from, held.Number, err)
					}
				}
				return false
			}
			n.await(10*time.Second, "the log to move on", func() bool { return n.head() > top })
		})
	}
}

// Only the replicas have the log, and each of its statements is too large to share an answer.
// One at a time, each would cost the second for which a witness first tries its peers.
func TestWitnessesThatAreAllBehindABusyLogCatchUpSoon(t *testing.T) {
	n := newNetwork(t, 3)
	for range 10 {
		n.untilPhase(100 * time.Millisecond)
		for range 10 {
			n.must(n.submit(n.leader(), n.change(strings.Split("abcdefghij", "")...)))
		}
	}
	n.untilPhase(700 * time.Millisecond)
	for i := range n.keys.Roster.Witnesses {
		n.Kill(core.Witness(n.keys.Roster, i))
		n.startWitness(n.keys, i)
	}
	n.publishes(1, 7*time.Second)
}

// A quarter say at once that they hold each certificate, and the word of the rest is lost.
func TestACertificateIsNotServedOnTheWordOfAQuarter(t *testing.T) {
	t.Parallel()
	long(t)
	for _, size := range []int{20, 400} {
		t.Run(fmt.Sprint(size, " witnesses"), func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) { n.keys = fakebls.NewNetwork(size, size*7/10) })
			n.untilPhase(900 * time.Millisecond)
			r, head := n.replicas[0], n.head()
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				_, held := m.(*wire.Held)
				return held
			}
			for range 40 {
				for i := range size / 4 {
					r.Receive(core.Witness(n.keys.Roster, i), &wire.Held{Number: head + 1})
				}
				n.Run(100 * time.Millisecond)
			}
			if n.head() != head {
				t.Error("it was served")
			}
		})
	}
}

// Of 400 witnesses 115 are near, which is too few for the panel's 80. The word of the others is lost, and some of the near say theirs twice.
func TestTheNearestHoldACertificateOnlyIfTheyAreOverAQuarter(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for answering, served := range map[int]bool{100: false, 101: true} {
		t.Run(fmt.Sprint(answering), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.keys, n.loss = fakebls.NewNetwork(400, 280), 0 })
			near := func(p core.Peer) bool {
				i, listed := n.keys.Roster.Index(string(p))
				return !listed || i < 115
			}
			direct := n.Path
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := direct(from, to, m)
				if near(from) && near(to) {
					delay = 2 * time.Millisecond
				}
				return m, delay
			}
			n.Run(25 * time.Second) // for the witnesses to say how far they are
			n.untilPhase(900 * time.Millisecond)
			leader, number, heard := n.leader(), n.head()+1, map[core.Peer]bool{}
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				held, ok := m.(*wire.Held)
				if ok && near(from) && len(heard) < answering {
					heard[from] = true
					leader.Receive(from, held)
				}
				return ok && !heard[from]
			}
			n.await(time.Second, "holders", func() bool { return len(heard) == answering })
			if n.Run(50 * time.Millisecond); leader.head() >= number != served {
				t.Errorf("with %d holders, the head is %d, and the statement is %d", answering, leader.head(), number)
			}
		})
	}
}

// Of 210 witnesses, any 53 holders will do, and 60 are near. Twelve of those send wrong pieces.
func TestCaughtLiarsAmongTheNearestDoNotSendTheHoldAcrossAnOcean(t *testing.T) {
	long(t)
	const far = 60 * time.Millisecond
	n := newNetwork(t, 3, func(n *network) {
		n.keys = fakebls.NewNetwork(210, 147)
		n.loss = 0
		n.meddle = func() {
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if piece, isPiece := m.(*wire.Piece); isPiece && n.seated(from, 0, 12) {
					m = &wire.Piece{Round: piece.Round}
				}
				m, delay := n.path(from, to, m)
				if n.seated(from, 60, 210) || n.seated(to, 60, 210) {
					delay += far
				}
				return m, delay
			}
		}
	})
	n.publishes(3, 5*time.Second)
	n.untilPhase(900 * time.Millisecond)
	var askedAt time.Time
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if p, isCertificate := m.(*wire.Published); isCertificate && p.Hold && askedAt.IsZero() {
			askedAt = n.Now()
		}
		return false
	}
	n.publishes(1, 2*time.Second)
	if took := n.Now().Sub(askedAt); took > 80*time.Millisecond+far {
		t.Errorf("the hold took %v", took)
	}
}
