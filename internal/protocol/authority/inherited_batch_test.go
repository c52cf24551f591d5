package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A small change passes a batch that the gate takes 10 s to examine, although the leader has inherited that batch.
func TestBugASmallChangePassesAnInheritedBatch(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	n.must(n.submit(n.leader(), n.largeChange("a")))
	for _, r := range n.replicas {
		r.gateTime = 10 * time.Second
	}
	n.kill(n.leader())
	began := n.Now()
	n.insist(n.change("b"))
	if took := n.Now().Sub(began); took > 3*time.Second {
		t.Errorf("a change to another name was taken after %v", took)
	}
	n.drop = nil
	n.Run(20 * time.Second)
}

// One change is to a name of the batch, and the other is refused whatever the batch does. Neither is decided before the batch.
func TestAnInheritedBatchIsNotPassedByAChangeToItsNamesOrByARefusal(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	batch := n.largeChange("a")
	n.must(n.submit(n.leader(), batch))
	for _, r := range n.replicas {
		r.gateTime = 6 * time.Second
	}
	n.kill(n.leader())
	n.insist(n.change("b"))
	later, leader := n.change("a7"), n.leader()
	for _, c := range []snapshot.Change{later, parseChange("outside", "add outside. 60 TXT x")} {
		leader.offer(c, func(error) {})
	}
	n.Wake(leader.peer)
	if n.Run(3 * time.Second); n.numberOf(later) != 0 || leader.Refusals() != 0 {
		t.Errorf("it is in statement %d, and there are %d refusals", n.numberOf(later), leader.Refusals())
	}
	n.drop = nil
	n.Run(5 * time.Second)
	n.insist(later)
	if first, second := n.awaitPublished(batch, 20*time.Second), n.awaitPublished(later, 20*time.Second); first > second {
		t.Errorf("the batch is in statement %d, and the change in %d", first, second)
	}
}
