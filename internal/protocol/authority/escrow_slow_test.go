package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// approveSlowSuccessor has a roster approved whose newcomers' word on escrows comes so much later.
func (n *network) approveSlowSuccessor(delay time.Duration) {
	next, r := n.successor(n.keys.Authority), n.leader()
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, trip := n.path(from, to, m)
		if _, listed := n.keys.Roster.Index(string(from)); !listed && !from.IsReplica() {
			if _, ok := m.(*wire.Escrowed); ok {
				trip += delay
			}
		}
		return m, trip
	}
	for i := range 3 {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.startWitness(next, 3)
	n.startWitness(next, 4)
}

func TestAStreamOfOrdersHoldsUpNoHandoverAtAnyIntervalOrDistance(t *testing.T) {
	long(t)
	t.Parallel()
	for _, c := range []struct{ interval, delay time.Duration }{{5 * time.Second, 600 * time.Millisecond}, {time.Second, 7 * time.Second}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys, func(n *network) {
				n.config.Interval, n.loss = c.interval, 0
				n.meddle = func() { n.Run(3 * c.interval) }
			})
			n.approveSlowSuccessor(c.delay)
			r := n.leader()
			for i := 0; r.Status().Generation == 1; i++ {
				if i == 200 {
					t.Fatal("after 50 s the handover still waits")
				}
				r.AddToken(tokenOf(fmt.Sprint("t", i)), func(error) {})
				n.Wake(r.peer)
				n.Run(250 * time.Millisecond)
			}
			n.config.Interval, n.Path = time.Second, n.path // for the audit
			n.kill(n.replicas...)
			n.start(n.replicas...)
		})
	}
}

func TestANextRosterThatKeepsNoEscrowHoldsUpOrdersOnlyOnce(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.loss = 0 })
	n.approveSlowSuccessor(time.Hour)
	var waited time.Duration
	for i := range 20 {
		n.Run(time.Second)
		start := n.Now()
		n.must(n.addToken(fmt.Sprint("t", i)))
		waited += max(0, n.Now().Sub(start)-time.Second)
	}
	if waited > 4*time.Second || n.leader().Status().Generation != 1 {
		t.Errorf("orders waited for %v, and the generation is %d", waited, n.leader().Status().Generation)
	}
}

// The approvals have come one by one, in no order.
func TestANewLeadersFirstEscrowKeepsThePagesThatTheWitnessesHave(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	const witnesses, threshold, approvals = 160, 150, 140
	for _, event := range []string{"failover", "rebuild"} {
		t.Run(event, func(t *testing.T) {
			keys := fakebls.NewNetwork(witnesses, threshold)
			n := newNetwork(t, 3, func(n *network) { n.keys, n.loss = keys, 0 })
			next := testnet.Must(keys.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, keys.Authority.Verifier(), threshold, keys.Roster.Listings()[1:])))
			r := n.leader()
			n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
			for _, i := range n.Rand.Perm(witnesses)[:approvals] {
				w := keys.Roster.Witnesses[i]
				r.Approve(w.Name, fakebls.SignerOf(w).Sign(cosign.ApprovalMessage(keys.Roster.ID(), next.ID())), func(error) {})
				n.Wake(r.peer)
				n.Run(20 * time.Millisecond)
			}
			n.Run(3 * time.Second)

			fetched, claimed, keepers := 0, wire.Ballot{}, map[core.Peer]bool{}
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				if c, ok := m.(*wire.Chunk); ok && !to.IsReplica() {
					fetched += len(c.Data)
				} else if c, ok := m.(*wire.Claim); ok {
					claimed = c.Ballot
				} else if e, ok := m.(*wire.Escrowed); ok && e.Rank.Ballot == claimed {
					keepers[from] = true
				}
				return false
			}
			if event == "rebuild" {
				n.rebuild()
			} else {
				n.kill(r)
				n.start(r)
			}
			n.recovers()
			n.await(10*time.Second, "the new leader's escrow", func() bool { return len(keepers) >= threshold })
			if fetched > 0 {
				t.Errorf("each witness has fetched %d bytes", fetched/witnesses)
			}
		})
	}
}
