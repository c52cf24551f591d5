package dev

import "fmt"

// Shortage returns what to say if the last of the nodes that have ended leaves too few of its kind, or else "".
func (n *Network) Shortage(ended []Exit) string {
	role := ended[len(ended)-1].Role
	kind, all, needed := "witnesses", len(n.Witnesses), n.Roster.Threshold
	if role == "authority" {
		kind, all, needed = "replicas", len(n.Replicas), 1
	}
	left := all
	for _, exit := range ended {
		if exit.Role == role {
			left--
		}
	}
	if left >= needed {
		return ""
	}
	return fmt.Sprintf("Too few %s are left: %d of the %d that were started here, and it takes %d. Nothing is published unless you start some again, as %s/nodes.json says.",
		kind, left, all, needed, n.Dir)
}
