package authority_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// Only the leader has the key that the proposed roster names, so neither standby is able.
func TestALeaderThatCannotPublishGivesWayToOneThatLacksTheNextKey(t *testing.T) {
	t.Parallel()
	for name, hangs := range map[string]bool{"it is cut off from the witnesses": false, "its agent hangs": true} {
		t.Run(name, func(t *testing.T) {
			key := testnet.Must(cosign.GenerateAuthorityKey(rand.NewChaCha8([32]byte{}), testnet.Origin))
			n := newNetwork(t, 3, withRealKeys, withOutsideKeys, func(n *network) { n.config.NextKey = key })
			r := n.leader()
			n.config.NextKey = nil
			for _, standby := range n.followers() {
				n.kill(standby)
				n.start(standby)
				n.recovers()
			}
			n.must(n.proposeAt(r, n.successor(key).Roster))
			if n.Run(3 * time.Second); n.leader() != r {
				t.Fatal("the replica with the next key does not lead")
			}
			if r.signerDead = hangs; !hangs {
				n.drop = func(from, to core.Peer, _ wire.Message) bool {
					return from == r.peer && !to.IsReplica() || to == r.peer && !from.IsReplica()
				}
			}
			n.publishes(3, 8*time.Second)
			n.publishes(29, 30*time.Second)
			r.signerDead, n.drop = false, nil
			n.await(20*time.Second, "it to lead again", func() bool { return r.Status().Leading })
			n.publishes(3, 5*time.Second)
		})
	}
}

func TestTheLastReplicaThatSignsIsNotRemoved(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	r, standbys := n.leader(), n.followers()
	for _, standby := range standbys {
		standby.signerDead = true
	}
	n.Run(5 * time.Second)
	for _, s := range r.Replicas() {
		if s.Voter != s.Leader {
			t.Errorf("the leader says %+v", s)
		}
	}
	remove := func() error { return n.call(r, func(done func(error)) { r.RemoveReplica(r.Address(), done) }) }
	if err := remove(); !errors.Is(err, authority.ErrUnavailable) || len(r.Replicas()) != 3 {
		t.Fatalf("its removal gets: %v", err)
	}
	standbys[0].signerDead = false
	n.Run(5 * time.Second)
	n.must(remove())
	n.publishes(3, 10*time.Second)
}

// Every agent takes 600 ms, so no replica is able, and the log goes on slowly. Then the leader's signs no more.
func TestALeaderThatCannotSignGivesWayToOneThatSignsSlowly(t *testing.T) {
	n := newNetwork(t, 3, withOutsideKeys)
	for _, r := range n.replicas {
		r.signTime = 600 * time.Millisecond
	}
	n.Run(20 * time.Second)
	n.publishes(2, 15*time.Second)
	n.leader().signerDead = true
	n.publishes(4, 30*time.Second)
	for _, r := range n.replicas {
		r.signTime, r.signerDead = time.Millisecond, false
	}
	n.recovers()
}
