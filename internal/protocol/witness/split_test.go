package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/knownbug"
)

// No honest witness is cut off from another. The authority only keeps back addresses, and
// 12 liars of 31, one fewer than could break promise 2, keep quiet in gossip.
func TestBugTheAuthorityKeepsTwoViewsApart(t *testing.T) {
	for addresses, keepsBack := range map[string]func(replica bool, since time.Duration) bool{
		"given":     func(bool, time.Duration) bool { return false },
		"kept back": func(replica bool, _ time.Duration) bool { return replica },
		"kept back by all while the samples are drawn": func(replica bool, since time.Duration) bool { return !replica || since < time.Minute },
	} {
		t.Run(addresses, func(t *testing.T) { playSplit(t, keepsBack) })
	}
}

// L10. No honest witness ever learns an address on the other side, from anyone.
func TestBugTheAuthorityAndAllWhoKnowKeepTwoViewsApart(t *testing.T) {
	if knownbug.Open(t, "F47") {
		return
	}
	playSplit(t, func(bool, time.Duration) bool { return true })
}

// playSplit has two halves of the honest witnesses sign rivals, and wants evidence. keepsBack says
// whether a replica, or a witness, leaves the other half out of the addresses that it gives.
func playSplit(t *testing.T, keepsBack func(replica bool, since time.Duration) bool) {
	n := newNetwork(t, 31, 22)
	left, right := n.nodes[:9], n.nodes[9:19]
	side := map[core.Peer]int{}
	for i, half := range [][]*node{left, right} {
		for _, w := range half {
			side[w.name] = i + 1
		}
	}
	direct, began := n.Path, n.Now()
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch m := m.(type) {
		case *wire.Addresses:
			if side[to] != 0 && keepsBack(from.IsReplica(), n.Now().Sub(began)) {
				return direct(from, to, &wire.Addresses{Contacts: slices.DeleteFunc(slices.Clone(m.Contacts), func(c wire.Contact) bool {
					return side[core.Peer(c.Name)] == 3-side[to]
				})})
			}
		case *wire.Gossip, *wire.Evidence:
			if side[from] == 0 || side[to] == 0 {
				return nil, 0
			}
		}
		return direct(from, to, m)
	}
	for _, w := range n.nodes {
		w.disk = new(disk.Memory)
		n.check(Create(w.disk, string(w.name)))
		n.start(w)
	}
	n.Run(10 * time.Second)
	n.wantPiece(left[0], n.propose(after(n.genesis, "a"), left...))
	n.wantPiece(right[0], n.propose(after(n.genesis, "b"), right...))
	n.Run(10 * time.Minute)
	if !slices.ContainsFunc(n.nodes[:19], func(w *node) bool { return len(w.Evidence()) > 0 }) {
		t.Error("19 honest witnesses have signed two statements at number 1, and ten minutes later none has evidence")
	}
}
