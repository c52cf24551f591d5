package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A confirmed change outlasts any lost or rolled-back disk. Here one follower is still copying a change when that is
// confirmed. Then the leader comes back with an old disk, and the other follower falls silent.
func TestBugALargeChangeOutlastsOneOldDiskWhileAReplicaIsSilent(t *testing.T) {
	t.Parallel()
	long(t)
	for _, large := range []bool{false, true} { // the first is the control
		t.Run(fmt.Sprint("large ", large), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.untilPhase(300 * time.Millisecond)
			leader, silent, copying := n.leader(), n.followers()[0], n.followers()[1]
			old, c := leader.disk.Clone(), n.change("a")
			if large {
				c = n.largeChange("a")
			}
			n.drop = func(_, to core.Peer, m wire.Message) bool {
				_, chunk := m.(*wire.Chunk)
				return chunk && to == copying.peer
			}
			if n.confirm(leader, c) != nil {
				n.drop = nil
				n.insist(c)
				return
			}
			n.kill(leader, silent)
			leader.disk, n.drop = old, nil
			n.start(leader)
			n.publishes(10, time.Minute)
			if n.Run(10 * time.Minute); n.numberOf(c) != 0 {
				return
			}
			t.Errorf("the log goes on, and 10 minutes later lacks the change. A small change to another name: %v", n.submit(n.leader(), n.change("b")))

			// That is all that an operator can do about a replica that does not answer.
			r := n.leader()
			n.must(n.call(r, func(done func(error)) { r.RemoveReplica(string(silent.peer[1:]), done) }))
			n.Run(3 * time.Minute)
			if _, known := n.leader().Receipt(c.ID); !known {
				t.Error("once the silent replica was removed, the change was abandoned")
			}
		})
	}
}
