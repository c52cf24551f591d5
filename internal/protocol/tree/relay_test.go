package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// With the same world, relays that are told when a round will end and when it has send
// fewer reports than relays that never are, and the rounds are shorter.
func TestRelaysRushOnlyWhenItCounts(t *testing.T) {
	const witnesses, rounds = 400, 20
	play := func(told bool) (reports int, wait time.Duration) {
		n := newNetwork(t, witnesses, Shape{}, twelveCities(witnesses))
		n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
			if r, ok := m.(*wire.Report); ok && len(r.Signers) > 0 {
				reports++
			}
			if p, ok := m.(*wire.Proposal); ok && !told {
				untold := *p
				untold.EndsIn, m = 0, &untold
			}
			return n.path(from, to, m)
		}
		n.announces = told
		for range rounds {
			wait += n.publish()
		}
		return reports, wait / rounds
	}
	untold, untoldWait := play(false)
	told, toldWait := play(true)
	t.Logf("%d reports and %v, against %d and %v", told, toldWait, untold, untoldWait)
	if told > untold*8/10 || toldWait >= untoldWait {
		t.Error("want a fifth fewer reports, and a shorter wait")
	}
}

// One relay of each group is given the round late, and all that it passes on is lost.
func TestAPieceReachesARelayThatHasNotAskedForIt(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	for range 2 * helloEvery / time.Second { // until all know their relays
		n.publish()
	}
	hindered, pieces := map[core.Peer]bool{}, map[[2]core.Peer]int{}
	for _, g := range n.root.groups {
		hindered[g.relays[1].peer] = true
	}
	lose := true
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		switch m := m.(type) {
		case *wire.Piece:
			pieces[[2]core.Peer{from, to}]++
		case *wire.Proposal:
			if hindered[from] && lose {
				return nil, 0
			} else if hindered[to] && m.Relay {
				delay += 30 * time.Millisecond
			}
		}
		return m, delay
	}
	for _, lose = range []bool{true, false} {
		clear(pieces)
		n.publish()
		for _, tally := range n.root.rounds[len(n.root.rounds)-1].tallies {
			// A relay that is a member of its own group gathers its piece without being asked.
			asked := those(tally.members, func(w *witness) bool { return w.relay == nil || w.relay.carries != tally.group })
			for _, c := range tally.carriers {
				if c.report == nil || len(c.report.signers) < len(asked) {
					t.Fatalf("a relay of %d members reported %v", len(tally.members), c.report)
				}
			}
		}
		for path, times := range pieces {
			if times > 1 && path[1] != leader {
				t.Errorf("%s sent %s its piece %d times", path[0], path[1], times)
			}
		}
	}
}
