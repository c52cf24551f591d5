package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// These hold whether or not other changes may pass a batch that a leader has inherited (F1701).

// strandBatch has a batch taken, and keeps it from the witnesses.
func (n *network) strandBatch() snapshot.Change {
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	batch := n.largeChange("a")
	n.must(n.submit(n.leader(), batch))
	return batch
}

func (n *network) setGateTime(d time.Duration) {
	for _, r := range n.replicas {
		r.gateTime = d
	}
}

// pester offers the changes to whoever leads, ten times a second, while the batch is judged. It returns the answers by then.
func (n *network) pester(d time.Duration, batch snapshot.Change, changes ...snapshot.Change) (answers []error) {
	n.t.Helper()
	for range d / (100 * time.Millisecond) {
		leader := n.leader()
		for _, c := range changes {
			leader.offer(c, func(err error) {
				if !errors.Is(err, authority.ErrUnavailable) {
					answers = append(answers, err)
				}
			})
		}
		n.Wake(leader.peer)
		n.Run(100 * time.Millisecond)
	}
	if n.numberOf(batch) != 0 {
		n.t.Fatal("the batch has been judged")
	}
	return answers
}

// One change is to a name of the batch, and the other is refused whatever the batch does. Neither is decided before the batch.
func TestAnInheritedBatchIsNotPassedByAChangeToItsNamesOrByARefusal(t *testing.T) {
	n := newNetwork(t, 3)
	batch, later := n.strandBatch(), n.change("a7")
	n.setGateTime(6 * time.Second)
	n.kill(n.leader())
	n.drop = nil
	answers := n.pester(3*time.Second, batch, later, parseChange("outside", "add outside. 60 TXT x"))
	if len(answers) != 0 || n.numberOf(later) != 0 || n.leader().Refusals() != 0 {
		t.Errorf("it is in statement %d, there are %d refusals, and the answers are %v", n.numberOf(later), n.leader().Refusals(), answers)
	}
	n.insist(later)
	if first, second := n.awaitPublished(batch, 20*time.Second), n.awaitPublished(later, 20*time.Second); first > second {
		t.Errorf("the batch is in statement %d, and the change in %d", first, second)
	}
}

// F1780: a leader inherits a batch, but not a change whose holders are away. It is offered a later change to that name.
// The holders come back, and one leader after another dies. The later change is confirmed before all that, or after it.
func TestAChangeThatALeaderDidNotInheritUndoesNoLaterOne(t *testing.T) {
	for i := range 8 {
		holders, deaths, confirmedFirst := 1+i&1, 1+i&2, i&4 != 0
		t.Run(fmt.Sprint(holders, " holders, ", deaths, " deaths, confirmed first ", confirmedFirst), func(t *testing.T) {
			n := newNetwork(t, 3)
			batch, old, later := n.strandBatch(), n.change("b"), n.change("b")
			n.Run(time.Second)
			away := append([]*replica{n.leader()}, n.followers()...)[:holders]
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return to != away[0].peer && to != away[holders-1].peer }
			away[0].offer(old, func(error) {})
			n.Wake(away[0].peer)
			n.Run(200 * time.Millisecond)
			n.setGateTime(20 * time.Second)
			n.kill(away...)
			n.drop = nil
			n.pester(3*time.Second, batch, later)
			if confirmedFirst {
				n.Run(10 * time.Second)
				n.insist(later)
				n.awaitPublished(later, 10*time.Second)
			}
			n.start(away...)
			for i := range deaths {
				if n.Run(3 * time.Second); !confirmedFirst && n.numberOf(batch) != 0 {
					t.Fatal("the batch has been judged")
				}
				if i == deaths-1 {
					n.setGateTime(0)
				}
				leader := n.leader()
				n.kill(leader)
				n.Run(2 * time.Second)
				n.start(leader)
			}
			n.awaitPublished(batch, 30*time.Second)
			n.insist(later)
			number := n.awaitPublished(later, 10*time.Second)
			n.Run(5 * time.Second)
			if n.numberOf(old) >= number || confirmedFirst && n.numberOf(old) != 0 {
				t.Errorf("the later change is in statement %d, and the old one in %d", number, n.numberOf(old))
			}
		})
	}
}

// F1781: a change waits behind a batch, on every disk. Another with its key comes while a new leader judges that batch, and again afterwards.
func TestAnInheritedChangeKeepsItsKeyFromOneThatCouldPass(t *testing.T) {
	n := newNetwork(t, 3)
	batch, waiting, other := n.strandBatch(), n.change("a7"), n.change("c")
	other.ID = waiting.ID
	n.must(n.submit(n.leader(), waiting))
	n.setGateTime(6 * time.Second)
	n.kill(n.leader())
	answers := n.pester(3*time.Second, batch, other)
	n.insist(n.change("b"))
	for _, err := range append(answers, n.submit(n.leader(), other)) {
		if err == nil {
			t.Fatal("it is taken in the place of the first")
		}
	}
	n.drop = nil
	n.awaitPublished(waiting, 20*time.Second)
}
