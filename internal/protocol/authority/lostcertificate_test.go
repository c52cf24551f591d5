package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// hearsOnlyOf has a standby learn how far the log is, and get no statement.
func hearsOnlyOf(last *replica, to core.Peer, m wire.Message) (lost bool) {
	switch m.(type) {
	case *wire.Beat, *wire.Keepalive, *wire.Echo:
		return false
	}
	return to == last.peer
}

// goesOnAlone ends the other replicas just after they have served a statement of which no witness has the certificate.
func (n *network) goesOnAlone(last *replica) {
	n.t.Helper()
	leader := n.leader()
	n.untilPhase(700 * time.Millisecond)
	n.drop = func(_, to core.Peer, m wire.Message) bool { return hearsOnlyOf(last, to, m) || givesCertificate(to, m) }
	c := n.change("a")
	n.commit(leader, c)
	n.publishes(1, 2*time.Second)
	n.Run(300 * time.Millisecond)
	served := leader.Ledger().Head()
	if last.Published() != served.Number {
		n.t.Fatalf("the last replica knows of %d, and %d is served", last.Published(), served.Number)
	}
	for _, r := range n.running() {
		if r != last {
			n.kill(r)
		}
	}
	n.drop = nil
	n.await(20*time.Second, "the log to go on", func() bool { return last.head() > served.Number })
	n.await(10*time.Second, "its history", func() bool { _, err := last.Ledger().RootAt(served.Number); return err == nil })
	if root := testnet.Must(last.Ledger().RootAt(served.Number)); root != served.Root {
		n.t.Errorf("statement %d was served, and has been replaced", served.Number)
	}
}

// Rule 15, for a replica that must first catch up with all that is held.
func TestALastReplicaThatLagsHasALostCertificateMadeAgain(t *testing.T) {
	t.Parallel()
	for _, lag := range []int{1, 9, 16} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			n := newNetwork(t, 3)
			n.untilNewestVersion()
			last := n.followers()[1]
			n.drop = func(_, to core.Peer, m wire.Message) bool { return hearsOnlyOf(last, to, m) }
			n.publishes(lag, time.Minute)
			n.goesOnAlone(last)
		})
	}
}

// F3561. A standby whose ledger lags syncs the plan with a certificate, but lets go of that with the next plan.
// So it must not count, or the loss of the leader's disk alone would lose a certificate that was served.
func TestAStandbyThatLagsDoesNotCountAsHavingACertificate(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilNewestVersion()
	leader, slow, lagging := n.leader(), n.followers()[0], n.followers()[1]
	n.drop = func(_, to core.Peer, m wire.Message) bool { return hearsOnlyOf(lagging, to, m) }
	n.publishes(2, 3*time.Second)
	n.untilPhase(700 * time.Millisecond)
	head := leader.head()
	slow.syncTime = 4 * time.Second
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		return !replicates(m) && hearsOnlyOf(lagging, to, m) || givesCertificate(to, m)
	}
	n.Run(1200 * time.Millisecond)
	if leader.head() > head {
		t.Errorf("statement %d is served on the word of a standby whose ledger ends at %d", leader.head(), lagging.head())
	}
	slow.syncTime = 0
}
