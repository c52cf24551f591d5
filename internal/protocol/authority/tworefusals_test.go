package authority_test

import (
	"errors"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
)

// restartFromTheState has every replica start from a journal that has been written anew since.
func (n *network) restartFromTheState() {
	n.refuseOthers(1000)
	n.Run(5 * time.Second)
	n.kill(n.replicas...)
	n.start(n.replicas...)
	n.recovers()
}

func TestARestartKeepsTheLaterOfTwoRefusalsOfOneChange(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	for range 2 {
		if err := n.late(n.leader(), c, n.Now().Add(-time.Millisecond)); !errors.Is(err, authority.ErrInvalid) {
			t.Fatal(err)
		}
		n.Run(4 * time.Minute)
	}
	n.must(n.confirm(n.leader(), parseChange("other", "remove x.test.")))
	n.restartFromTheState()
	n.Run(4 * time.Minute)
	if err := n.submit(n.leader(), c); err == nil {
		t.Error("a copy without a date was taken eight minutes after the change was refused")
	}
}
