package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// Each of these stories was one storm in 20,000. A seed tells another whenever a message changes, so they are written out.

// A leader is cut off with a draft of its own. The others publish another at that number, stamp the next, and lose their disks.
// The first hears of that stamp before it can fetch the statement that it follows.
func TestAStampedStatementIsNotSkippedForOneThatWasNeverPublished(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(400 * time.Millisecond)
	stray, others, number := n.leader(), n.followers(), n.head()+1
	n.cut(stray)
	stray.Submit(n.change("stray"), func(error) {})
	n.Wake(stray.peer)
	n.await(2*time.Second, "its draft", func() bool { return stray.Status().Pending > 0 })
	n.kill(stray)

	var stamped *wire.Proposal
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && p.Stamp.Number > number && stamped == nil {
			stamped = p
		}
		_, piece := m.(*wire.Piece)
		return piece && stamped != nil
	}
	n.await(5*time.Second, "the next stamp", func() bool { return stamped != nil })
	n.Run(200 * time.Millisecond)
	if head := n.head(); head != number {
		t.Fatalf("the head is %d, and the stray draft is number %d", head, number)
	}
	n.wipe(others...)

	told := false
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		p, promise := m.(*wire.Promise)
		told = told || promise && len(p.Stamped) > 0
		_, entries := m.(*wire.Entries)
		_, piece := m.(*wire.Piece)
		return piece || entries && to == stray.peer
	}
	n.start(stray)
	n.start(others...)
	n.await(10*time.Second, "a report of the stamp", func() bool { return told })
	if n.Run(3 * time.Second); stray.head() >= number {
		t.Fatal("it has the true statement already")
	}
	n.drop = nil
	n.recovers()
	if got := testnet.Must(stray.Ledger().Statement(number + 1)); cosign.LeafHash(got) != stamped.Stamp.Statement {
		t.Error("another statement is published than was stamped")
	}
}

// F1794: a leader with a set of two hears of a hand-down that its standby has promised, and that standby restarts.
func TestAHandDownThatHasDiedKeepsNoLeaderFromServing(t *testing.T) {
	n := newNetwork(t, 3)
	away := n.leader()
	n.kill(away)
	n.publishes(5, 10*time.Second)
	leader := n.leader()
	var standby *replica
	for _, r := range n.replicas {
		if r != away && r != leader {
			standby = r
		}
	}
	told := false
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if k, ok := m.(*wire.Keepalive); ok && from == standby.peer && to == leader.peer && !told {
			last := *k
			last.Promised.Sub++
			m, told = &last, true
		}
		return m, delay
	}
	n.await(time.Second, "the standby's last word", func() bool { return told })
	n.Run(n.trip)
	n.kill(standby)
	n.Run(3 * time.Second)
	n.start(standby)
	n.Run(2 * time.Second)
	n.start(away)
	n.Run(10 * time.Second)
	for _, r := range n.replicas {
		if !r.Status().Serving {
			t.Errorf("%s does not serve", r.peer)
		}
	}
	n.commit(leader, n.change("afterwards"))
}
