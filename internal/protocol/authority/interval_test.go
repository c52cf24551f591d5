package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/fakebls"
)

// F2011: over an hour's statements at the new interval have followed the change, in under eight minutes.
func TestAnEmptyDiskAndALongerIntervalShortenNoMemoryOfKeys(t *testing.T) {
	long(t)
	repeatAtALongerInterval(t, time.Second, ledger.Limits{})
}

func TestNorDoesALedgerThatKeepsLittleGoByItsPresentInterval(t *testing.T) {
	long(t)
	repeatAtALongerInterval(t, 900*time.Millisecond, ledger.Limits{Age: time.Minute})
}

func repeatAtALongerInterval(t *testing.T, interval time.Duration, limits ledger.Limits) {
	n := newNetwork(t, 1, func(n *network) { n.config.Interval, n.keys = 100*time.Millisecond, fakebls.NewNetwork(3, 3) })
	first := n.change("a")
	n.must(n.confirm(n.leader(), first))
	number := n.numberOf(first)
	n.must(n.confirm(n.leader(), n.change("a")))
	n.publishes(4400, 8*time.Minute)
	n.config.Interval, n.config.Ledger.Limits = interval, limits
	n.unaudited = limits != ledger.Limits{} // the audit needs the whole log
	n.rebuild()
	n.await(time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.leader(), first) == nil })
	if again := n.numberOf(first); again != number {
		t.Errorf("it was in statement %d, and is in %d", number, again)
	}
}

// Nobody serves the first statements, so only a certificate from below the ledger's floor can show that their keys are not needed.
func TestALedgerThatKeepsLittleFindsOutWhatIsOldEnough(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.Far = 10 })
	n.Run(15 * time.Minute)
	n.config.Ledger, n.unaudited = ledger.Config{SaveEvery: 10, Limits: ledger.Limits{Age: time.Minute}}, true
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskEntries)
		return ok && ask.First < 20
	}
	n.rebuild()
	c := n.change("a")
	n.await(2*time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil }) // without that proof it takes ten
}
