package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/lab/fakebls"
)

func TestThePanelSuitsEveryThreshold(t *testing.T) {
	for _, size := range []int{101, 400, 401, 500, 2000, 10000} {
		for threshold := size/2 + 1; threshold <= size; threshold += size / 100 {
			roster := &cosign.Roster{Witnesses: make([]cosign.Witness, size), Threshold: threshold}
			panel, needed := paxos.CheckPanel(roster)
			liars, wide := 2*threshold-size-1, paxos.Wide(roster)
			if p := drawsAtLeast(needed, panel, max(min(size/4, liars)+size-threshold, liars+size-wide), size); p > 5e-6 {
				t.Fatalf("with %d of %d, a claim misses a draft on %d of %d with probability %g", threshold, size, needed, panel, p)
			}
			if wide > max(threshold, size-size*15/100) || needed*size > panel*threshold {
				t.Fatalf("with %d of %d, an order needs %d, and a draft %d of %d", threshold, size, wide, needed, panel)
			}
		}
	}
}

func TestHalfOfTheWitnessesLodgeNothingUnderABareMajority(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(401, 201) })
	n.untilPhase(500 * time.Millisecond)
	stamped := len(n.stamped)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return n.seated(from, 200, 401) || n.seated(to, 200, 401)
	}
	if n.Run(15 * time.Second); len(n.stamped) > stamped {
		t.Error("a statement is stamped, of which the other 201 know nothing")
	}
}

func TestALoneReplicaConfirmsOrdersUnderAHighThreshold(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, func(n *network) { n.keys = fakebls.NewNetwork(101, 81) })
	for i := range 15 {
		n.Kill(core.Witness(n.keys.Roster, i))
	}
	n.kill(n.followers()...)
	n.publishes(5, 15*time.Second)
	n.must(n.addToken("alice"))
}

// Of 120 witnesses, 40 lie, where signing survives 47. The draft reaches them and 27 others, who are enough for a check.
func TestAThirdOfTheWitnessesHideNoStampFromAnEmptyReplica(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.keys = fakebls.NewNetwork(120, 84) })
	n.untilPhase(500 * time.Millisecond)
	r, stamped := n.replicas[0], len(n.stamped)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return n.seated(to, 67, 120) || isA[*wire.Proposal](m) }
	r.Submit(parseChange("small", "add x.test. 60 TXT x"), func(error) {})
	n.RunUntil(2*time.Second, func() bool { return len(n.stamped) > stamped })
	n.wipe(r)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Promise); ok && n.seated(from, 0, 40) {
			p.Drafts, p.Stamped = nil, nil
		}
		return n.seated(from, 40, 67) || n.seated(to, 40, 67)
	}
	n.start(r)
	n.Run(10 * time.Second) // the network fails the test at a second stamp
	n.publishes(3, 5*time.Second)
	n.unaudited = true
}
