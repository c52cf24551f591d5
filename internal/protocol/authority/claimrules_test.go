package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// Package paxos tests the rules. These tests see that a replica keeps those which only a rare run would miss.

// watchWrites loses what lost says, and returns the highest edition of orders that has been sent to a witness since.
func (n *network) watchWrites(lost func(wire.Message) bool) *wire.Edition {
	highest := new(wire.Edition)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if e, ok := m.(*wire.Escrow); ok && from.IsReplica() && e.Label.Above(highest.Rank) {
			*highest = e.Label.Edition
		}
		return lost(m)
	}
	return highest
}

func isA[M wire.Message](m wire.Message) bool {
	_, is := m.(M)
	return is
}

func nothing(wire.Message) bool { return false }

// Rule 1.
func TestAStandbyRefusesABallotBelowItsPromise(t *testing.T) {
	n := newNetwork(t, 3)
	var late *wire.Beat
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if beat, ok := m.(*wire.Beat); ok {
			late = beat
		}
		return false
	}
	n.Run(time.Second)
	deposed := n.leader()
	n.kill(deposed)
	n.drop = nil
	n.publishes(3, 5*time.Second)
	standby, refused := n.followers()[0], false
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		answer, ok := m.(*wire.Copied)
		refused = refused || ok && to == deposed.peer && answer.Refuses
		return false
	}
	if standby.Receive(deposed.peer, late); !refused || standby.Status().Leader == deposed.peer {
		t.Errorf("it has refused: %v, and follows %s", refused, standby.Status().Leader)
	}
}

// Rule 8.
func TestNoOrdersAreWrittenUntilAllThatWasAdoptedIsPublished(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.watchWrites(isA[*wire.Proposal])
	n.Run(2 * time.Second)
	adopted := r.head() + uint64(r.Status().Pending)
	n.kill(r)
	written := n.watchWrites(isA[*wire.Proposal])
	n.start(r)
	if n.Run(3 * time.Second); !r.Status().Leading || written.Serial != 0 {
		t.Fatalf("it leads: %v, and has written %+v", r.Status().Leading, written)
	}
	written = n.watchWrites(nothing)
	if n.await(10*time.Second, "a write", func() bool { return written.Serial != 0 }); written.Head < adopted {
		t.Errorf("they name statement %d, and it has adopted %d", written.Head, adopted)
	}
}

// Rules 8 and 12. No claim reaches a witness, so each leader after the first is a successor.
func TestASuccessorHasItsOwnSubBallotAndWritesNoOrders(t *testing.T) {
	n := newNetwork(t, 5)
	n.Run(3 * time.Second)
	var set []wire.Member
	successors := map[core.Peer]bool{}
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Plan:
			set = m.Set
		case *wire.Summons:
			if sub := m.Ballot.Sub; sub > 0 {
				if successors[from] = true; set[sub%uint64(len(set))].Name != string(from) {
					t.Fatalf("%s stands with %v in the set %v", from, m.Ballot, set)
				}
			}
		case *wire.Escrow:
			if m.Label.Ballot.Sub > 0 {
				t.Fatalf("%s writes under %v", from, m.Label.Ballot)
			}
		}
		return isA[*wire.Claim](m)
	}
	n.Run(time.Second)
	n.kill(n.leader(), n.followers()[0])
	if n.publishes(3, 5*time.Second); len(successors) == 0 {
		t.Error("there was no hand-down")
	}
}

// Rules 5 and 9. While the handover waits for its signatures, a standby shows a revocation and a withdrawal.
func TestBehindAHandoverNothingIsWrittenOrWithdrawn(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, r := n.successor(n.keys.Authority), n.leader()
	n.must(n.addToken("a"))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	struck := []uint64{testnet.Must(r.Tokens())[0].Nonce, r.ProposalNonce()}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	written := n.watchWrites(func(m wire.Message) bool {
		if copied, ok := m.(*wire.Copied); ok && r.HandoverIssued() {
			copied.Struck = struck
		}
		return isA[*wire.Proposal](m) && r.HandoverIssued()
	})
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.await(time.Minute, "the handover", r.HandoverIssued)
	last := *written
	if n.Run(2 * time.Second); *written != last || r.ProposalNonce() != struck[1] {
		t.Errorf("after %+v it has written %+v, and the proposal stands: %v", last, *written, r.ProposalNonce() != 0)
	}
	n.drop = nil
	n.await(20*time.Second, "the next roster", func() bool { return r.Status().Generation == 2 })
	n.hasTokens()
}

// Rule 10. Only one standby has heard of the revocation, and only its promise says so.
func TestAClaimCarriesOutARevocationThatAnyReplicaShows(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("a"))
	nonce := testnet.Must(n.leader().Tokens())[0].Nonce
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if promise, ok := m.(*wire.Standing); ok {
			promise.Struck = []uint64{nonce}
		}
		return false
	}
	n.kill(n.leader())
	n.hasTokens()
}

// Rule 11.
func TestNoOrdersGoToAWitnessUntilMostOfTheSetHaveThem(t *testing.T) {
	n := newNetwork(t, 3)
	last := n.watchWrites(nothing)
	n.must(n.addToken("a"))
	written, r := n.watchWrites(isA[*wire.Plan]), n.leader()
	r.AddToken(tokenOf("b"), func(error) {})
	n.Wake(r.peer)
	if n.Run(2 * time.Second); written.Above(last.Rank) {
		t.Errorf("it has written %+v", written)
	}
	written = n.watchWrites(nothing)
	n.await(5*time.Second, "the write", func() bool { return written.Above(last.Rank) })
}

// Rule 13.
func TestARecallWaitsForAllThatWasDraftedWhenAWitnessForgot(t *testing.T) {
	n := newNetwork(t, 1, knownTwenty)
	r := n.replicas[0]
	n.watchWrites(isA[*wire.Proposal])
	n.Run(2 * time.Second)
	drafted, heard := r.head()+uint64(r.Status().Pending), false
	written := n.watchWrites(func(m wire.Message) bool {
		heard = heard || isA[*wire.Forgot](m)
		return isA[*wire.Proposal](m)
	})
	n.knownWipeWitness(0)
	n.await(10*time.Second, "the witness to say so", func() bool { return heard })
	if n.Run(2 * time.Second); written.Recall.Serial != 0 {
		t.Fatalf("it has written %+v", written)
	}
	written = n.watchWrites(nothing)
	n.await(10*time.Second, "a recall", func() bool { return written.Recall.Serial != 0 })
	if written.Recall != written.Rank || written.Head < drafted {
		t.Errorf("it had drafted statement %d, and the recall is %+v", drafted, written)
	}
	recall := written.Recall
	if n.must(n.addToken("a")); written.Rank == recall || written.Recall != recall {
		t.Errorf("after the recall %+v it writes %+v", recall, written)
	}
}

// Rule 14. Of 420 witnesses 294 are a threshold, and a claim is wide with 356.
func TestAMinorityOfTheReplicasConfirmsNoOrderUntilItsClaimIsWide(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(420, 294) })
	n.drop = func(from, _ core.Peer, m wire.Message) bool { return isA[*wire.Promise](m) && n.seated(from, 0, 80) }
	n.kill(n.followers()...)
	n.publishes(3, 10*time.Second)
	if n.addToken("a") == nil {
		t.Error("it is confirmed")
	}
	n.drop = nil
	n.await(30*time.Second, "a confirmation", func() bool { return n.addToken("a") == nil })
}

// A plan names its head as one that may be served.
func TestAClaimantDoesNotLeadFromAHeadThatOnlyALiarHolds(t *testing.T) {
	n := newNetwork(t, 3)
	others, liar, number := n.oldDisksLearnFromALiar()
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		return !to.IsReplica() && to != liar && (isA[*wire.Published](m) || from == liar)
	}
	if n.RunUntil(5*time.Second, func() bool {
		return slices.ContainsFunc(others, func(r *replica) bool { return r.head() == number && r.Status().Leading })
	}) {
		t.Error("it leads")
	}
}
