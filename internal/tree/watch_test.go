package tree

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/wire"
)

// Judging a group is the last thing in a look at it, and can be the first to show that it has failed.
func TestAGroupIsAskedAsSoonAsJudgingShowsItsReportWrong(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	checkpoint := cosign.Checkpoint{Origin: n.Roster.Origin, Number: n.number + 1}
	n.root.Collect(&wire.Proposal{Stamp: n.Authority.Stamp(checkpoint, cosign.Hash{}, n.Roster.ID(), n.Now().UnixMilli())})
	n.Wake(leader)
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
