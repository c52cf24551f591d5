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
	stuck := n.now.Sub(later(n.started, n.leaderHeard)) > yieldFor && n.store.last() > 0 && n.beyondRepair(living)
	if !stuck || len(living) <= len(n.App.Replicas())/2 && (n.caughtUp || len(absentFrom(living, n.Configured)) > 0) {
		return
	}
	n.Complain("too few of the replicas that answer have their disks to elect a leader: " + StartOrName(absentFrom(living, n.App.Replicas())))
}

func absentFrom(living []Member, all []core.Peer) []core.Peer {
	return slices.DeleteFunc(slices.Clone(all), func(p core.Peer) bool {
		return slices.ContainsFunc(living, func(m Member) bool { return m.Peer == p })
	})
}

// StartOrName tells the operator how to end a wait for some replicas.
func StartOrName(absent []core.Peer) string {
	return fmt.Sprintf("start %[1]s or, if they will never run again, restart the others with --rebuild --gone %[1]s", Addresses(absent))
}

// Addresses lists replicas as a flag takes them.
func Addresses(replicas []core.Peer) string {
	addresses := make([]string, len(replicas))
	for i, p := range replicas {
		addresses[i] = strings.TrimPrefix(string(p), "@")
	}
	return strings.Join(addresses, ",")
}
