package consensus

import (
	"fmt"
	"slices"
	"strings"

	"halden.example/halden/internal/protocol/core"
)

// explainLostMajority tells the operator what to do if most replicas are in touch, and yet can elect nobody, since
// some have lost their votes with their disks. No group is founded while one is silent: it may have the best log.
// It does so too if all that the configuration lists are in touch, and the log is from before the others were removed.
func (n *Node) explainLostMajority(living []Member) {
	absent := func(p core.Peer) bool {
		return !slices.ContainsFunc(living, func(m Member) bool { return m.Peer == p })
	}
	stuck := n.now.Sub(later(n.started, n.leaderHeard)) > yieldFor && n.store.last() > 0 && n.beyondRepair(living)
	if !stuck || len(living) <= len(n.App.Replicas())/2 && (n.caughtUp || slices.ContainsFunc(n.Configured, absent)) {
		return
	}
	var silent []string
	for _, p := range n.App.Replicas() {
		if absent(p) {
			silent = append(silent, strings.TrimPrefix(string(p), "@"))
		}
	}
	n.Complain(fmt.Sprintf("too few of the replicas that answer have their disks to elect a leader: start %s; "+
		"or take any that was removed or is gone for good out of authorities, and restart the others with --rebuild", strings.Join(silent, " and ")))
}
