package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func isLarge(m wire.Message, longest int) bool {
	return wire.KindOf(m) != nil && len(wire.Encode(m)) > longest
}

// loseToWitnesses has the path from one replica to the witnesses lose some messages.
func (n *network) loseToWitnesses(r *replica, isLost func(wire.Message) bool) {
	n.drop = func(from, to core.Peer, m wire.Message) bool { return from == r.peer && !to.IsReplica() && isLost(m) }
}

func (n *network) termsLed() (sum uint64) {
	for _, r := range n.running() {
		sum += r.Status().Counters.TermsLed
	}
	return sum
}

// F5085: its polls and hellos are small, and showed a sound path.
func TestALeaderWhoseStatementsMissTheWitnessesGivesWay(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.loseToWitnesses(leader, func(m wire.Message) bool { return isLarge(m, 400) })
	n.publishes(3, 10*time.Second)
	n.await(time.Second, "it to count as unable", func() bool { return leader.Status().Problem != "" })
	n.drop = nil
	n.await(70*time.Second, "the blame to pass", func() bool { return leader.Status().Problem == "" })
}

// By the third time, both standbys are still blamed.
func TestTheLeadMovesOnWhicheverReplicaHasTheFault(t *testing.T) {
	n := newNetwork(t, 3)
	for range 4 {
		n.loseToWitnesses(n.leader(), func(m wire.Message) bool { return isLarge(m, 400) })
		n.publishes(3, 13*time.Second)
		leader := n.leader()
		n.Run(3 * time.Second)
		if n.leader() != leader {
			t.Fatal("the lead has moved on from a sound replica")
		}
	}
	n.drop = nil
}

func TestALeaderWhoseProposalsMissTheWitnessesGivesWay(t *testing.T) {
	n := newNetwork(t, 3)
	n.loseToWitnesses(n.leader(), func(m wire.Message) bool {
		_, isProposal := m.(*wire.Proposal)
		return isProposal
	})
	n.publishes(3, 10*time.Second)
	n.drop = nil
}

// A successor could confirm no order until the log goes on.
func TestALeaderStaysWhileTooManyWitnessesSitOut(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	leader := n.leader()
	for i := range 7 {
		n.knownWipeWitness(i)
	}
	before := n.termsLed()
	n.Run(time.Minute)
	if s := leader.Status(); !s.Leading || s.StalledMS < 50_000 || n.termsLed() != before {
		t.Errorf("the lead has changed %d times, and the log has stood for %d ms", n.termsLed()-before, s.StalledMS)
	}
	n.unaudited = true // it stands for good
}

func TestALeaderWhoseBatchMissesTheWitnessesGivesWay(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.loseToWitnesses(leader, func(m wire.Message) bool { return isLarge(m, 1100) })
	var text strings.Builder
	for i := range 4000 { // they must not pack well
		fmt.Fprintf(&text, "replace a%d.test. 60 TXT \"%x%x\"\n", i, n.Rand.Uint64(), n.Rand.Uint64())
	}
	batch := parseChange("batch", text.String())
	n.commit(leader, batch)
	n.await(7*time.Second, "the leader to say so", func() bool { return leader.Status().Leading && leader.Status().Problem != "" })
	n.awaitPublished(batch, 10*time.Second)
	n.drop = nil
}

func TestALeaderWhoseOrdersMissTheWitnessesGivesWay(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.loseToWitnesses(leader, func(m wire.Message) bool {
		_, isOfOrders := m.(*wire.Escrow)
		return isOfOrders
	})
	if n.addToken("one") == nil {
		t.Fatal("the order is safe all the same")
	}
	n.await(20*time.Second, "another leader", func() bool { return !leader.Status().Leading && n.allServe() })
	n.must(n.addToken("two"))
	n.drop = nil
}

func TestALeaderGoesOnWhenItsOnlyStandbyGetsNoLargePacket(t *testing.T) {
	n := newNetwork(t, 3)
	leader, standbys := n.leader(), n.followers()
	n.kill(standbys[1])
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		return from == leader.peer && to == standbys[0].peer && isLarge(m, 1100)
	}
	n.Run(2 * time.Second)
	n.offer(leader, n.change("a", "b", "c", "d", "e", "f", "g", "h"))
	n.publishes(4, 5*time.Second)
	n.drop = nil
}

// If no leader's statements arrive, the witnesses are at fault.
func TestTheLeadGoesRoundEverMoreRarelyWhileNoReplicaDoesBetter(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		_, isProposal := m.(*wire.Proposal)
		return isProposal && from.IsReplica()
	}
	n.Run(2 * time.Minute)
	before := n.termsLed()
	n.Run(2 * time.Minute)
	if changes := n.termsLed() - before; changes > 3 {
		t.Errorf("the lead changed %d times in the third and fourth minutes", changes)
	}
	n.drop = nil
	n.publishes(2, 4*time.Second)
}

// F5740: the two that are near each other passed the lead to and fro.
func TestEveryReplicaGetsItsTryAtTheLead(t *testing.T) {
	for i := range 2 {
		t.Run(fmt.Sprint("standby ", i), func(t *testing.T) {
			n := newNetwork(t, 3)
			sound := n.followers()[i]
			sound.delay = 20 * time.Millisecond
			n.Run(3 * time.Second)
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				return from.IsReplica() && from != sound.peer && !to.IsReplica() && isLarge(m, 400)
			}
			n.publishes(3, 16*time.Second)
			n.drop = nil
		})
	}
}
