package authority_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/stream"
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

// A lodging takes so long that the draft is due just after the last cut. The segment's symbols take 40 ms more on each hop than the draft does.
func TestADraftLeavesWhileItsSegmentIsOnItsWay(t *testing.T) {
	for name, symbolsAreLost := range map[string]bool{"and no witness asks for repairs": false, "and witnesses ask for what does not come": true} {
		t.Run(name, func(t *testing.T) {
			n := newDelivering(t)
			n.loss = 0
			var cutAt, draftAt, repairAt time.Time
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := n.path(from, to, m)
				switch m := m.(type) {
				case *wire.KeeperTags, *wire.Lodged:
					delay += 60 * time.Millisecond
				case *wire.Symbol:
					cutAt = cmp.Or(cutAt, n.Now())
					delay += 40 * time.Millisecond
					if symbolsAreLost && repairAt.IsZero() {
						return nil, 0
					}
				case *wire.RelayDraft:
					if len(m.Parts) > 0 {
						draftAt = cmp.Or(draftAt, n.Now())
					}
				case *wire.Repair:
					if len(m.Gaps) > 0 {
						repairAt = cmp.Or(repairAt, n.Now())
					}
				}
				return m, delay
			}
			n.publishes(2, 3*time.Second)
			n.untilPhase(400 * time.Millisecond)
			next := n.head() + 1
			var names []string
			for i := range 36 { // too many to ride, and too few for an early cut
				names = append(names, fmt.Sprint("name", i))
			}
			c := n.change(names...)
			n.must(n.confirm(n.leader(), c))
			if got := n.numberOf(c); got != next {
				t.Errorf("the change is in statement %d, not %d", got, next)
			}
			if after := draftAt.Sub(cutAt); draftAt.IsZero() || after >= stream.Detour {
				t.Errorf("the draft left %v after its segment", after)
			}
			if asked := !repairAt.IsZero(); asked != symbolsAreLost || asked && repairAt.Sub(cutAt) < stream.Detour {
				t.Errorf("asked is %v, %v after the cut", asked, repairAt.Sub(cutAt))
			}
		})
	}
}
