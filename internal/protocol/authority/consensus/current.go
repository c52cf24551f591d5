package consensus

import (
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A replica that was removed is still on the list of any that has not heard of it. So the node keeps
// track of how old its list may be.
type currency struct {
	currentAt time.Time // it has applied all that its leader had then; zero since the start or the loss of its log
	pursued   uint64    // what its leader had applied at a later time,
	pursuedAt time.Time // and that time
}

// CurrentAt returns the last time as of which this replica is known to have every change of members.
func (n *Node) CurrentAt() time.Time { return n.currentAt }

// pursue takes a heartbeat of the leader.
func (n *Node) pursue(m *wire.Raft) {
	if n.store.applied >= n.pursued {
		if n.caughtUp {
			n.noteCurrent(n.pursuedAt)
		}
		n.pursued, n.pursuedAt = m.Applied, n.now
	}
}

func (n *Node) noteCurrent(at time.Time) { n.currentAt = later(n.currentAt, at) }
