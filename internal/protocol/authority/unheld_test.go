package authority_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// servesOnlyOnceHeld lets the replicas hear all witnesses again, but at first no honest one gets a certificate.
func (n *network) servesOnlyOnceHeld(liar core.Peer, number uint64, lost func(wire.Message) bool) {
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		_, certificate := m.(*wire.Published)
		return lost(m) || !to.IsReplica() && to != liar && (certificate || from == liar)
	}
	for range 100 {
		for _, r := range n.running() {
			if r.CaughtUp() && r.head() >= number {
				n.t.Fatalf("%s serves it, and no honest witness holds it", r.peer)
			}
			r.Receive(liar, &wire.Published{Certificate: n.witnesses[liar].Ledger().Certificate()})
			n.Wake(r.peer)
		}
		n.Run(100 * time.Millisecond)
	}
	lost = func(wire.Message) bool { return false }
	n.Run(4 * time.Second)
	n.drop = nil
	n.await(10*time.Second, "it to be served", func() bool { return n.head() >= number })
	n.recovers()
}

func TestAClaimantServesALiarsCertificateOnlyOnceItIsHeld(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]int{"all restart": 2, "one goes on": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			followers := n.followers()[:restarts]
			liar, number := n.showOnlyALiar()
			n.kill(followers...)
			n.start(followers...)
			n.servesOnlyOnceHeld(liar, number, func(wire.Message) bool { return false })
		})
	}
}

// The leader gets no pieces. A liar has the certificate of the second statement that waits, as from an earlier leader.
func TestAStuckLeaderServesALiarsCertificateOnlyOnceItIsHeld(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(900 * time.Millisecond)
	liar, number := core.Witness(n.keys.Roster, 0), n.head()+2
	pieces := func(m wire.Message) bool {
		_, piece := m.(*wire.Piece)
		_, report := m.(*wire.Report)
		return piece || report
	}
	var stamp *cosign.Stamp
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Proposal); ok && p.Stamp.Number == number {
			stamp = &p.Stamp
		}
		return pieces(m)
	}
	n.Run(2 * time.Second)
	var all []cosign.Signature
	for _, w := range n.keys.Roster.Witnesses {
		all = append(all, fakebls.SignerOf(w).Sign(stamp.Message()))
	}
	aggregate := cosign.Aggregate{Signers: cosign.Set(nil).Complement(len(all)), Signature: testnet.Must(n.crypto().Add(all))}
	n.witnesses[liar].Receive(n.leader().peer, &wire.Published{Certificate: n.keys.Authority.Certify(n.keys.Roster, stamp, aggregate).Bytes()})
	n.servesOnlyOnceHeld(liar, number, pieces)
}

// A claimant with an old disk takes the liar's certificate and dies. The log settles without it, and then it returns.
func TestALiarsCertificateStaysHiddenWhenTheLeaderThatTookItReturns(t *testing.T) {
	n := newNetwork(t, 3)
	first, others := n.leader(), n.followers()
	rollBack := n.backUp(others...)
	n.publishes(3, 5*time.Second)
	liar, number := n.showOnlyALiar()
	rollBack()
	n.start(others...)
	hidden := func(from, to core.Peer, m wire.Message) bool {
		_, certificate := m.(*wire.Published)
		return !to.IsReplica() && to != liar && (certificate || from == liar)
	}
	n.await(10*time.Second, "the liar's certificate", func() bool { return n.head() == number })
	taker := others[slices.IndexFunc(others, func(r *replica) bool { return r.head() == number })]
	n.must(taker.Ledger().Sync())
	n.kill(taker)
	n.drop = func(from, to core.Peer, m wire.Message) bool { return from == liar || hidden(from, to, m) }
	n.start(first)
	n.await(20*time.Second, "a leader", n.allServe)
	n.start(taker)
	n.servesOnlyOnceHeld(liar, number, func(wire.Message) bool { return false })
}

// oldDisksLearnFromALiar leaves two replicas, which start from backups, with a head that only a liar holds.
func (n *network) oldDisksLearnFromALiar() ([]*replica, core.Peer, uint64) {
	others := n.followers()
	rollBack := n.backUp(others...)
	n.publishes(3, 5*time.Second)
	liar, number := n.showOnlyALiar()
	rollBack()
	n.start(others...)
	n.await(10*time.Second, "the liar's certificate", func() bool { return n.head() == number })
	return others, liar, number
}

// Nothing on a disk says that the head came from a liar, so a replica that starts vouches for none.
func TestALiarsCertificateInALedgerIsNotServedAfterARestart(t *testing.T) {
	n := newNetwork(t, 3)
	others, liar, number := n.oldDisksLearnFromALiar()
	for _, r := range others {
		n.must(r.Ledger().Sync())
	}
	n.kill(others...)
	n.start(others...)
	n.servesOnlyOnceHeld(liar, number, func(wire.Message) bool { return false })
}

// Witnesses leave out of their answers what their certificate covers, and a later leader's orders hide the claimant's own plan.
// Both leaders draft the same empty statement, each by itself.
func TestAClaimantFetchesACertifiedStatementThatOnlyItsHiddenPlanHas(t *testing.T) {
	n := newNetwork(t, 3)
	n.loss = 0
	n.untilPhase(500 * time.Millisecond)
	first, number := n.leader(), n.head()+1
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, proposal := m.(*wire.Proposal)
		return proposal && p.Stamp.Number > number || from == first.peer || to == first.peer
	}
	n.await(10*time.Second, "the next leader to publish", func() bool { return n.head() == number })
	n.Run(3 * time.Second)
	n.kill(n.replicas...)

	n.start(first)
	n.drop = nil
	n.await(20*time.Second, "the first leader to go on", func() bool { return first.head() > number })
}

// F2802: somebody with the key has a rival of the leader's draft certified, under no ballot. Every plan has the draft.
func TestReplicasGoOnFromACertifiedRivalOfTheirDraft(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
	n.untilPhase(700 * time.Millisecond)
	leader := n.leader()
	rival := testnet.Must(leader.Ledger().Head().Next(nil, nil, nil))
	n.silenceWitnesses()
	n.offer(leader, n.change("a"))
	n.untilPhase(300 * time.Millisecond)

	stamp := &cosign.Stamp{Checkpoint: rival.Checkpoint, Statement: cosign.LeafHash(rival.Bytes), Roster: n.keys.Roster.ID(), Time: n.Now().UnixMilli()}
	copy(stamp.Signature[:], n.stolenSignature(n.keys.Roster, stamp.Signed()))
	var all []cosign.Signature
	for _, w := range n.keys.Roster.Witnesses {
		all = append(all, fakebls.SignerOf(w).Sign(stamp.Message()))
	}
	aggregate := cosign.Aggregate{Signers: cosign.Set(nil).Complement(len(all)), Signature: testnet.Must(n.crypto().Add(all))}
	certificate := n.keys.Authority.Certify(n.keys.Roster, stamp, aggregate).Bytes()
	for i := range n.keys.Roster.Witnesses {
		w := core.Witness(n.keys.Roster, i)
		for _, m := range []wire.Message{&wire.Proposal{Stamp: *stamp, Statement: rival.Bytes}, &wire.Published{Certificate: certificate, Hold: true}} {
			n.witnesses[w].Receive(leader.peer, m)
			n.Wake(w)
			n.Run(10 * time.Millisecond)
		}
	}
	n.drop = nil
	n.publishes(4, 10*time.Second)
	n.recovers()
}

// F3804: only a liar gets the first certificate, and the second.
// A replica that has been away then finds no leader, and takes one after the other from the liar.
func TestAReplicaHasTheCertificateBeforeALiarsHeldToo(t *testing.T) {
	n := newNetwork(t, 3)
	n.awaitVersion8()
	away := n.followers()[0]
	n.kill(away)
	n.untilPhase(700 * time.Millisecond)
	liar, first := core.Witness(n.keys.Roster, 0), n.head()+1
	n.loss = 0
	var second []byte
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if is[*wire.Claim](m) || is[*wire.Summons](m) {
			return true
		}
		if p, ok := m.(*wire.Published); ok && second == nil && testnet.Must(cosign.PeekCheckpoint(p.Certificate)).Number > first {
			second = p.Certificate
		}
		if p, ok := m.(*wire.Published); ok && bytes.Equal(p.Certificate, second) {
			return from != away.peer
		}
		if to.IsReplica() || to == liar {
			return false
		}
		switch m.(type) {
		case *wire.Published, *wire.Entries, *wire.Certificates, *wire.Pending, *wire.Anchor:
			return true
		}
		return false
	}
	n.await(2*time.Second, "the second certificate", func() bool { return second != nil })
	n.kill(n.leader())
	n.Run(time.Second)
	n.start(away)
	n.await(10*time.Second, "the replica to catch up", func() bool { return away.head() >= first })
	n.witnesses[liar].Receive(away.peer, &wire.Published{Certificate: second})
	n.Wake(liar)
	n.await(10*time.Second, "it to be served", func() bool {
		away.Receive(liar, &wire.Published{Certificate: second})
		n.Wake(away.peer)
		return away.Held() > first
	})
	for name, w := range n.witnesses {
		if _, err := w.Ledger().CertificateAt(first); err != nil && w.Ledger().Head().Number > first {
			t.Errorf("%s holds the second certificate, and not the first", name)
		}
	}
	n.drop = nil
}
