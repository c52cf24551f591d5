package authority_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/fsm"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// lag keeps the replicated log from r. It hears all else, and so goes on serving.
func (n *network) lag(r *replica) {
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, raft := m.(*wire.Raft)
		return raft && to == r.peer
	}
}

func TestAnOrderAtAReplicaThatServesAndLagsIsNotJudgedByItsOldState(t *testing.T) {
	token := fsm.Token{Name: "alice", Hash: [32]byte{1}}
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
			n.must(set(behind, add))
		})
	}
}

func TestALateCopyOfAnOrderDoesNotUndoALaterOne(t *testing.T) {
	n := newNetwork(t, 3)
	leader, sent := n.leader(), n.Now()
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(fsm.Token{Name: "alice", Hash: [32]byte{1}}, done) }))
	n.must(n.call(leader, func(done func(error)) { leader.RevokeToken("alice", done) }))
	n.Run(time.Second)
	for _, r := range n.replicas {
		if err := r.AdmitsOrder(n.Now().Sub(sent)); !errors.Is(err, authority.ErrUnavailable) {
			t.Errorf("%s: %v", r.peer, err)
		}
		n.must(r.AdmitsOrder(100 * time.Millisecond))
	}
}
