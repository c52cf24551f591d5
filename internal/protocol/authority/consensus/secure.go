package consensus

import "slices"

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
func (n *Node) noteSecured() {
	if n.secured >= n.store.applied {
		return
	}
	var held []uint64
	for _, m := range n.store.members {
		if m.Voter {
			held = append(held, n.progress(m.ID).Match)
		}
	}
	slices.Sort(held)
	mayLack := max(0, len(held)/2-1) // two fewer than a majority
	n.secured = max(n.secured, min(held[mayLack], n.store.applied))
}
