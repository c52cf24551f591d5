package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
)

func withWitnesses(size int) func(*network) {
	return func(n *network) { n.keys = fakebls.NewNetwork(size, (size*7+9)/10) }
}

// fullsFlow requires the next statement to get a full certificate.
func (n *network) fullsFlow(limit time.Duration) {
	n.t.Helper()
	number := n.head() + 1
	n.await(limit, "a full certificate", func() bool { return n.servedFulls()[number] != nil })
}

// A quarter of the witnesses are dead. Then a leader dies with one open.
func TestFullCertificatesGoOnWithoutAQuarterOfTheWitnesses(t *testing.T) {
	n := newNetwork(t, 3, withWitnesses(8))
	n.Kill(core.Witness(n.keys.Roster, 0))
	n.Kill(core.Witness(n.keys.Roster, 1))
	n.fullsFlow(4 * time.Second)
	n.drop = func(_, _ core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full }
	n.Run(3 * time.Second)
	n.kill(n.leader())
	n.drop = nil
	open := n.head() - 1
	n.await(15*time.Second, "the one that was open", func() bool { return n.servedFulls()[open] != nil })
}

// The enemy sees who gets the deposits, and kills as many of them as it can: a quarter of the roster.
func TestAChosenQuarterCannotStallTheDeposits(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 1, withWitnesses(140))
	var panel []core.Peer
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.Deposit); ok && !slices.Contains(panel, to) {
			panel = append(panel, to)
		}
		return false
	}
	n.await(3*time.Second, "a deposit", func() bool { return len(panel) > 0 })
	n.justAfterAFull()
	for _, p := range panel[:35] {
		n.Kill(p)
	}
	n.fullsFlow(8 * time.Second)
	served := n.justAfterAFull()
	n.loseAllReplicas()
	n.servesAgain(served, 2*time.Minute)
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

// A leader dies when only a liar has its deposit. The liar gives that to the next leader, and never again.
func TestAFullCertificateThatOnlyALiarKeptIsDepositedBeforeItIsServed(t *testing.T) {
	n := newNetwork(t, 3)
	liar, number := core.Witness(n.keys.Roster, 0), n.head()+2
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		d, ok := m.(*wire.Deposit)
		return ok && d.Grade.Number >= number && to != liar
	}
	n.Run(6 * time.Second)
	n.kill(n.leader())
	n.drop = nil
	n.await(20*time.Second, "the liar's", func() bool { return n.servedFulls()[number] != nil })
	served := n.servedFulls()
	n.drop = func(from, _ core.Peer, m wire.Message) bool { _, ok := m.(*wire.Deposits); return ok && from == liar }
	n.loseAllReplicas()
	n.servesAgain(served, time.Minute)
}

// The only keepers are the last to be heard again after an outage.
func TestASearchWaitsForTheRestOnceAThresholdHaveAnswered(t *testing.T) {
	n := newNetwork(t, 1)
	keeps := func(p core.Peer) bool { i, _ := n.keys.Roster.Index(string(p)); return i < 2 }
	n.Run(5 * time.Second)
	served := n.justAfterAFull()
	var firstAsk time.Time
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		d, ok := m.(*wire.Deposits)
		if ok && firstAsk.IsZero() {
			firstAsk = n.Now()
		}
		switch {
		case !ok:
			return n.path(from, to, m)
		case n.Now().Sub(firstAsk) < 5*time.Second:
			return nil, 0
		case keeps(from):
			return m, time.Second
		}
		return &wire.Deposits{Nonce: d.Nonce}, 0
	}
	n.loseAllReplicas()
	n.servesAgain(served, time.Minute)
}

// A deposit takes a round trip and several syncs, and may wait for another's.
func TestASlowPanelIsNotReplacedForEver(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 1, withWitnesses(200))
	for i := range 50 {
		n.Kill(core.Witness(n.keys.Roster, i))
	}
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		m, delay := n.path(from, to, m)
		if _, ok := m.(*wire.Deposited); ok {
			delay += 3 * time.Second
		}
		return m, delay
	}
	n.Run(3 * time.Second)
	n.fullsFlow(10 * time.Second)
}

// A search has no answer yet when the roster changes. Then one witness leaves, and another dies.
func TestASearchOutlastsAHandover(t *testing.T) {
	n := newNetwork(t, 1, withRealKeys)
	r, old, next := n.replicas[0], n.keys.Roster, n.successor(n.keys.Authority)
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next.Roster, done) }))
	n.startWitness(next, 3)
	n.startWitness(next, 4)
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, deposit := m.(*wire.Deposit)
		_, answer := m.(*wire.Deposits)
		return deposit || answer
	}
	n.Run(3 * time.Second)
	open := n.head() - 1
	n.kill(r)
	n.start(r)
	n.Run(10 * time.Second)
	for i := range old.Threshold {
		n.must(n.approve(r, i, i, next.Roster))
	}
	n.await(time.Minute, "the handover", func() bool { return r.Status().Generation == 2 })
	n.Kill(core.Witness(old, 0))
	n.Kill(core.Witness(old, 1))
	n.drop = nil
	n.await(5*time.Second, "the one that was open", func() bool { return n.servedFulls()[open] != nil })
}
