package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/snapshot"
)

// forgetAllBut has the other replicas start with empty disks, and one of those lead.
func (n *network) forgetAllBut(remembers *replica) {
	for _, r := range n.replicas {
		if r != remembers {
			n.wipe(r)
			n.start(r)
			n.recovers()
		}
	}
	if n.leader() == remembers {
		n.cut(remembers)
		n.Run(2 * time.Second)
		n.drop = nil
		n.recovers()
	}
}

// refuseOthers has so many other changes refused, a thousand a second.
func (n *network) refuseOthers(count int) {
	r, c := n.leader(), parseChange("", "add outside. 60 TXT x")
	for i := range count {
		c.ID = snapshot.ChangeID(fmt.Sprint("wrong ", n.sent, i))
		if r.Submit(c, func(error) {}); i%10 == 0 {
			n.Wake(r.peer)
			n.Run(10 * time.Millisecond)
		}
	}
	n.sent++
}

// A change is refused, and its sender is told. After an outage a copy that was sent with it comes to
// a replica that remembers, while the leader has started with an empty disk.
func TestAnOutageDoesNotLetALateCopyOfARefusedChangeThrough(t *testing.T) {
	n := newNetwork(t, 3)
	remembers, sent := n.followers()[0], n.Now()
	c := n.refuseAlias(n.leader())
	n.silenceWitnesses()
	n.Run(70 * time.Second)
	n.drop = nil
	n.recovers()
	n.refuseOthers(400)
	n.forgetAllBut(remembers)
	if err := n.late(remembers, c, sent); err == nil {
		t.Error("it was refused, and is published")
	}
}

// More changes are refused than the orders list, and a replica that starts with an empty disk has seen none of them.
func TestManyRefusalsDoNotMakeTwoReplicasRefuseAndPublishTheSameRequest(t *testing.T) {
	n := newNetwork(t, 3)
	remembers := n.followers()[0]
	c := n.refuseAlias(n.leader())
	n.refuseOthers(5000)
	n.forgetAllBut(remembers)
	sent := n.Now().Add(-time.Millisecond)
	if here, there := n.late(remembers, c, sent), n.late(n.leader(), c, sent); n.expect(c, there) == nil && errors.Is(here, authority.ErrInvalid) {
		t.Fatal("one says that it never will be published, and the other that it is")
	}
}

func TestOutagesDoNotKeepAChangeRefusedForEver(t *testing.T) {
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	for from := n.head(); n.expect(c, n.late(n.followers()[0], c, n.Now().Add(-time.Millisecond))) != nil; {
		if n.head() > from+100 {
			t.Fatalf("it is not judged anew after %d statements", n.head()-from)
		}
		n.silenceWitnesses()
		n.Run(45 * time.Second)
		n.drop = nil
		n.publishes(8, 20*time.Second)
	}
}

// A follower hears all but the plans, and so serves with orders in which the refusal never grows old. It must ask the leader.
func TestAReplicaThatLagsTellsNoRefusalThatOthersHaveLetGo(t *testing.T) {
	n := newNetwork(t, 3)
	stale := n.followers()[0]
	c := n.refuseAlias(n.leader())
	n.lag(stale)
	if n.Run(70 * time.Second); !stale.Serving() {
		t.Fatal("it does not serve")
	}
	sent := n.Now().Add(-time.Millisecond)
	if here, there := n.late(stale, c, sent), n.late(n.leader(), c, sent); n.expect(c, there) != nil || here != nil {
		t.Fatalf("the follower says %v, and the leader %v", here, there)
	}
}

// Two replicas go back to before a refusal, and go on. The third runs all the while, and then follows them.
func TestARefusalFromALogThatWasLostIsNotTold(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = true })
	remembers, others := n.followers()[0], []*replica{n.leader(), n.followers()[1]}
	rollBack := n.backUp(others...)
	c := n.refuseAlias(n.leader())
	n.untilPhase(700 * time.Millisecond)
	n.cut(remembers)
	rollBack()
	n.start(others...)
	n.publishes(3, 15*time.Second)
	n.drop = nil
	n.recovers()
	sent := n.Now().Add(-time.Millisecond)
	if here, there := n.late(remembers, c, sent), n.late(n.leader(), c, sent); n.expect(c, there) == nil && errors.Is(here, authority.ErrInvalid) {
		t.Fatal("one says that it never will be published, and the other that it is")
	}
}
