package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/store/ledger"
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
