package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The relays acknowledge the proposal, so each group is given its whole time, and only their silence shows that they have died.
func TestAllRelaysDieInARound(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	for range trustAfter + 1 {
		n.publish()
	}
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		report, is := m.(*wire.Report)
		return is && len(report.Signers) > 0
	}
	n.publishWithin(furthest + 200*time.Millisecond)
}

// F3802: a fifth of the witnesses are next to the leader, and the rest far away. So the relays are silent for a while in every round.
func TestNearLiarsCannotDiscreditTheOtherGroupsRelays(t *testing.T) {
	t.Parallel()
	const liars = size / 5
	isNear := func(i int) bool { return i < liars || i == size }
	n := newNetwork(t, size, func(from, to int) time.Duration {
		if isNear(from) == isNear(to) {
			return time.Millisecond
		}
		return 100 * time.Millisecond
	})
	n.loss = 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if _, is := m.(*wire.Piece); is && n.index(from) < liars {
			delay += 300 * time.Millisecond
		}
		return m, delay
	}
	for range 2 * trustAfter {
		n.publish()
	}
	for _, w := range n.root.witnesses[liars:] {
		if !w.isWellRelayed() {
			t.Fatalf("witness %d counts as failed by its relays", w.Index)
		}
	}
}
