package sim

import (
	"slices"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/tree"
)

// A leadership says who has led since when.
type leadership struct {
	since time.Duration
	node  int
}

// Leader implements [scenario.Stage].
func (w *world) Leader() int {
	leader := w.scenario.Witnesses
	if len(w.leaders) > 0 {
		leader = w.leaders[len(w.leaders)-1].node
	}
	for _, n := range w.nodes[w.scenario.Witnesses:] {
		// One that is cut off or paused may think that it still leads.
		if r, ok := n.server.(*authority.Replica); ok && !n.paused() && r.Status().Leading && (n.cut == nil || n.id == leader) {
			leader = n.id
		}
	}
	if len(w.leaders) == 0 || w.leaders[len(w.leaders)-1].node != leader {
		w.leaders = append(w.leaders, leadership{w.now - w.zero, leader})
	}
	return leader
}

func (w *world) leaderAt(at time.Duration) int {
	leader := w.scenario.Witnesses
	for _, l := range w.leaders {
		if l.since <= at {
			leader = l.node
		}
	}
	return leader
}

// view returns the leader's view of the tree, which is empty while it is down.
func (w *world) view() (*node, tree.View) {
	n := w.nodes[w.Leader()]
	if r, ok := n.server.(*authority.Replica); ok {
		return n, r.View()
	}
	return n, tree.View{}
}

// Relays implements [scenario.Stage].
func (w *world) Relays() (relays []int) {
	_, view := w.view()
	slices.SortStableFunc(view.Groups, func(a, b tree.GroupView) int { return b.Signers - a.Signers })
	var next []int
	for _, g := range view.Groups {
		relays, next = append(relays, g.Relays...), append(next, g.Next...)
	}
	return append(relays, next...)
}
