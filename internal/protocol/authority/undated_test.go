package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// neverTakes sends c to every replica, without saying when.
func (n *network) neverTakes(c snapshot.Change) {
	n.t.Helper()
	for _, r := range n.replicas {
		if err := n.confirm(r, c); err == nil || err == authority.ErrPending {
			n.t.Errorf("%s: %v", r.peer, err)
		}
	}
	if n.publishes(3, 5*time.Second); n.numberOf(c) != 0 {
		n.t.Error("it was refused, and is published")
	}
}

func TestARefusalHoldsForTenMinutesForASenderThatGivesNoTime(t *testing.T) {
	long(t)
	t.Parallel()
	for name, others := range map[string]int{"after a restart": 0, "after a flood of refusals and a restart": 5000} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			c := n.refuseAlias(n.leader())
			for i := range others {
				if n.leader().Submit(parseChange(fmt.Sprint(i), "add outside. 60 TXT x"), func(error) {}); i%10 == 0 {
					n.Wake(n.leader().peer)
					n.Run(10 * time.Millisecond)
				}
			}
			n.Run(9 * time.Minute)
			n.kill(n.replicas...)
			n.start(n.replicas...)
			n.await(20*time.Second, "the replicas", n.allCurrent)
			n.neverTakes(c)
			dated := n.change("dated")
			n.must(n.expect(dated, n.late(n.leader(), dated, n.Now().Add(-time.Millisecond))))
			n.Run(3 * time.Minute)
			n.must(n.confirm(n.leader(), c))
		})
	}
}

// One copy is answered at once, and the other is held up for five minutes.
func TestARefusalIsNotToldWhenItIsAboutToBeForgotten(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	n.Run(9 * time.Minute)
	if errors.Is(n.confirm(n.leader(), c), authority.ErrInvalid) {
		n.Run(5 * time.Minute)
		n.neverTakes(c)
	}
}

func TestBugARebuildForgetsARefusalForASenderThatGivesNoTime(t *testing.T) {
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	n.rebuild()
	n.neverTakes(c)
}

// No statement marks the time that passes in an outage, and the first one after it marks it all.
func TestARefusalIsNotToldThroughALongOutage(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	n.silenceWitnesses()
	n.Run(9 * time.Minute)
	told := errors.Is(n.confirm(n.leader(), c), authority.ErrInvalid)
	n.drop = nil
	if n.Run(5 * time.Minute); told {
		n.neverTakes(c)
	}
}
