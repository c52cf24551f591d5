package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The only signer of a forgotten statement reports it, and neither encloses nor gives its changes.
// Nobody reports its draft, as if version 5 had stamped it.
func TestTheLogGoesOnWithoutAStatementThatNobodyGives(t *testing.T) {
	n := newNetwork(t, 3)
	r, liar := n.leader(), core.Witness(n.keys.Roster, 0)
	n.untilPhase(700 * time.Millisecond)
	rollBack, number := n.backUp(n.replicas...), n.head()+1
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, lodge := m.(*wire.Lodge)
		return !to.IsReplica() && to != liar && !lodge
	}
	r.Submit(n.change("kept"), func(error) {})
	n.Wake(r.peer)
	n.untilPhase(800 * time.Millisecond)
	if _, stamped := n.stamped[number]; !stamped {
		t.Fatal("nothing was stamped")
	}
	rollBack()
	n.drop = nil
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if p, ok := m.(*wire.Promise); from == liar && ok && to.IsReplica() {
			lie := &wire.Promise{Nonce: p.Nonce}
			for _, s := range p.Stamped {
				lie.Stamped = append(lie.Stamped, wire.Proposal{Stamp: s.Stamp, Statement: s.Statement})
			}
			return lie, 0
		} else if from == liar {
			return nil, 0
		} else if ok {
			unlodged := *p
			unlodged.Drafts = nil
			m = &unlodged
		}
		return n.path(from, to, m)
	}
	n.start(n.replicas...)
	n.Run(25 * time.Second) // the network fails the test if it stamps another meanwhile
	clear(n.stamped)
	n.await(15*time.Second, "the log to go on", func() bool { return n.head() > number })
}

// As in TestBugOneOldReplicaDiskEquivocates, but all six signers are out of reach until the log has gone on.
func TestBugAStatementWhoseSignersAreAllSilentIsContradicted(t *testing.T) {
	n := newNetwork(t, 3, knownTwenty)
	n.knownForgetAStatement(true)
	n.drop = func(from, _ core.Peer, _ wire.Message) bool {
		i, isWitness := n.keys.Roster.Index(string(from))
		return isWitness && i < 6
	}
	n.publishes(3, 10*time.Second)
}

// showOnlyALiar kills the leader as it asks for holders. Only one witness has heard it, and from
// then on the replicas reach no other. The liar gives the certificate only to one that catches up.
func (n *network) showOnlyALiar() (liar core.Peer, number uint64) {
	n.loss = 0
	n.untilPhase(900 * time.Millisecond)
	leader, number := n.leader(), n.head()+1
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		p, published := m.(*wire.Published)
		if published && p.Hold && liar == "" {
			liar = to
			return false
		}
		_, relayed := m.(*wire.Report) // a successor could make the certificate from that
		honest := func(p core.Peer) bool { return !p.IsReplica() && p != liar }
		return liar != "" && (from == leader.peer || honest(from) || honest(to) || from == liar && (published || relayed))
	}
	n.await(time.Second, "a certificate", func() bool { return liar != "" })
	n.kill(leader)
	n.Run(100 * time.Millisecond)
	return liar, number
}

func TestNoReplicaServesACertificateThatOnlyALiarHolds(t *testing.T) {
	n := newNetwork(t, 3)
	liar, number := n.showOnlyALiar()
	for range 150 {
		for _, r := range n.running() {
			r.Want(number) // as a client can make it
			r.Receive(liar, &wire.Published{Certificate: n.witnesses[liar].Ledger().Certificate()})
			n.Wake(r.peer)
		}
		if n.Run(200 * time.Millisecond); n.head() >= number {
			t.Fatal("it is served")
		}
	}
}

// The liar's certificate is passed off as one that the dead leader had served, so it is taken at once.
func TestAStatementOutlastsAPowerCutThatTakesItsOnlyCertificate(t *testing.T) {
	n := newNetwork(t, 5)
	restarted, dead := n.followers()[0], n.leader()
	liar, number := n.showOnlyALiar()
	n.kill(restarted)
	n.start(restarted)
	n.await(10*time.Second, "the replica to catch up", restarted.CaughtUp)
	restarted.Receive(dead.peer, &wire.Published{Certificate: n.witnesses[liar].Ledger().Certificate()})
	n.await(10*time.Second, "the liar's certificate", func() bool { return n.head() == number })
	n.Run(5 * time.Second)
	n.Kill(liar)
	for _, r := range n.running() {
		n.Kill(r.peer)
		r.disk.Crash(nil)
	}
	n.start(n.replicas...)
	n.drop = nil
	n.recovers()
}

func TestBugAReplicaThatHasJustStartedServesACertificateThatOnlyALiarHolds(t *testing.T) {
	n := newNetwork(t, 5)
	restarted := n.followers()[0]
	liar, number := n.showOnlyALiar()
	n.kill(restarted)
	n.start(restarted)
	restarted.Receive(liar, &wire.Published{Certificate: n.witnesses[liar].Ledger().Certificate()})
	if n.Run(10 * time.Second); restarted.Serving() && restarted.head() >= number {
		t.Error("it is served, and no honest witness holds it")
	}
}

func TestOneSilentWitnessDoesNotStopASoleReplicaWithAnOldDisk(t *testing.T) {
	n := newNetwork(t, 1)
	rollBack := n.backUp(n.replicas...)
	n.publishes(3, 5*time.Second)
	head := n.head()
	rollBack()
	n.Kill(core.Witness(n.keys.Roster, 0))
	n.start(n.replicas...)
	n.await(15*time.Second, "the log to go on", func() bool { return n.head() > head })
}

func TestAReplicaThatRestartsClaimsAboveItsLastBallot(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	for range 3 {
		last := r.Status().Term
		n.drop = func(_, _ core.Peer, m wire.Message) bool {
			if claim, ok := m.(*wire.Claim); ok && claim.Ballot.Count <= last {
				t.Fatalf("it has led with count %d, and claims %v", last, claim.Ballot)
			}
			return false
		}
		n.kill(r)
		n.start(r)
		n.recovers()
	}
}
