package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/orders"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// F5008. A batch is queued, and cannot reach the witnesses. Another sender's change to one of its names waits behind it.
func TestARevokedTokensQueuedChangeIsNotPublished(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) { newNetwork(t, replicas).revokeWithAQueuedBatch() })
	}
}

func (n *network) revokeWithAQueuedBatch() {
	t, leader, standby := n.t, n.leader(), n.replicas[len(n.replicas)-1]
	token := orders.Token{Name: "stolen", Hash: [32]byte{1}}
	n.must(n.call(leader, func(done func(error)) { leader.AddToken(token, done) }))
	n.drop = func(from, _ core.Peer, m wire.Message) bool { return is[*wire.Have](m) && !from.IsReplica() }
	batch, behind := n.largeChange("a"), n.change("a0")
	s := testnet.Must(authority.NewSubmission(core.Work{}, batch, false))
	s.SentWith(&token)
	s.Early = true
	if err := n.call(leader, func(done func(error)) { leader.Take(s, done) }); err != authority.ErrPending {
		t.Fatal(err)
	}
	outcome := authority.ErrPending
	standby.Submit(behind, func(err error) { outcome = err })
	n.Wake(standby.peer)
	n.await(time.Second, "both to be queued", func() bool { return leader.Status().Backlog == 2 })

	n.must(n.revoke("stolen"))
	n.drop = nil
	n.publishes(6, 10*time.Second)
	n.must(n.expect(behind, outcome))
	for _, r := range n.replicas {
		if !n.denies(r, batch) {
			t.Errorf("%s knows of the batch, with the number %d", r.peer, n.numberOf(batch))
		}
	}
}
