package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// The witnesses prune, and the disk of the successor has zeroed a page that nobody reads.
func TestAReplicaIsNotReplacedByOneWhoseDiskHasLostHistory(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, file := range []string{"ledger.index.0", "ledger.history.0"} {
		t.Run(file, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) {
				n.ledgers = ledger.Config{SaveEvery: 20, Limits: ledger.Limits{Age: 20 * time.Second}}
			})
			old, fresh := n.replicas[0], n.join(ledger.Config{SaveEvery: 20})
			n.publishes(300, 10*time.Minute)
			n.kill(fresh)
			testnet.Must(testnet.Must(fresh.disk.Open(file)).WriteAt(make([]byte, 4096), 4096))
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, entries := m.(*wire.Entries)
				return entries && from == old.peer
			}
			n.start(fresh)
			n.Run(10 * time.Second)
			err := n.call(old, func(done func(error)) { old.RemoveReplica(old.Address(), done) })
			if err == nil || !strings.Contains(err.Error(), "more of the log") {
				t.Fatalf("its removal gives %v", err)
			}
			n.drop = nil
			n.Run(2 * time.Minute)
			n.remove(fresh, old) // so the audit reads the whole log from the successor
		})
	}
}

func TestAWitnessMendsDamageThatNobodyReads(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.ledgers = ledger.Config{SaveEvery: 20} })
	n.publishes(50, time.Minute)
	files := []string{"ledger.index.0", "ledger.history.0"}
	for i, file := range files {
		testnet.Must(testnet.Must(n.witnessDisks[i].Open(file)).WriteAt(make([]byte, 512), 512))
	}
	n.Run(6 * time.Minute)
	for i, file := range files {
		l := n.witnesses[core.Witness(n.keys.Roster, i)].Ledger()
		for number := uint64(1); number <= 50; number++ {
			if l.Lacks(ledger.Statements, number) || l.Lacks(ledger.Certificates, number) {
				t.Fatalf("with %s damaged, it still lacks statement %d", file, number)
			}
		}
	}
}
