package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/orders"
)

// An operator's order may fail. One that is confirmed must have been carried out, and must stay so.

func TestBugARevocationIsLostWithOneOldDisk(t *testing.T) {
	t.Parallel()
	for _, rolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rolled back ", rolledBack), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, has, lacks := n.leader(), n.followers()[0], n.followers()[1]
			token := orders.Token{Name: "alice", Hash: [32]byte{1}}
			n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
			n.publishes(2, 5*time.Second)

			n.untilPhase(400 * time.Millisecond)
			old := leader.disk.Clone()
			n.cut(lacks)
			n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
			if n.kill(leader); rolledBack {
				leader.disk = old
			}
			n.start(leader)
			n.cut(has)
			n.Run(8 * time.Second)
			n.drop = nil
			n.recovers()
			for _, r := range n.replicas {
				if alive, _ := r.Bearer(token.Hash); alive != nil {
					t.Errorf("%s takes the token whose revocation was confirmed", r.peer)
				}
			}
		})
	}
}

func TestBugARevocationIsConfirmedByAnEarlierOne(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off ", cut), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, behind := n.leader(), n.followers()[0]
			first, second := orders.Token{Name: "alice", Hash: [32]byte{1}}, orders.Token{Name: "alice", Hash: [32]byte{2}}
			n.must(n.call(behind, func(done func(error)) { behind.AddToken(first, done) }))
			if cut {
				n.cut(behind)
			}
			n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
			for i := range 60 { // so that catching up takes more than one message
				var names []string
				for j := range 50 {
					names = append(names, fmt.Sprint("n", i, "-", j))
				}
				n.commit(leader, n.change(names...))
			}
			n.must(n.call(leader, func(done func(error)) { leader.AddToken(second, done) }))
			n.Run(100 * time.Millisecond)

			err := n.call(behind, func(done func(error)) { behind.RevokeToken("alice", done); n.drop = nil })
			n.publishes(10, 20*time.Second)
			if alive, _ := n.leader().Bearer(second.Hash); err == nil && alive != nil {
				t.Error("the revocation was confirmed, and the token is still taken")
			}
		})
	}
}

func TestBugALaggingReplicaConfirmsAWithdrawal(t *testing.T) {
	t.Parallel()
	for _, cut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off ", cut), func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			leader, behind, next := n.leader(), n.followers()[0], n.successor(n.keys.Authority).Roster
			propose := func(r *replica, roster *cosign.Roster) error {
				return n.call(r, func(done func(error)) { r.ProposeRoster(roster, done) })
			}
			if cut {
				n.cut(behind)
			}
			n.must(propose(leader, next))
			n.Run(10 * time.Second)

			err := propose(behind, nil)
			n.drop = nil
			n.recovers()
			if err == nil && n.approve(n.leader(), 0, 0, next) == nil {
				t.Error("the withdrawal was confirmed, and the roster still gathers approvals")
			}
		})
	}
}

func TestBugACutOffReplicaConfirmsARemoval(t *testing.T) {
	t.Parallel()
	const newcomer = "192.0.2.9:7400"
	for _, cut := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off ", cut), func(t *testing.T) {
			n := newNetwork(t, 3)
			leader, behind := n.leader(), n.followers()[0]
			if cut {
				n.cut(behind)
			}
			n.must(n.call(leader, func(done func(error)) { leader.AddReplica(newcomer, done) }))
			n.Run(10 * time.Second)

			err := n.call(behind, func(done func(error)) { behind.RemoveReplica(newcomer, done) })
			n.drop = nil
			n.recovers()
			for _, r := range n.leader().Replicas() {
				if err == nil && r.Address == newcomer {
					t.Error("the removal was confirmed, and the replica is still listed")
				}
			}
		})
	}
}

// A leader that wakes from a pause knows nothing of what its successor has done. With
// sure, a token that it lacks gets 401; and the same two facts turn a missing receipt into 404.
func TestBugAWokenLeaderIsSureOfWhatItLacks(t *testing.T) {
	n := newNetwork(t, 3)
	old, token := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
	n.publishes(2, 5*time.Second)
	old.paused = true
	n.publishes(3, 10*time.Second)
	leader := n.leader()
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
	n.publishes(20, 30*time.Second)

	// A request that waited in its socket is answered before the replica's next step.
	if known, sure := old.Bearer(token.Hash); known == nil && sure {
		t.Error("it is sure that there is no such token, 20 s after that was added")
	}
	n.resume(old)
	n.recovers()
}

func TestBugACutOffReplicaGoesOnServing(t *testing.T) {
	n := newNetwork(t, 3)
	behind := n.followers()[0]
	n.cut(behind)
	n.publishes(120, 150*time.Second)
	if behind.Serving() {
		t.Errorf("it is ready, and gives %d as the head and 404 beyond it, while the log is at %d", behind.head(), n.head())
	}
	n.drop = nil
	n.recovers()
}
