package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/lab/fakebls"
)

// F2244: nobody gives more than the last ten minutes, which at the new interval would be ten times as many statements.
func TestTenMinutesOfTheLogAreEnoughAtAnyInterval(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) {
		n.keys, n.unaudited = fakebls.NewNetwork(3, 3), true
		n.config.Ledger = ledger.Config{Limits: ledger.Limits{Bytes: 20_000}, LeastAge: 10 * time.Minute}
	})
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskEntries)
		return ok && ask.First < 800
	}
	n.Run(15 * time.Minute)
	if n.leader().Ledger().Floor() == 1 {
		t.Fatal("nothing is pruned")
	}
	n.config.Interval = 100 * time.Millisecond
	n.kill(n.replicas...)
	n.start(n.replicas...)
	c := n.change("a")
	n.await(time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
}
