package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/testkit/testnet"
)

// F2552: of two adds, one gives its TTL. Only the next leader fills in the other's, since a removal before them has ended with the queue.
func TestNoSumIsGivenThatThePublishedChangeWouldNotAnswer(t *testing.T) {
	n := newNetwork(t, 3)
	leader := n.leader()
	n.must(n.confirm(leader, parseChange("first", "add a7.test. 86400 NS a.example.")))
	n.holdBatch()
	n.must(n.offerWith(leader, nil, parseChange("removal", "remove a7.test. NS")))
	add := openChange("add", "add a7.test. NS b.example.\nadd b.test. NS b.example.")
	add.Edits[1].Records[0].TTL = 60
	s := testnet.Must(authority.NewSubmission(core.Work{}, add, false))
	s.Early = true
	answer := n.call(leader, func(done func(error)) { leader.Take(s, done) })
	n.kill(leader)
	n.drop = nil
	n.awaitPublished(n.acked[1], 20*time.Second)
	n.acked = append(n.acked, parseChange("add", "add a7.test. 86400 NS b.example.\nadd b.test. 60 NS b.example."))
	n.must(n.confirm(n.leader(), add))
	if answer == authority.ErrPending && n.leader().Supplanted(add.ID, s.Sum()) {
		t.Error("it was said to be queued, and is denied by its sum")
	}
}
