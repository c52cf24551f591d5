package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/internal/testkit/testnet"
)

// slowHistory lets witnesses fetch one more of the first 100 certificates every so often, from the top
// down. So they take as long as they would in a long log.
func (n *network) slowHistory(every time.Duration) {
	began := n.Now()
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskCertificates)
		return ok && !from.IsReplica() && int64(ask.First) < 100-int64(n.Now().Sub(began)/every)
	}
}

// hasTheFirstCertificateAfterTheWorst loses all but the newcomers, and expects the oldest of the log back.
func (n *network) hasTheFirstCertificateAfterTheWorst(next *testnet.Network) {
	n.loseAllButTheNewcomers(next)
	n.drop = nil
	n.await(time.Minute, "the first certificate", func() bool {
		_, err := n.replicas[0].Ledger().CertificateAt(1)
		return err == nil
	})
}

func TestHistoryOutlastsAHandoverInWhichNobodyStays(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	n.Run(200 * time.Second)
	next := n.proposeStrangers()
	n.slowHistory(time.Second)
	n.approveAll(next)
	n.await(4*time.Minute, "the handover", n.hasHandedOver)
	n.hasTheFirstCertificateAfterTheWorst(next)
}

// One newcomer keeps everything, and is down while the leader is replaced.
func TestAHandoverWaitsForTheOnlyNewcomerThatKeepsEverything(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	n.Run(120 * time.Second)
	n.ledgers = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 1 << 20}}
	next := n.proposeStrangers()
	keeper := core.Witness(next.Roster, 0)
	n.Kill(keeper)
	n.Run(time.Second)
	n.ledgers = ledger.Config{}
	n.startWitness(next, 0)
	n.Kill(keeper)
	n.approveAll(next)
	first := n.leader()
	n.kill(first)
	n.start(first)
	if n.Run(time.Minute); n.hasHandedOver() {
		t.Fatal("it has handed over")
	}
	if h, _, err := n.leader().Handover(); err != nil || len(h.Fetching) != 1 || h.Fetching[0] != string(keeper) {
		t.Errorf("the proposal is %+v: %v", h, err)
	}
	n.startWitness(next, 0)
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.hasTheFirstCertificateAfterTheWorst(next)
}

func TestAHandoverDoesNotWaitForNewcomersWithLimits(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	n.Run(120 * time.Second)
	n.ledgers = ledger.Config{Limits: ledger.Limits{Bytes: 1 << 20}}
	next := n.proposeStrangers()
	n.slowHistory(time.Hour)
	n.approveAll(next)
	n.await(30*time.Second, "the handover", n.hasHandedOver)
}

// One of the four in office is gone, so the handover does not wait for long.
func TestBugHistoryOutlastsTheHandoverOfAFailingRoster(t *testing.T) {
	if knownbug.Open(t, "F911") {
		return
	}
	n := newNetwork(t, 1, withRealKeys)
	n.Run(120 * time.Second)
	next := n.proposeStrangers()
	n.slowHistory(8 * time.Second)
	n.approveAll(next)
	n.Kill(core.Witness(n.keys.Roster, 3))
	n.await(20*time.Minute, "the handover", n.hasHandedOver)
	n.hasTheFirstCertificateAfterTheWorst(next)
}
