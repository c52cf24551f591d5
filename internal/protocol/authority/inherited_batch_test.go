package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// F1701: the gate takes 10 s to examine a batch. A new leader does not wait for that of the last.
func TestTheLastLeadersBatchHoldsUpNoChange(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && !to.IsReplica() }
	n.must(n.submit(n.leader(), n.largeChange("a")))
	for _, r := range n.replicas {
		r.gateTime = 10 * time.Second
	}
	n.kill(n.leader())
	began := n.Now()
	n.must(n.submit(n.leader(), n.change("b")))
	if took := n.Now().Sub(began); took > 3*time.Second {
		t.Errorf("a change to another name was taken after %v", took)
	}
	n.drop = nil
	n.awaitPublished(n.acked[0], 20*time.Second)
}
