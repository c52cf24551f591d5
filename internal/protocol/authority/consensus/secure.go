package consensus

import (
	"slices"

	"halden.example/halden/internal/protocol/core"
)

// Applied returns the index of the last entry that the application was given.
func (n *Node) Applied() uint64 { return n.store.applied }

// Secured returns the index up to which the log outlasts the rollback of any one disk.
//
// To be committed is not enough for that. The next leader's majority may share just
// one replica with the majority that has an entry, and if that one has forgotten
// it, nobody can tell. So an entry is secured once every majority includes two
// that have it: three replicas of three, or four of five. A sole replica has no
// second disk to wait for.
func (n *Node) Secured() uint64 { return min(n.secured, n.store.applied) }

// noteSecured is for a leader, which alone knows what the others hold.
//
// It counts twice: among the voters, and among the replicas that there should be. One
// that has lost its disk is no voter until it has caught up, and the number of copies
// must not fall just then. One that was added, and has never had a vote, has taken no copy away.
func (n *Node) noteSecured() {
	if n.secured >= n.store.applied {
		return
	}
	wanted := slices.DeleteFunc(slices.Clone(n.App.Replicas()), func(p core.Peer) bool { return slices.Contains(n.joining, p) })
	voters, replicas := []uint64(nil), make([]uint64, len(wanted))
	for _, m := range n.store.members {
		match := n.progress(m.ID).Match
		if m.Voter {
			voters = append(voters, match)
		}
		if i := slices.Index(wanted, m.Peer); i >= 0 {
			replicas[i] = max(replicas[i], match)
		}
	}
	n.secured = max(n.secured, min(heldByEnough(voters), heldByEnough(replicas), n.store.applied))
}

// apply gives the application an entry, and notes the replicas that it adds.
func (n *Node) apply(entry []byte) {
	before := n.App.Replicas()
	n.App.Apply(entry)
	wanted := n.App.Replicas()
	for _, p := range wanted {
		if !slices.Contains(before, p) {
			n.joining = append(n.joining, p)
		}
	}
	n.joining = slices.DeleteFunc(n.joining, func(p core.Peer) bool { return !slices.Contains(wanted, p) || slices.Contains(n.electorate(), p) })
}

// noteMember follows a change of the members. A replica's last life is struck off only because it
// was removed. If it is wanted all the same, it has been added again meanwhile, and joins anew.
func (n *Node) noteMember(changed Member) {
	gone := !slices.ContainsFunc(n.store.members, func(m Member) bool { return m.Peer == changed.Peer })
	if changed.Voter {
		n.joining = slices.DeleteFunc(n.joining, func(p core.Peer) bool { return p == changed.Peer })
	} else if gone && slices.Contains(n.App.Replicas(), changed.Peer) {
		n.joining = append(n.joining, changed.Peer)
	}
}

// heldByEnough returns the highest of some indexes that one more than a majority have reached.
func heldByEnough(held []uint64) uint64 {
	if len(held) == 0 {
		return 0
	}
	slices.Sort(held)
	return held[mayLack(len(held))]
}

// mayLack returns how many voters may lack a secured entry: two fewer than a majority.
func mayLack(voters int) int { return max(0, voters/2-1) }
