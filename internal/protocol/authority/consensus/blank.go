package consensus

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
)

// Replicas that all start with their disks not mounted found a group, which has the highest number and knows
// nothing. Its logs are blank. A blank log counts for no more than an empty disk: nobody gives way to it,
// it is dropped for any log that has a record, and a rebuild from it takes word from every replica.

// blank reports whether the log has been begun, has no record of any work, and is in doubt.
func (n *Node) blank() bool { return n.doubt && n.store.last() > 0 && n.App.Blank() }

// hasRecordElsewhere reports whether a replica is in touch, and has another group's log that is not blank.
func (n *Node) hasRecordElsewhere(name core.Peer) bool {
	p := n.live(name)
	return p != nil && p.Group != n.store.group && p.LastIndex > 0 && !p.Blank
}

// outweighed reports whether this log is blank, and one of the wanted replicas has a better one to go on from.
func (n *Node) outweighed() bool {
	return n.blank() && slices.ContainsFunc(n.App.Replicas(), n.hasRecordElsewhere)
}

// misfounded reports whether a rebuild has found a blank log from an earlier run, with other founders than the
// operator names now. Like an empty disk, it has no say in who they are.
func (n *Node) misfounded() bool {
	return n.Refound && n.restarted && n.blank() && len(n.Unapplied()) == 0 && namesFingerprint(n.App.Replicas()) != namesFingerprint(n.Configured)
}

// mayBeOutweighed reports whether a blank log from an earlier run must not be rebuilt from yet.
// A replica that is silent may have got its disk back since.
func (n *Node) mayBeOutweighed() bool {
	if !n.Refound || n.newGroup || !n.blank() {
		return false
	}
	silent := slices.ContainsFunc(n.App.Replicas(), func(p core.Peer) bool { return p != n.env.Self && n.live(p) == nil })
	if silent && n.now.Sub(n.started) > maxTrip {
		n.Complain("a rebuild waits for every replica, since one may have a record of the log: start them all")
	}
	return silent || n.outweighed()
}
