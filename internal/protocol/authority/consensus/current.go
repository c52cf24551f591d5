package consensus

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// A replica that was removed is still on the list of any that has not heard of it. So the node keeps
// track of how old its list may be, and of whether all on it could prove who they are if it asked.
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

// noteCurrent also decides whether the group is mixed. Only a replica that is current may, or
// one that was removed could pass for a member of version 5.
func (n *Node) noteCurrent(at time.Time) {
	if n.currentAt = later(n.currentAt, at); n.now.Sub(at) > maxTrip {
		return
	}
	n.store.setMixed(slices.ContainsFunc(n.store.members, func(m Member) bool {
		if p := n.peers[m.Peer]; p != nil && !p.at.IsZero() {
			return !p.AnswersChallenges()
		}
		return n.store.mixed && m.Peer != n.env.Self
	}))
}

// Mixed reports whether a member may speak only version 5: one did when this replica was last
// current, or version 5 has written its log since.
func (n *Node) Mixed() bool { return n.store.mixed }

// AssumeMixed is for a replica that has no log, and so no memory of what the others speak.
func (n *Node) AssumeMixed() { n.store.setMixed(true) }
