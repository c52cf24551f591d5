package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// A leader takes a batch while it is alone. The standbys return, and get its digest before the batch.
func TestABatchIsSaidToWaitOnlyOnceMostHaveAllOfIt(t *testing.T) {
	n := newNetwork(t, 3)
	leader, standbys := n.leader(), n.followers()
	for _, r := range standbys {
		n.kill(r)
		n.Run(10 * time.Second)
	}
	withheld := true
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && (withheld || !to.IsReplica()) }
	c := n.largeChange("a")
	waits := func() bool {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.Early = true
		return n.call(leader, func(done func(error)) { leader.Take(s, done) }) == authority.ErrPending
	}
	if waits() {
		t.Error("a leader alone says that it waits")
	}
	n.start(standbys...)
	n.Run(5 * time.Second)
	if waits() {
		t.Error("it is said to wait, and only the leader has it")
	}
	if withheld = false; !waits() {
		t.Fatal("it is not said to wait, though the standbys can have it")
	}
	n.kill(leader)
	n.drop, n.acked = nil, append(n.acked, c)
	n.await(20*time.Second, "the standbys to publish it", func() bool { number, _ := standbys[0].Receipt(c.ID); return number != 0 })
}
