package authority_test

import (
	"strings"
	"testing"
	"time"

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
