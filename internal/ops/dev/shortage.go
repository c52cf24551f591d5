package dev

import (
	"cmp"
	"fmt"
)

// Shortage returns what to say if the nodes that have ended leave too few of a kind, or else "".
// A node whose port is open again has been started by hand, and counts.
func (n *Network) Shortage(ended []Exit) string {
	down := map[string]int{}
	for _, exit := range ended {
		if !listening(exit.Member) {
			down[exit.Role]++
		}
	}
	tooFew := func(kind string, all, down, needed int) string {
		if all-down >= needed {
			return ""
		}
		return fmt.Sprintf("Too few %s are left: %d of the %d, and it takes %d. Nothing is published unless you start some again, as %s/nodes.json says.",
			kind, all-down, all, needed, n.Dir)
	}
	return cmp.Or(
		tooFew("replicas", len(n.Replicas), down["authority"], 1),
		tooFew("witnesses", len(n.Witnesses), down["witness"], n.Roster.Threshold),
	)
}
