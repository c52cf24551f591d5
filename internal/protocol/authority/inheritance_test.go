package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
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

func (n *network) stopTheFirstRoster() {
	for i := range n.keys.Roster.Witnesses {
		n.Kill(core.Witness(n.keys.Roster, i))
	}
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

// One of the four in office is gone. Only the operator's order ends the wait.
func TestAFailingRosterWaitsForTheNewcomersUntilTheHistoryIsAbandoned(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	n.Run(70 * time.Second)
	next := n.proposeStrangers()
	n.slowHistory(time.Hour)
	n.approveAll(next)
	n.Kill(core.Witness(n.keys.Roster, 3))
	n.Run(time.Minute)
	o := n.leader().Status().Handover
	if n.hasHandedOver() || len(o.WaitsFor) != 1 || !strings.Contains(o.WaitsFor[0], "0 of 2 have") {
		t.Fatalf("handed over: %v, with the obstacles %q", n.hasHandedOver(), o)
	}
	n.must(n.abandonHistory(n.leader(), next.Roster.ID()))
	n.await(10*time.Second, "the handover", n.hasHandedOver)
}

// proposeOneKeeper proposes a roster of strangers. Only the first keeps everything, and it is slow to fetch that.
func (n *network) proposeOneKeeper() *testnet.Network {
	n.Run(100 * time.Second)
	n.ledgers = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Bytes: 1 << 20}}
	next := n.proposeStrangers()
	n.Kill(core.Witness(next.Roster, 0))
	n.ledgers = ledger.Config{}
	n.startWitness(next, 0)
	n.slowHistory(time.Second)
	return next
}

func TestBugHistoryOutlastsAHandoverToOneKeeper(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	next := n.proposeOneKeeper()
	n.approveAll(next)
	n.await(4*time.Minute, "the handover", n.hasHandedOver)
	n.hasTheFirstCertificateAfterTheWorst(next)
}

// The keeper is down while every replica restarts, so none of them has heard what it keeps.
func TestAHandoverWaitsForTheOnlyNewcomerThatKeepsEverything(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeOneKeeper()
	n.Kill(core.Witness(next.Roster, 0))
	n.approveAll(next)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.Run(time.Minute)
	if o := n.leader().Status().Handover; n.hasHandedOver() || len(o.WaitsFor) != 1 || !strings.Contains(o.WaitsFor[0], "0 of 1 have") {
		t.Fatalf("handed over: %v, with the obstacles %q", n.hasHandedOver(), o)
	}
	n.startWitness(next, 0)
	n.await(time.Minute, "the handover", n.hasHandedOver)
	n.hasTheFirstCertificateAfterTheWorst(next)
}

// The closing audit reads the whole log.
func TestARebuildTakesTheHistoryFromARetiredWitnesssFolder(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeOneKeeper()
	n.must(n.abandonHistory(n.leader(), next.Roster.ID()))
	n.approveAll(next)
	n.await(4*time.Minute, "the handover", n.hasHandedOver)
	n.publishes(2, 5*time.Second)
	n.stopTheFirstRoster()
	n.publishes(20, time.Minute)
	if !n.witnesses[core.Witness(next.Roster, 0)].Ledger().Lacks(ledger.Certificates, 1) {
		t.Fatal("the newcomer has the history")
	}
	n.wipe(n.replicas...)
	retired := n.witnessDisks[0]
	for _, name := range testnet.Must(retired.List()) {
		if strings.HasPrefix(name, "ledger.") {
			n.must(disk.WriteFile(n.replicas[1].disk, name, testnet.Must(disk.ReadFile(retired, name))))
		}
	}
	n.config.Later = next.Roster
	n.start(n.replicas...)
	n.await(2*time.Minute, "the first certificate on every replica", func() bool {
		return n.allServe() && !slices.ContainsFunc(n.replicas, func(r *replica) bool { return r.Ledger().Lacks(ledger.Certificates, 1) })
	})
}

func TestTheLogGoesOnAfterAPowerCutAtTheInstantOfAHandover(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			n := newNetwork(t, replicas, withRealKeys)
			n.approveAll(n.proposeStrangers())
			n.await(time.Minute, "the handover", n.hasHandedOver)
			n.stopTheFirstRoster()
			n.kill(n.replicas...)
			n.start(n.replicas...)
			n.publishes(3, 20*time.Second)
		})
	}
}

// The witnesses in office do not listen to them yet. At 16 a second, they need 6 s after the 6 s of their back-off.
func TestNewcomersFetchTheHistoryAtFullPace(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, withRealKeys)
	n.Run(90 * time.Second)
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return n.isRefused(from, to) }
	next := n.proposeStrangers()
	n.await(15*time.Second, "a newcomer's history", func() bool {
		return slices.ContainsFunc(next.Roster.Witnesses, func(w cosign.Witness) bool {
			wholeTo, _ := n.witnesses[core.Peer(w.Name)].Ledger().WholeTo()
			return wholeTo >= 90
		})
	})
}
