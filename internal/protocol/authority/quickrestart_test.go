package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
)

// A process that has just started learns the witnesses' addresses from their hellos, which take over 2 s.
func TestALeaderThatRestartsAtOnceLeavesTheLeadToItsSet(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3)
	for away := time.Duration(0); away <= 400*time.Millisecond; away += 20 * time.Millisecond {
		for tries := 0; tries < 3 && n.leader() != n.replicas[0]; tries++ { // which is the first to stand among equals
			other := n.leader()
			n.kill(other)
			n.publishes(2, 10*time.Second)
			n.start(other)
			n.Run(6 * time.Second)
		}
		r := n.leader()
		n.kill(r)
		n.Run(away)
		n.drop = func(from, to core.Peer, m wire.Message) bool {
			if _, claims := m.(*wire.Claim); claims && from == r.peer {
				t.Fatalf("after %v away, it claims the lead", away)
			}
			return from == r.peer && !to.IsReplica() || to == r.peer && !from.IsReplica()
		}
		n.start(r)
		n.publishes(2, 3*time.Second)
		n.drop = nil
		n.Run(6 * time.Second)
	}
}
