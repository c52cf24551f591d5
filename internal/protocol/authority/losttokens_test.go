package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority/orders"
)

func TestBugATokenOutlastsTheDisksOfAllTheReplicas(t *testing.T) {
	n := newNetwork(t, 3)
	leader, token := n.leader(), orders.Token{Name: "alice", Hash: [32]byte{1}}
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.publishes(5, time.Minute)
	if found, _ := n.leader().Bearer(token.Hash); found == nil {
		t.Error("the token was confirmed, and is gone")
	}
}
