package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
)

// delayWitnesses adds to every way between a replica and a witness.
func (n *network) delayWitnesses(extra time.Duration) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if from.IsReplica() != to.IsReplica() {
			delay += extra
		}
		return m, delay
	}
}

// Each witness takes 2.5 s to answer, and nothing is lost.
func TestSlowWitnessesAreNotAskedAgainAndAgain(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.delayWitnesses(1200 * time.Millisecond)
	n.publishes(3, 20*time.Second)
	witness := core.Witness(n.keys.Roster, 0)
	holds, claims, writes := map[string]int{}, map[wire.Ballot]int{}, map[wire.Rank]int{}
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if to != witness || !from.IsReplica() {
			return false
		}
		switch m := m.(type) {
		case *wire.Published:
			if m.Hold {
				holds[string(m.Certificate)]++
			}
		case *wire.Claim:
			claims[m.Ballot]++
		case *wire.Escrow:
			writes[m.Label.Rank]++
		}
		return false
	}
	n.must(inEffect(n.addToken("alice")))
	n.kill(n.leader(), n.followers()[0])
	n.publishes(3, time.Minute)
	askedAtMost(t, "to hold a certificate", holds, 3)
	askedAtMost(t, "for a promise", claims, 3)
	askedAtMost(t, "to keep orders", writes, 3)
	n.Path = n.path
}

func askedAtMost[K comparable](t *testing.T, what string, asks map[K]int, limit int) {
	t.Helper()
	most := 0
	for _, count := range asks {
		most = max(most, count)
	}
	if most == 0 || most > limit {
		t.Errorf("a witness was asked %d times %s", most, what)
	}
}

// F82: it gave the relays their try first, and asked the others at the pace of ordinary paths.
func TestASuccessorKnowsThatThePathsAreSlow(t *testing.T) {
	n := newDelivering(t)
	n.delayWitnesses(300 * time.Millisecond)
	n.publishes(4, 10*time.Second)
	leader, stamps := n.leader(), len(n.stamped)
	n.await(2*time.Second, "a stamp", func() bool { return len(n.stamped) > stamps })
	n.Run(50 * time.Millisecond)
	n.kill(leader)
	var first time.Time
	asked := map[core.Peer]bool{}
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if _, isProposal := m.(*wire.Proposal); isProposal && from.IsReplica() {
			if first.IsZero() {
				first = n.Now()
			}
			asked[to] = asked[to] || n.Now().Sub(first) < 20*time.Millisecond
		}
		_, isRelayed := m.(*wire.RelayDraft)
		if isRelayed {
			t.Error("it sends a draft by the relays")
		}
		return false
	}
	n.Run(1500 * time.Millisecond)
	n.drop = nil
	for i := range n.keys.Roster.Witnesses {
		if !asked[core.Witness(n.keys.Roster, i)] {
			t.Fatalf("it has not asked witness %d at once", i)
		}
	}
}

// The change was given to the leader half a second before the tick, and its client waits a quarter of a second.
func TestASuccessorsFirstStatementWaitsForWhatClientsSendAgain(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) {
		n.keys = fakebls.NewNetwork(110, 77)
		n.meddle = func() { n.delayWitnesses(50 * time.Millisecond) }
	})
	n.await(20*time.Second, "a delivery", func() bool { return n.leader().View().Counters.Deliveries > 1 })
	n.untilPhase(520 * time.Millisecond)
	next, standby, c := n.head()+1, n.followers()[0], n.change("a")
	n.kill(n.leader())
	n.Run(250 * time.Millisecond)
	n.must(n.confirm(standby, c))
	if got := n.numberOf(c); got != next {
		t.Errorf("the change is in statement %d, and not in %d", got, next)
	}
}
