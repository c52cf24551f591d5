package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Judging a group is the last thing in a look at it, and can be the first to show that it has failed.
func TestAGroupIsAskedAsSoonAsJudgingShowsItsReportWrong(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	n.begin()
	o := n.root.rounds[len(n.root.rounds)-1]
	far := o.tallies[len(o.tallies)-1]
	liar, other := far.carriers[0], far.carriers[1]
	if n.Run(o.judgeAfter(far) - time.Millisecond); !o.done || !far.working() || far.judged || far.direct > 0 {
		t.Fatal("the round did not begin well")
	}
	liar.proven, liar.report.verdict, liar.report.signature = false, unchecked, o.tallies[0].best.signature
	other.report = nil
	if n.Run(2 * time.Millisecond); far.working() || far.direct == 0 {
		t.Errorf("it has %d signers, and has been asked %d times", far.count, far.direct)
	}
}

// A round stays open for seconds. If it found stand-ins of its own, it would send
// its large proposal again, and take the trust from those of the round that matters.
func TestAnEndedRoundLeavesDeadRelaysToTheNext(t *testing.T) {
	n := newTree(t)
	n.loss, n.changes = 0, make([]byte, 2*largeProposal)
	n.publish()
	n.kill(n.relaysFirst(len(n.root.groups)))
	ended, again := n.number, 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if p, ok := m.(*wire.Proposal); ok && p.Stamp.Number == ended {
			again++
		}
		return n.path(from, to, m)
	}
	if n.publish(); again > 0 {
		t.Errorf("its proposal was sent %d more times", again)
	}
}
