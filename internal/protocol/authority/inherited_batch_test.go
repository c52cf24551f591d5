package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
)

// A small change passes a batch that the gate takes 10 s to examine, unless the leader has inherited that batch.
func TestBugASmallChangePassesAnInheritedBatch(t *testing.T) {
	if knownbug.Open(t, "F1701", "a change to another name was taken after") {
		return
	}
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
