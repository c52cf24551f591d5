package authority_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
)

// "halden roster withdraw" reaches a replica that has been cut off since before the proposal.
func TestBugACutOffReplicaConfirmsAWithdrawal(t *testing.T) {
	t.Parallel()
	long(t)
	for name, cutOff := range map[string]bool{"control: in touch": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			next, leader, asked := n.successor(n.keys.Authority), n.leader(), n.followers()[0]
			if cutOff {
				n.cut(asked)
			}
			n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
			n.Run(2 * time.Second)
			for _, i := range []int{0, 1, 3} {
				n.must(n.approve(leader, i, i, next.Roster))
			}
			n.Run(time.Minute)

			if err := n.call(asked, func(done func(error)) { asked.ProposeRoster(nil, done) }); errors.Is(err, authority.ErrUnavailable) {
				return // the client would go on to another replica
			} else {
				n.must(err)
			}
			n.drop = nil
			n.startWitness(next, 3)
			n.startWitness(next, 4)
			if n.Run(30 * time.Second); n.leader().Status().Generation != 1 {
				t.Error("the withdrawal was confirmed, and then the log was handed over to that roster, which cannot be taken back")
			}
		})
	}
}

// A token's secret is replaced while one replica is cut off. Then the new secret leaks too,
// and the operator revokes it at that replica, just as it comes back.
func TestBugARevocationIsConfirmedAndTheTokenStays(t *testing.T) {
	t.Parallel()
	for name, cutOff := range map[string]bool{"control: in touch": false, "cut off": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
			first, second := orders.Token{Name: "alice", Hash: [32]byte{1}}, orders.Token{Name: "alice", Hash: [32]byte{2}}
			leader, asked := n.leader(), n.followers()[0]
			n.must(n.call(asked, func(done func(error)) { asked.AddToken(first, done) }))
			if cutOff {
				n.cut(asked)
			}
			n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
			for range 10 {
				n.must(n.submit(leader, n.change("a")))
			}
			n.must(n.call(leader, func(done func(error)) { leader.AddToken(second, done) }))
			n.Run(time.Second)

			if err := n.call(asked, func(done func(error)) { asked.RevokeToken("alice", done); n.drop = nil }); errors.Is(err, authority.ErrUnavailable) {
				return // the client would ask again
			} else {
				n.must(err)
			}
			n.Run(10 * time.Second)
			if token, _ := n.leader().Bearer(second.Hash); token != nil {
				t.Error("the revocation was confirmed, and the token is valid all the same")
			}
		})
	}
}

// The replica that is asked is cut off while the last approval arrives at another. Its client tries again and again.
func TestAWithdrawalThatTheHandoverOvertookFails(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next, leader, asked := n.successor(n.keys.Authority), n.leader(), n.followers()[0]
	withdraw := func() error { return n.call(asked, func(done func(error)) { asked.ProposeRoster(nil, done) }) }
	n.must(n.call(leader, func(done func(error)) { leader.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.Run(2 * time.Second)
	n.cut(asked)
	for _, i := range []int{0, 1, 3} {
		n.must(n.approve(leader, i, i, next.Roster))
	}
	n.await(time.Minute, "the handover", func() bool { return leader.Status().Generation == 2 })
	if err := n.call(leader, func(done func(error)) { leader.ProposeRoster(nil, done) }); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("at once: %v", err)
	}
	n.drop = nil
	for range 2 {
		if n.Run(10 * time.Second); !errors.Is(withdraw(), authority.ErrConflict) {
			t.Error("it was not told that the roster has taken office")
		}
		n.kill(asked)
		n.start(asked)
	}
}
