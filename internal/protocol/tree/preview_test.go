package tree

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// publishPreviewed runs a round whose changes were all but a few sent ahead. It returns
// how many witnesses were sent a preview, and how many got too little to sign.
func (n *network) publishPreviewed(ahead []byte) (previewed, starved int) {
	has := map[core.Peer]bool{}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		switch m := m.(type) {
		case *wire.Preview:
			has[to] = has[to] || !m.Relay
		case *wire.Proposal:
			if !m.Relay && len(m.Changes) < len(n.changes) && !(has[to] && bytes.HasPrefix(n.changes, ahead)) && n.root.byPeer[to].relay == nil {
				starved++
			}
		}
		return n.path(from, to, m)
	}
	n.root.Preview(wire.Preview{Number: n.number + 1, Changes: ahead})
	n.Wake(leader)
	n.Run(160 * time.Millisecond)
	n.publishWithin(furthest + 150*time.Millisecond)
	for _, got := range has {
		if got {
			previewed++
		}
	}
	return previewed, starved
}

func TestOnlyThoseWhoHadThePreviewAreSentTheRest(t *testing.T) {
	n := newTree(t)
	n.loss, n.changes = 0, make([]byte, 2*largeProposal)
	ahead, groups := n.changes[:len(n.changes)-500], n.root.groups
	check := func(what string, ahead []byte, without int) {
		t.Helper()
		// A relay that is in its own group does not send to itself.
		if previewed, starved := n.publishPreviewed(ahead); previewed < size-without-len(groups) || starved > 0 {
			t.Errorf("%s: %d had the preview, and %d were short of changes", what, previewed, starved)
		}
	}
	check("all is well", ahead, 0)
	if o := n.root.rounds[len(n.root.rounds)-1]; !o.tallies[0].previewed || len(o.tallies[0].carriers) != 2 {
		t.Error("the rest did not go through both relays")
	}
	check("other changes were previewed", bytes.Repeat([]byte{1}, len(ahead)), 0)
	n.kill([]int{groups[1].relays[0].index})
	check("the first relay is dead", ahead, 0)
	n.kill([]int{groups[2].relays[0].index, groups[2].relays[1].index})
	check("both are dead", ahead, len(groups[2].members))
}
