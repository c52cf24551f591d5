package authority_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
)

// checkRepeatedOrder asks a follower for what has been undone at the leader: once while it is in touch, which is the
// control, and once when it has been cut off for a minute. If it says yes, that must hold when it is back.
func checkRepeatedOrder(t *testing.T, control error, options []func(*network), play func(n *network) (do, undo func(*replica, func(error)), holds func() bool)) {
	for name, cut := range map[string]bool{"control": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, options...)
			leader, away := n.leader(), n.followers()[0]
			do, undo, holds := play(n)
			n.must(n.call(leader, func(done func(error)) { do(leader, done) }))
			if n.Run(5 * time.Second); cut {
				n.cut(away)
			}
			n.must(n.call(leader, func(done func(error)) { undo(leader, done) }))
			n.Run(time.Minute)
			err := n.call(away, func(done func(error)) { do(away, done) })
			n.drop = nil
			if n.Run(20 * time.Second); !cut && !errors.Is(err, control) || inEffect(err) == nil && !holds() {
				t.Errorf("the answer was %v, and the request is in effect: %v", err, holds())
			}
		})
	}
}

func TestBugATokenThatIsAddedAtACutOffReplicaExists(t *testing.T) {
	t.Parallel()
	checkRepeatedOrder(t, authority.ErrConflict, nil, func(n *network) (do, undo func(*replica, func(error)), holds func() bool) {
		token := orders.Token{Name: "alice", Hash: [32]byte{1}}
		return func(r *replica, done func(error)) { r.AddToken(token, done) },
			func(r *replica, done func(error)) { r.RevokeToken(token.Name, done) },
			func() bool { found, _ := n.leader().Bearer(token.Hash); return found != nil }
	})
}

func TestBugAReplicaThatIsAddedAtACutOffReplicaIsListed(t *testing.T) {
	t.Parallel()
	checkRepeatedOrder(t, nil, nil, func(n *network) (do, undo func(*replica, func(error)), holds func() bool) {
		return func(r *replica, done func(error)) { r.AddReplica("fourth", done) },
			func(r *replica, done func(error)) { r.RemoveReplica("fourth", done) },
			func() bool {
				return slices.ContainsFunc(n.leader().Replicas(), func(r authority.ReplicaInfo) bool { return r.Address == "fourth" })
			}
	})
}

func TestBugARosterThatIsProposedAtACutOffReplicaIsProposed(t *testing.T) {
	t.Parallel()
	long(t)
	checkRepeatedOrder(t, nil, []func(*network){withRealKeys}, func(n *network) (do, undo func(*replica, func(error)), holds func() bool) {
		next := n.successor(n.keys.Authority).Roster
		return func(r *replica, done func(error)) { r.ProposeRoster(next, done) },
			func(r *replica, done func(error)) { r.ProposeRoster(nil, done) },
			func() bool { h, _, _ := n.leader().Handover(); return h != nil }
	})
}
