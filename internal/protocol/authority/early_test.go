package authority_test

import (
	"cmp"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// The witnesses' answers take 700 ms longer than usual. A short change that comes half a second before the tick still makes it.
func TestOnSlowPathsAStatementIsLodgedWhileItsTickIsAwaited(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty, func(n *network) { n.loss = 0 })
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if _, lodged := m.(*wire.Lodged); lodged {
			delay += 700 * time.Millisecond
		}
		return m, delay
	}
	n.publishes(3, 5*time.Second)
	n.untilPhase(500 * time.Millisecond)
	leader := n.leader()
	number, c := leader.head()+uint64(leader.Status().Pending)+1, n.offer(leader, n.change("a"))
	n.await(1100*time.Millisecond, "a stamp", func() bool { _, stamped := n.stamped[number]; return stamped })
	if got := n.awaitPublished(c, 2*time.Second); got != number {
		t.Errorf("the change is in statement %d, not %d", got, number)
	}
}

func TestASuccessorDoesNotLodgeAgainWhatTheLogSaysIsLodged(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	n.untilPhase(700 * time.Millisecond)
	number := n.head() + 1
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, proposal := m.(*wire.Proposal); return proposal }
	n.Run(600 * time.Millisecond)
	n.kill(n.leader())
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		l, lodge := m.(*wire.Lodge)
		return lodge && testnet.Must(cosign.ParseStatement(l.Statement)).Number == number
	}
	n.publishes(2, 3*time.Second)
}

// Only what could have been stamped counts as lodged. Otherwise a successor would stamp it under
// an old ballot, which a rival that was made meanwhile may outrank.
func TestASuccessorLodgesAgainWhatFollowsAStatementThatWasNotLodged(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	n.untilPhase(700 * time.Millisecond)
	first := n.head() + 1
	dropDraft := func(number uint64) {
		n.drop = func(_, _ core.Peer, m wire.Message) bool {
			l, lodge := m.(*wire.Lodge)
			return lodge && testnet.Must(cosign.ParseStatement(l.Statement)).Number == number
		}
	}
	dropDraft(first)
	n.Run(1800 * time.Millisecond)
	n.kill(n.leader())
	dropDraft(first + 1)
	n.publishes(1, 5*time.Second)
	n.Run(3 * time.Second)
	if _, stamped := n.stamped[first+1]; stamped {
		t.Error("it is stamped")
	}
	n.drop = nil
	n.publishes(3, 5*time.Second)
}

// A copy takes longer than the interval, so the lodging must not wait for it.
func TestAmongFarReplicasADraftGoesOutWithItsPlan(t *testing.T) {
	n := newNetwork(t, 3)
	for n.trip < 1200*time.Millisecond {
		n.trip += 50 * time.Millisecond
		n.Run(time.Second)
	}
	planned, lodged, timed := map[string]time.Time{}, map[string]bool{}, 0
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Plan:
			for _, p := range m.Pending {
				planned[string(p.Bytes)] = cmp.Or(planned[string(p.Bytes)], n.Now())
			}
		case *wire.Lodge:
			since, known := planned[string(m.Statement)]
			if took := n.Now().Sub(since); known && !lodged[string(m.Statement)] && len(lodged) > 2 && took > 50*time.Millisecond {
				t.Errorf("a draft went out %v after its plan", took)
			} else if known && !lodged[string(m.Statement)] {
				timed++
			}
			lodged[string(m.Statement)] = true
		}
		return false
	}
	if n.Run(9 * time.Second); timed < 8 {
		t.Errorf("%d drafts went out with their plans", timed)
	}
}
