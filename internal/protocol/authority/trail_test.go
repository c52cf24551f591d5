package authority_test

import (
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
)

func TestAReplicaProvesFromWhatItHasPruned(t *testing.T) {
	n := newNetwork(t, 3)
	r := n.replicas[0]
	n.kill(r)
	n.config.Ledger.SaveEvery, n.config.Ledger.Limits = 8, ledger.Limits{Age: 10 * time.Second}
	n.start(r)
	n.await(2*time.Minute, "40 statements to be pruned", func() bool { return r.Ledger().Floor() > 40 })
	if _, err := r.Ledger().ProveTree(r.Ledger().Head().Number, 5); err != nil {
		t.Error(err)
	}
	n.kill(r) // the closing audit reads the whole log
}

// It has limits, and loses its ledger.
func TestAReplicaTakesItsTrailFromTheOthers(t *testing.T) {
	n := newNetwork(t, 3)
	n.config.Ledger.SaveEvery, n.config.Ledger.Limits, n.config.Far = 8, ledger.Limits{Age: 10 * time.Second}, 16
	r := n.replicas[0]
	n.kill(r)
	n.start(r)
	n.await(2*time.Minute, "40 statements to be pruned", func() bool { return r.Ledger().Floor() > 40 })
	n.kill(r)
	for _, name := range testnet.Must(r.disk.List()) {
		if strings.HasPrefix(name, "ledger.") {
			testnet.Must(0, r.disk.Remove(name))
		}
	}
	n.start(r)
	n.await(2*time.Minute, "a proof from before its floor", func() bool {
		_, err := r.Ledger().ProveTree(r.Ledger().Head().Number, 5)
		return err == nil && r.Ledger().Floor() > 40
	})
	n.kill(r) // the closing audit reads the whole log
}

// No witness has the first statements either, and at first the successor gets no hashes.
func TestTheHashesOutlastTheReplicaThatPrunedThem(t *testing.T) {
	t.Parallel()
	long(t)
	for name, limits := range map[string]ledger.Limits{"no limits": {}, "the same": tiny} {
		t.Run(name, func(t *testing.T) {
			n := newPrunedNetwork(t, 1)
			forgotten := n.drop
			n.drop = func(from, to core.Peer, m wire.Message) bool {
				_, hashes := m.(*wire.Hashes)
				return hashes || forgotten(from, to, m)
			}
			old, fresh := n.replicas[0], n.join(ledger.Config{SaveEvery: 20, Limits: limits})
			n.Run(time.Minute)
			if err := n.call(fresh, func(done func(error)) { fresh.RemoveReplica(old.Address(), done) }); err == nil || !strings.Contains(err.Error(), "hashes") {
				t.Fatalf("its removal gives %v", err)
			}
			n.drop = forgotten
			n.Run(2 * time.Minute)
			n.remove(fresh, old)
			for size := uint64(1); size < 60; size++ {
				if _, err := fresh.Ledger().ProveTree(fresh.head(), size); err != nil {
					t.Fatal(err)
				}
			}
			n.drop = nil
			n.join(ledger.Config{}) // the closing audit reads the whole log
			n.Run(time.Minute)
			n.remove(n.replicas[2], fresh)
		})
	}
}
