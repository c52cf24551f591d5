package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
)

// Each founding makes a group, and a disk may be from an earlier one. Later groups have higher numbers, so
// such a disk enters the present group when that calls. Where the numbers are out of order, as after a
// founding with a wrong clock, it goes by which group has a leader.

// giveWayAfter is longer than a leader that has lost its majority takes to step down.
const giveWayAfter = 3 * time.Second

// nextGroup returns the number for a new group. If the founders have no logs, only the clock can put it after the last.
func (n *Node) nextGroup(newest uint64) uint64 {
	return max(newest, uint64(max(0, n.env.Clock.Wall().UnixMicro()))) + 1 + n.env.Rand.Uint64N(1<<20)
}

// enter reports whether the node belongs to a group from which it has a message.
// It enters a newer group that knows its ID, unless its own is alive.
func (n *Node) enter(group uint64) bool {
	if group > n.store.group && n.lead == raft.None {
		// A disk that does not know the group may have been rolled back from it.
		restarted, suspicion := n.restarted, n.suspicion
		n.store.reset(group, n.store.id)
		n.startEmpty()
		n.restarted, n.suspicion, n.doubt, n.newGroup = restarted, suspicion, true, true
	}
	return group == n.store.group && n.Sound()
}

// superseded reports whether this node is in doubt, and for 3 s has been in touch with a leader of
// another group that is not, and with none such of its own. That leader has the witnesses' word for its log.
func (n *Node) superseded() bool {
	since := n.supersededSince
	n.supersededSince = time.Time{}
	if !n.doubt || n.store.group == 0 {
		return false
	}
	own, other := false, false
	for name := range n.peers {
		if p := n.live(name); p != nil && p.Leader == hashOf(name) && !p.Fitness.Unsure {
			own, other = own || p.Group == n.store.group, other || p.Group != n.store.group
		}
	}
	if own || !other {
		return false
	}
	n.supersededSince = cmp.Or(since, n.now)
	return n.now.Sub(n.supersededSince) >= giveWayAfter
}

func (n *Node) leaveGroup() {
	n.env.Log.Warn("other replicas have a better log, of another group; joining them")
	n.dropLog()
}

// dropLog begins a new life with no log, which any group may take in.
func (n *Node) dropLog() {
	n.store.reset(0, n.newID())
	n.startEmpty()
}
