package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func (n *network) proposeAt(r *replica, next *cosign.Roster) error {
	return n.call(r, func(done func(error)) { r.ProposeRoster(next, done) })
}

// failsAtACutOffLeader gives an order to a leader that has just been cut off. It returns the one that leads in its place.
func (n *network) failsAtACutOffLeader(order func(old *replica) error) *replica {
	n.t.Helper()
	old := n.leader()
	if n.cut(old); order(old) == nil {
		n.t.Fatal("a leader that is cut off has confirmed an order")
	}
	n.await(10*time.Second, "another leader", func() bool { return n.leader() != old })
	return n.leader()
}

// mendsAndProposes ends the cut, and then demands that a roster is proposed, with so many approvals.
func (n *network) mendsAndProposes(next *cosign.Roster, approvals int) {
	n.t.Helper()
	n.drop = nil
	n.Run(5 * time.Second)
	if h, _, err := n.leader().Handover(); h == nil || h.Roster != next.ID() || len(h.Approved) != approvals {
		n.t.Errorf("the proposal and its %d approvals were confirmed, and there is %+v, %v", approvals, h, err)
	}
}

func TestAFailedRevocationDoesNotUndoALaterRepeatOfTheToken(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.failsAtACutOffLeader(func(*replica) error { return n.revoke("alice") })
	n.must(n.addToken("alice"))
	n.drop = nil
	n.Run(5 * time.Second)
	n.hasTokens("alice")
}

func TestAFailedWithdrawalDoesNotUndoWhatIsConfirmedLater(t *testing.T) {
	t.Parallel()
	for name, approvals := range map[string]int{"the proposal": 1, "an approval": 2} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			next := n.successor(n.keys.Authority).Roster
			n.must(n.proposeAt(n.leader(), next))
			n.must(n.approve(n.leader(), 0, 0, next))
			if r := n.failsAtACutOffLeader(func(old *replica) error { return n.proposeAt(old, nil) }); approvals == 1 {
				n.must(n.proposeAt(r, next))
			} else {
				n.must(n.approve(r, 1, 1, next))
			}
			n.mendsAndProposes(next, approvals)
		})
	}
}

func TestAFailedProposalDoesNotWithdrawTheConfirmedOne(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	first := n.successor(n.keys.Authority).Roster
	second := testnet.Must(n.keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, first.Authority, 5, first.Listings())))
	n.must(n.proposeAt(n.leader(), first))
	n.must(n.approve(n.leader(), 0, 0, first))
	n.failsAtACutOffLeader(func(old *replica) error { return n.proposeAt(old, second) })
	n.mendsAndProposes(first, 1)
}

func TestAWithdrawalThatIsHeldUpDoesNotUndoALaterRepeatOfTheProposal(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys)
	next, leader, standby := n.successor(n.keys.Authority).Roster, n.leader(), n.followers()[0]
	n.must(n.proposeAt(standby, next))
	n.cut(standby)
	standby.ProposeRoster(nil, func(error) {})
	n.must(n.proposeAt(leader, next))
	n.mendsAndProposes(next, 0)
}

// The third replica goes on alone, and knows the token only by its first nonce.
func TestARevocationThatMostReplicasObeyHoldsThoughTheTokenWasJustRepeated(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.restartFromTheState()
	n.recovers()
	r, far := n.leader(), n.followers()[0]
	n.leaveAlone(far)
	n.must(inEffect(n.call(r, func(done func(error)) { r.AddToken(tokenOf("alice"), done) })))
	if err := n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }); !mayBeOutranked(err) {
		t.Fatal(err)
	}
	n.drop = nil
	n.Run(5 * time.Second)
	n.hasTokens()
}

// leaveAlone cuts the other replicas off from r and from the witnesses, but not from each other.
func (n *network) leaveAlone(r *replica) {
	inside := func(p core.Peer) bool { return p.IsReplica() && p != r.peer }
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return inside(from) != inside(to) }
}

// giveUpTheNewKey withdraws the roster, restarts some replicas without the next key, and replaces a token.
func (n *network) giveUpTheNewKey(at []*replica) {
	n.must(n.proposeAt(at[0], nil))
	n.config.NextKey = nil
	n.kill(at...)
	n.start(at...)
	n.publishes(5, 15*time.Second)
	n.must(n.revoke("alice"))
	n.must(n.addToken("bob"))
}

func TestAReplicaThatMissedTheWithdrawalOfAKeyTakesOverTheLaterOrders(t *testing.T) {
	n, _ := proposeNewKey(t)
	away := n.followers()[0]
	rest := slices.DeleteFunc(n.running(), func(r *replica) bool { return r == away })
	n.cut(away)
	n.giveUpTheNewKey(rest)
	n.kill(rest...)
	n.drop = nil
	n.Run(10 * time.Second)
	n.hasTokens("bob")
}

func TestBackupsFromBeforeTheWithdrawalOfAKeyUndoNoOrder(t *testing.T) {
	n, _ := proposeNewKey(t)
	backups, key := n.backUpAll(), n.config.NextKey
	n.giveUpTheNewKey(n.replicas)
	n.config.NextKey = key
	n.restoreAll(backups)
	n.Run(10 * time.Second)
	n.hasTokens("bob")
}

func TestOrdersThatLackTheSealOfAnEmptyAgentAreTakenOver(t *testing.T) {
	t.Parallel()
	for name, stillEmpty := range map[string]bool{"it is filled": false, "it stays empty": true} {
		t.Run(name, func(t *testing.T) {
			n, _ := proposeNewKey(t)
			backups, agent := n.backUpAll(), &replica{signerDead: true}
			n.restartWithNextKey(outsideKey{n.config.NextKey, agent})
			n.must(n.revoke("alice"))
			agent.signerDead = stillEmpty
			n.restoreAll(backups)
			n.Run(10 * time.Second)
			n.hasTokens()
		})
	}
}

// Two replicas are cut off from the third and from the witnesses. The third confirms something, and the two are then told to undo it.
func TestNothingIsCalledInEffectThatAReplicaBeyondACutHasOutranked(t *testing.T) {
	t.Parallel()
	revoke := func(n *network, r *replica) error {
		return n.call(r, func(done func(error)) { r.RevokeToken("alice", done) })
	}
	withdraw := func(n *network, r *replica) error { return n.proposeAt(r, nil) }
	for name, c := range map[string]struct {
		confirm func(*network, *cosign.Roster) error
		undo    func(*network, *replica) error
	}{
		"the token":    {func(n *network, _ *cosign.Roster) error { return n.addToken("alice") }, revoke},
		"the proposal": {func(n *network, next *cosign.Roster) error { return n.proposeAt(n.leader(), next) }, withdraw},
		"an approval":  {func(n *network, next *cosign.Roster) error { return n.approve(n.leader(), 0, 0, next) }, withdraw},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			next := n.successor(n.keys.Authority).Roster
			n.must(n.addToken("alice"))
			n.must(n.proposeAt(n.leader(), next))
			old, _, _ := n.deposeTwo()
			n.must(c.confirm(n, next))
			if err := c.undo(n, old); !mayBeOutranked(err) {
				t.Errorf("the two say: %v", err)
			}
			n.drop = nil
			n.Run(5 * time.Second)
			n.hasTokens("alice")
			n.must(c.undo(n, old))
		})
	}
}

func TestALateCopyOfARevocationDoesNotHitTheNextToken(t *testing.T) {
	n := newNetwork(t, 3)
	r := n.leader()
	n.must(n.call(r, func(done func(error)) { r.AddToken(orders.Token{Name: "alice"}, done) }))
	old, _, _ := n.deposeTwo()
	n.must(n.revoke("alice"))
	n.must(n.addToken("alice"))
	n.call(old, func(done func(error)) { old.RevokeToken("alice", done) })
	n.drop = nil
	n.Run(5 * time.Second)
	n.hasTokens("alice")
}

func TestAWithdrawalOutlastsTheDiskOfAReplicaThatLackedTheNextKey(t *testing.T) {
	n, _ := proposeNewKey(t)
	lone, key := n.replicas[0], n.config.NextKey
	n.kill(n.replicas[1:]...)
	n.wipe(lone)
	n.config.NextKey = nil
	n.start(lone)
	n.await(20*time.Second, "it to serve", lone.Serving)
	n.must(n.proposeAt(lone, nil))
	n.wipe(lone)
	n.config.NextKey = key
	n.start(n.replicas...)
	n.Run(15 * time.Second)
	if h, _, err := n.leader().Handover(); h != nil || err != nil {
		t.Errorf("the roster is proposed again: %+v, %v", h, err)
	}
}

// The replicas are stopped, and keep their disks. Another is set up from a backup that lacks the next key, and gives orders. Then the first are back.
func TestOrdersOfARebuildThatLackedTheNextKeyOutlastTheReturnOfTheOldReplicas(t *testing.T) {
	n, _ := proposeNewKey(t)
	old, listed, key := n.running(), n.config.Replicas, n.config.NextKey
	n.kill(old...)
	n.config.Rebuild, n.config.NextKey = true, nil
	other := n.newReplica()
	n.config.Replicas = append(slices.Clone(listed), other.peer)
	n.start(other)
	for i := range n.keys.Roster.Witnesses {
		n.Kill(core.Witness(n.keys.Roster, i))
		n.runWitness(n.keys, i, n.witnessDisks[i])
	}
	n.await(time.Minute, "the revocation", func() bool { n.Run(time.Second); return other.Serving() && n.revoke("alice") == nil })
	n.kill(other)
	n.config.Rebuild, n.config.NextKey, n.config.Replicas = false, key, listed
	n.start(old...)
	n.Run(20 * time.Second)
	n.hasTokens()
}
