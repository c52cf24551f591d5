package authority_test

import (
	"testing"
	"time"
)

// The witnesses keep 4,096 refusals, and the replicas the rest.
func TestAFailOverAfterManyRefusalsTurnsAwayOnlyWhatWasRefused(t *testing.T) {
	n := newNetwork(t, 3)
	sent := n.Now()
	refused := n.refuseAlias(n.leader())
	n.refuseOthers(6000)
	n.Run(3 * time.Second)
	for range 2 {
		old := n.leader()
		n.kill(old)
		n.publishes(3, 6*time.Second)
		n.start(old)
		n.recovers()
		n.must(n.confirm(n.leader(), n.change("undated")))
		if err := n.late(n.leader(), refused, sent); err == nil {
			t.Fatal("it was refused, and is published")
		}
	}
}
