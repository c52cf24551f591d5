package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// killOn kills the leader 20 ms after it has sent a message that is chosen. No answer of a witness reaches it from then on.
// Whatever else would drop is lost too.
func (n *network) killOn(chosen func(wire.Message) bool, drop func(from core.Peer, m wire.Message) bool) (dead *replica) {
	dead, sent := n.leader(), false
	n.loss = 0
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		sent = sent || from == dead.peer && chosen(m)
		return sent && (to == dead.peer && !from.IsReplica() || from != dead.peer && drop(from, m))
	}
	n.await(2*time.Second, "the message", func() bool { return sent })
	n.Run(20 * time.Millisecond)
	n.kill(dead)
	return dead
}

func is[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

func isDraftFromReplica(from core.Peer, m wire.Message) bool {
	return from.IsReplica() && (is[*wire.Lodge](m) || is[*wire.RelayDraft](m))
}

// The successor's own asks are lost, so it has only what the relays and its predecessor had.
func TestASuccessorFinishesARoundFromTheRelays(t *testing.T) {
	n := newDelivering(t)
	next := n.head() + 1
	n.killOn(is[*wire.Proposal], func(from core.Peer, m wire.Message) bool {
		p, proposes := m.(*wire.Proposal)
		return from.IsReplica() && proposes && len(p.Group) == 0
	})
	n.await(400*time.Millisecond, "the statement", func() bool { return n.head() == next })
	if resumed := n.leader().View().Counters.Resumed; resumed != 1 {
		t.Errorf("%d rounds were resumed", resumed)
	}
	n.drop = nil
	n.recovers()
}

func TestASuccessorKnowsFromTheRoundThatItsDraftIsLodged(t *testing.T) {
	n := newDelivering(t)
	next := n.head() + 1
	n.rewrite(func(_, _ core.Peer, m wire.Message) wire.Message {
		p, plans := m.(*wire.Plan)
		if plans && p.Ballot.Sub == 0 && p.Lodged == next {
			return &wire.AskAdmits{} // which a replica ignores
		}
		return m
	})
	n.killOn(is[*wire.Proposal], func(from core.Peer, m wire.Message) bool {
		return isDraftFromReplica(from, m) || is[*wire.AskTags](m)
	})
	n.await(400*time.Millisecond, "the statement", func() bool { return n.head() == next })
	n.Path, n.drop = n.path, nil
	n.recovers()
}

func TestASuccessorFinishesALodgingFromTheRelays(t *testing.T) {
	n := newDelivering(t)
	next := n.head() + 1
	n.killOn(func(m wire.Message) bool { return is[*wire.Underway](m) }, isDraftFromReplica)
	n.await(600*time.Millisecond, "the statement", func() bool { return n.head() == next })
	n.drop = nil
	n.recovers()
}

// No standby has the plan in time, so a rival successor might not know of the draft.
func TestALeaderTellsOfNoDeliveryUntilItsPlanIsCopied(t *testing.T) {
	n := newDelivering(t)
	deliveries := n.leader().View().Counters.Deliveries
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if is[*wire.Underway](m) {
			t.Error("it has told of one")
		}
		return is[*wire.Plan](m)
	}
	n.Run(900 * time.Millisecond)
	if n.leader().View().Counters.Deliveries == deliveries {
		t.Error("there was no delivery")
	}
	n.drop = nil
	n.recovers()
}

// Two witnesses in five have kept the draft under the first ballot, and another two in five keep it under the second.
func TestKeepersUnderTwoBallotsAreNotAddedTogether(t *testing.T) {
	n := newDelivering(t)
	next, first := n.head()+1, n.leader().Status().Term
	kept := map[uint64]map[core.Peer]bool{}
	n.rewrite(func(_, to core.Peer, m wire.Message) wire.Message {
		draft, ok := m.(*wire.Lodge)
		if !ok {
			return m
		}
		i, _ := n.keys.Roster.Index(string(to))
		term := draft.Ballot.Count + draft.Ballot.Sub
		if term == first && i%5 > 1 || term != first && i%5 < 3 {
			return &wire.AskAdmits{}
		}
		if kept[term] == nil {
			kept[term] = map[core.Peer]bool{}
		}
		kept[term][to] = true
		return m
	})
	n.killOn(is[*wire.Underway], func(_ core.Peer, m wire.Message) bool { return is[*wire.PassOn](m) })
	n.Run(700 * time.Millisecond)
	if _, stamped := n.stamped[next]; stamped || len(kept) != 2 {
		t.Fatalf("with drafts of %d ballots, stamped is %v", len(kept), stamped)
	}
	n.Path, n.drop = n.path, nil
	n.recovers()
}

func TestASuccessorGoesOnWithTheTreeAndTheKeys(t *testing.T) {
	n := newDelivering(t)
	n.publishes(9, 10*time.Second) // until the round trips are known, and the plan stays
	n.untilPhase(400 * time.Millisecond)
	direct := 0
	n.loss = 0
	n.kill(n.leader())
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, proposes := m.(*wire.Proposal)
		if from.IsReplica() && (is[*wire.Lodge](m) || proposes && len(p.Group) == 0) {
			direct++
		}
		return false
	}
	n.publishes(2, 2*time.Second)
	if direct > 40 {
		t.Errorf("it has asked witnesses itself %d times", direct)
	}
}

func TestARemovedReplicaIsNotToldTheNewSecret(t *testing.T) {
	n := newDelivering(t)
	removed, told := n.followers()[0], map[wire.TagKey]bool{}
	var last wire.TagKey
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if u, ok := m.(*wire.Underway); ok {
			last = u.Secret
			told[last] = told[last] || to == removed.peer
		}
		return false
	}
	n.publishes(1, 2*time.Second)
	if !told[last] {
		t.Fatal("it was not told the first")
	}
	n.must(n.call(n.leader(), func(done func(error)) { n.leader().RemoveReplica(removed.Address(), done) }))
	n.publishes(3, 5*time.Second)
	if told[last] {
		t.Error("it knows the secret that is in use")
	}
}

// F3800: a leader could not stamp the second draft, whoever keeps it. A successor with the first one's certificate would.
func TestALeaderTellsOfNoDeliveryBehindADraftThatIsNotLodged(t *testing.T) {
	n := newDelivering(t)
	first := n.head() + 1
	delivered := map[uint64]bool{}
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Lodge:
			return testnet.Must(cosign.ParseStatement(m.Statement)).Number == first
		case *wire.RelayDraft:
			delivered[testnet.Must(cosign.ParseStatement(m.Statement)).Number] = true
		case *wire.Underway:
			if m.Number > first {
				t.Errorf("it has told of draft %d, and %d is not lodged", m.Number, first)
			}
		}
		return false
	}
	n.Run(1700 * time.Millisecond)
	n.kill(n.leader()) // its successor sends both drafts to the relays at once
	n.Run(400 * time.Millisecond)
	if !delivered[first+1] {
		t.Error("the second draft did not go by the relays")
	}
	n.drop = nil
	n.recovers()
}

// F3803: whoever has stolen the old key from a replica has the secret too.
func TestTheSecretChangesWithTheAuthoritysKey(t *testing.T) {
	n, next := proposeNewKey(t)
	n.awaitVersion8()
	secrets := map[uint64]wire.TagKey{} // the last of each generation
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if u, ok := m.(*wire.Underway); ok {
			if u.Ballot.Generation == 2 && u.Secret == secrets[1] {
				t.Fatal("the secret has outlasted the key")
			}
			secrets[u.Ballot.Generation] = u.Secret
		}
		return false
	}
	n.publishes(1, 2*time.Second)
	for i := range 3 {
		n.must(n.approve(n.leader(), i, i, next.Roster))
	}
	n.await(10*time.Second, "a secret of each roster", func() bool { return len(secrets) == 2 })
}
