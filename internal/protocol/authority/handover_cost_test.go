package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// proposeWithoutTheFirst has a roster proposed that lacks the first witness.
func (n *network) proposeWithoutTheFirst() *cosign.Roster {
	r, old := n.leader(), n.keys.Roster
	next := testnet.Must(old.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority, old.Threshold-1, old.Listings()[1:])))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	return next
}

// sendApproval waits for no answer.
func (n *network) sendApproval(witness int, next *cosign.Roster) {
	r, old := n.leader(), n.keys.Roster
	r.Approve(old.Witnesses[witness].Name, n.keys.Keys[witness].Sign(cosign.ApprovalMessage(old.ID(), next.ID())), func(error) {})
	n.Wake(r.peer)
}

func TestTheStatementAfterAHandover(t *testing.T) {
	for name, c := range map[string]struct{ hasChanges, leaderDies, claimIsSlow, ofVersion7 bool }{
		"has changes": {hasChanges: true},
		"is empty from a later leader, since the last may have stamped it so": {leaderDies: true},
		"is empty if the claim is slow":                                       {claimIsSlow: true},
		"is empty while a replica may run an older release":                   {ofVersion7: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(8, 6) })
			if !c.ofVersion7 {
				n.awaitVersion8()
			}
			next, standby := n.proposeWithoutTheFirst(), n.followers()[0]
			leader := n.leader()
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				_, isClaim := m.(*wire.Claim)
				_, isCarried := m.(*wire.PassClaim)
				return c.claimIsSlow && (isClaim || isCarried) && leader.Ledger().Head().Statement.Handover != nil
			}
			for i := range 6 {
				n.sendApproval(i, next)
			}
			n.await(10*time.Second, "the handover", n.hasHandedOver)
			handover, change := n.head(), n.change("a")
			if c.leaderDies {
				n.kill(leader)
			}
			standby.offer(change, func(error) {})
			n.Wake(standby.peer)
			n.await(2500*time.Millisecond, "the next statement", func() bool { return n.head() > handover })
			n.insist(change)
			if number := n.awaitPublished(change, 10*time.Second); (number == handover+1) != c.hasChanges {
				t.Errorf("the handover is statement %d, and the change is in %d", handover, number)
			}
		})
	}
}

// Until version 9 is in use, some witnesses may refuse the longer message.
func TestWitnessesNeedNotFetchAnOrder(t *testing.T) {
	for version, wait := range map[int]time.Duration{7: 0, 9: 10 * time.Second} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			n := newNetwork(t, 1)
			n.Run(wait)
			wants := 0
			n.drop = func(_, _ core.Peer, m wire.Message) bool {
				if _, is := m.(*wire.Want); is {
					wants++
				}
				return false
			}
			n.must(n.addToken("a"))
			if inUse := n.leader().Status().Version; inUse != version || (wants == 0) != (version == 9) {
				t.Errorf("under version %d the witnesses asked %d times", inUse, wants)
			}
		})
	}
}

func TestReplicasStoreApprovalsOnceForEachWrite(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(100, 70) })
	next := n.proposeWithoutTheFirst()
	files, writes := map[cosign.Digest]bool{}, map[uint64]bool{}
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		switch m := m.(type) {
		case *wire.Plan:
			files[m.Orders] = true
		case *wire.Escrow:
			writes[m.Label.Serial] = true
		}
		return false
	}
	for i := range 60 {
		n.sendApproval(i, next)
		n.Run(20 * time.Millisecond)
	}
	if len(writes) < 2 || len(files) > 3*len(writes) {
		t.Errorf("%d files for %d writes", len(files), len(writes))
	}
}

// F3801: between its two ballots another leader may have drafted and lodged the same handover, and may stamp an empty statement after it.
func TestALeaderThatClaimsAgainBeforeItsHandoverIsLodgedPutsNoChangeAfterIt(t *testing.T) {
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(8, 6) })
	n.awaitVersion8()
	next, leader := n.proposeWithoutTheFirst(), n.leader()
	term, led := leader.Status().Term, leader.Status().Counters.TermsLed
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		return is[*wire.Lodge](m) && leader.HandoverIssued() && leader.Status().Term == term
	}
	for i := range 6 {
		n.sendApproval(i, next)
	}
	n.await(10*time.Second, "the handover's draft", leader.HandoverIssued)
	n.kill(n.followers()...)
	n.await(10*time.Second, "the handover", n.hasHandedOver)
	handover, change := n.head(), n.change("a")
	leader.offer(change, func(error) {})
	n.Wake(leader.peer)
	n.insist(change)
	if number := n.awaitPublished(change, 10*time.Second); number == handover+1 {
		t.Errorf("the change is in statement %d, just after the handover", number)
	}
	if leader.Status().Counters.TermsLed != led {
		t.Error("it has stepped down meanwhile")
	}
}

func (n *network) awaitVersion8() {
	n.await(20*time.Second, "version 8", func() bool { return n.leader().Status().Version >= 8 })
}

// F5533: it asked everyone itself for two statements, beside its claim and its orders.
func TestALeaderKeepsItsTreeAcrossAHandover(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys, func(n *network) { n.keys = testnet.New(110, 77) })
	n.await(20*time.Second, "a delivery", func() bool { return n.leader().View().Counters.Deliveries > 1 })
	next := n.proposeWithoutTheFirst()
	for i := range 77 {
		n.sendApproval(i, next)
	}
	n.await(20*time.Second, "the handover", n.hasHandedOver)
	asks := 0
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Lodge, *wire.Proposal:
			if from.IsReplica() {
				asks++
			}
		}
		return false
	}
	n.publishes(2, 3*time.Second)
	if asks > 110 {
		t.Errorf("the leader has asked %d times itself for two statements", asks)
	}
}
