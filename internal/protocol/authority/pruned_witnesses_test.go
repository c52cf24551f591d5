package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/knownbug"
	"halden.example/halden/lab/fakebls"
)

// Every witness keeps 600 statements, which are a minute's, and the replica loses its disk.
func TestBugEmptyReplicasWaitForKeysThatWitnessesHavePruned(t *testing.T) {
	if long(t); knownbug.Open(t, "F2244", `^@r0: .*Problem:it is catching up|^waited 1m0s for a change`) {
		return
	}
	n := newNetwork(t, 1, func(n *network) {
		n.config.Interval, n.keys, n.unaudited = 100*time.Millisecond, fakebls.NewNetwork(3, 3), true
		n.ledgers = ledger.Config{Limits: ledger.Limits{Bytes: 20_000}}
	})
	n.publishes(1500, 3*time.Minute)
	n.rebuild()
	c := n.change("a")
	n.await(time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
}
