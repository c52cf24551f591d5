package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lag keeps the leader's plans and feed from r. It hears all else, and so goes on serving.
func (n *network) lag(r *replica) {
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, beat := m.(*wire.Beat)
		return replicates(m) && !beat && to == r.peer
	}
}

func TestAnOrderAtAReplicaThatServesAndLagsIsNotJudgedByItsOldState(t *testing.T) {
	t.Parallel()
	token := orders.Token{Name: "alice", Hash: [32]byte{1}}
	for name, add := range map[string]bool{"add": true, "revoke": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, behind := n.leader(), n.followers()[0]
			set := func(r *replica, add bool) error {
				return inEffect(n.call(r, func(done func(error)) {
					if add {
						r.AddToken(token, done)
					} else {
						r.RevokeToken(token.Name, done)
					}
				}))
			}
			n.must(set(behind, add))
			n.lag(behind)
			n.must(set(leader, !add))
			if !behind.Serving() {
				t.Fatal("it does not serve")
			}
			n.drop = nil
			err := set(behind, add)
			n.Run(5 * time.Second)
			if found, _ := n.leader().Bearer(token.Hash); err == nil && (found != nil) != add {
				t.Error("it was confirmed, and is not in effect")
			}
			if err := set(behind, add); add && !errors.Is(err, authority.ErrConflict) || !add && err != nil {
				t.Errorf("the repeat gets: %v", err)
			}
		})
	}
}

func TestALateCopyOfAnOrderDoesNotUndoALaterOne(t *testing.T) {
	n := newNetwork(t, 3)
	leader, sent := n.leader(), n.Now()
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(orders.Token{Name: "alice", Hash: [32]byte{1}}, done) }))
	n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
	n.Run(time.Second)
	for _, r := range n.replicas {
		if err := r.AdmitsOrder(n.Now().Sub(sent)); !errors.Is(err, authority.ErrUnavailable) {
			t.Errorf("%s: %v", r.peer, err)
		}
		n.must(r.AdmitsOrder(100 * time.Millisecond))
	}
}

func TestALateCopyOfAnOrderIsRefusedWhateverTheReplicasLose(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(n *network, restore func()){
		"a restart":        func(n *network, _ func()) { n.restartFromTheState() },
		"an empty disk":    func(n *network, _ func()) { r := n.followers()[0]; n.wipe(r); n.start(r) },
		"old disks":        func(_ *network, restore func()) { restore() },
		"all disks, twice": func(n *network, _ func()) { n.rebuild(); n.rebuild() },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			sent := n.Now()
			before := n.backUpAll()
			n.must(n.addToken("ops"))
			n.must(n.revoke("ops"))
			fault(n, func() { n.restoreAll(before) })
			for range 100 {
				for _, r := range n.running() {
					if err := r.AdmitsOrder(n.Now().Sub(sent)); !errors.Is(err, authority.ErrUnavailable) {
						t.Fatalf("%s, of an order from before its reversal: %v", r.peer, err)
					}
				}
				n.Run(200 * time.Millisecond)
			}
			n.must(n.leader().AdmitsOrder(100 * time.Millisecond))
		})
	}
}

// The leader does not hear of the new disk, so without the replica that leaves it is alone in its set.
func TestTheLogGoesOnAfterARemovalBesideALostDisk(t *testing.T) {
	n := newNetwork(t, 3)
	leader, lost, other := n.leader(), n.followers()[0], n.followers()[1]
	n.wipe(lost)
	n.start(lost)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == lost.peer && to == leader.peer }
	n.Run(2 * time.Second)
	n.must(n.call(other, func(done func(error)) { other.RemoveReplica(other.Address(), done) }))
	n.kill(other)
	n.publishes(3, 10*time.Second)
	n.drop = nil
	n.publishes(3, 10*time.Second)
}

// Twice a replica comes back with an old disk, and takes an order while another is silent.
// If the second ballot were behind the first, the replica that was silent would overrule all that came since.
func TestABallotAfterAnOldDiskIsAheadOfOneThatNobodyRemembers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeeded(t, seed, 3)
		r, old := n.replicas[0], n.replicas[0].disk.Clone()
		for i, silent := range n.replicas[1:] {
			n.untilPhase(700 * time.Millisecond)
			n.kill(r)
			r.disk = old.Clone()
			n.cut(silent)
			n.start(r)
			n.publishes(4, 15*time.Second)
			n.must(n.call(r, func(done func(error)) { r.AddToken(tokenOf(fmt.Sprint("t", i)), done) }))
		}
		n.kill(r)
		n.drop = nil
		n.hasTokens("t0", "t1")
	}
}

// revokeAfterARemoval removes a replica, which runs on. Then another comes back with a disk from before
// that, while the third is silent. The two are a majority of the replicas that the old disk knows.
func revokeAfterARemoval(t *testing.T, hearsOfIt bool) {
	n := newNetwork(t, 3)
	r, stays, removed := n.leader(), n.followers()[0], n.followers()[1]
	n.must(n.call(r, func(done func(error)) { r.AddToken(orders.Token{Name: "alice", Hash: [32]byte{1}}, done) }))
	old := r.disk.Clone()
	n.drop = func(_, to core.Peer, _ wire.Message) bool {
		return to == removed.peer && (!hearsOfIt || !removed.lists(removed))
	}
	n.must(n.call(r, func(done func(error)) { r.RemoveReplica(string(removed.peer[1:]), done) }))
	n.must(n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }))
	n.untilPhase(700 * time.Millisecond)
	n.kill(r)
	r.disk = old
	n.start(r)
	n.cut(stays)
	n.Run(10 * time.Second)
	n.drop = nil
	n.Run(10 * time.Second)
	if token, _ := n.leader().Bearer([32]byte{1}); token != nil {
		t.Error("the revocation was confirmed, and the token works again")
	}
}

func TestAnOrderOutlastsAnOldDiskAndAReplicaThatKnowsOfItsRemoval(t *testing.T) {
	revokeAfterARemoval(t, true)
}

func TestBugAnOrderOutlastsAnOldDiskAndAReplicaThatDoesNotKnowOfItsRemoval(t *testing.T) {
	revokeAfterARemoval(t, false)
}

// A fourth replica joins while one of three is away. With an old disk, that one is a majority of the three that it knows.
func TestBugAnOrderOutlastsAnOldDiskAndAVoterThatHasNotHeardOfANewcomer(t *testing.T) {
	n := newNetwork(t, 3)
	r, away, down, fresh := n.leader(), n.followers()[0], n.followers()[1], n.newReplica()
	n.must(n.call(r, func(done func(error)) { r.AddToken(orders.Token{Name: "alice", Hash: [32]byte{1}}, done) }))
	old := r.disk.Clone()
	n.cut(away)
	n.config.Replicas = append(slices.Clone(n.config.Replicas), fresh.peer)
	n.start(fresh)
	n.must(n.call(r, func(done func(error)) { r.AddReplica(string(fresh.peer[1:]), done) }))
	n.must(n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }))
	n.untilPhase(700 * time.Millisecond)
	n.kill(r, down)
	r.disk, n.drop = old, nil
	n.start(r)
	n.Run(20 * time.Second)
	n.start(down)
	n.Run(10 * time.Second)
	if token, _ := n.leader().Bearer([32]byte{1}); token != nil {
		t.Error("the revocation was confirmed, and the token works again")
	}
}
