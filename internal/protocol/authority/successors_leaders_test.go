package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestAHandoverInWhichNobodyStaysComesThoughLeadersKeepChanging(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeStrangers()
	n.Run(400 * time.Second)
	served := n.justAfterAFull()
	n.approveAll(next)
	for terms := 0; !n.hasHandedOver(); terms++ {
		if terms == 15 {
			t.Fatalf("after %d terms there is no handover", terms)
		}
		n.Run(12 * time.Second)
		leader := n.leader()
		n.cut(leader)
		n.Run(3 * time.Second)
		n.drop = nil
	}
	n.servesAgain(served, 2*time.Minute)
	n.loseAllButTheNewcomers(next)
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

func TestAHandoverInWhichNobodyStaysComesThoughNoTermLastsSixSeconds(t *testing.T) {
	long(t)
	n := newNetwork(t, 3, withRealKeys)
	next := n.proposeStrangers()
	n.Run(200 * time.Second)
	served := n.justAfterAFull()
	n.approveAll(next)
	for began := n.Now(); !n.hasHandedOver(); n.Run(4 * time.Second) {
		if n.Now().Sub(began) > 90*time.Second {
			t.Fatal("there is no handover")
		}
		n.cut(n.leader())
		n.Run(2 * time.Second)
		n.drop = nil
	}
	n.servesAgain(served, 2*time.Minute)
	n.loseAllButTheNewcomers(next)
	n.await(2*time.Minute, "the end of the rebuild", n.allServe)
}

func TestFollowersWithStaleStoresDoNotHoldUpAHandover(t *testing.T) {
	t.Parallel()
	long(t)
	for name, spoil := range map[string]func(n *network){
		"one is restored": func(n *network) {
			old, r := n.backUpAll(), n.followers()[0]
			n.Run(100 * time.Second)
			n.kill(r)
			r.disk = old[slices.Index(n.replicas, r)]
			n.start(r)
		},
		"one is dead": func(n *network) {
			n.kill(n.followers()[0])
			n.Run(100 * time.Second)
		},
		"one gets none": func(n *network) {
			r := n.followers()[0]
			n.drop = func(_, to core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full && to == r.peer }
			n.Run(100 * time.Second)
		},
		"both have had none": func(n *network) {
			n.drop = func(_, _ core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full }
			n.Run(100 * time.Second)
			n.drop = nil
		},
		"the leader has had none, and the other is dead": func(n *network) {
			first, stale, other := n.leader(), n.followers()[0], n.followers()[1]
			n.drop = func(_, to core.Peer, m wire.Message) bool { _, full := m.(*wire.Full); return full && to == stale.peer }
			n.Run(100 * time.Second)
			n.drop = nil
			n.kill(other)
			first.skew = time.Second // so that it gives up the lead
			n.await(20*time.Second, "it to lead", func() bool { return stale.Status().Leading })
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3, withRealKeys)
			next := n.proposeStrangers()
			spoil(n)
			for i := range n.keys.Roster.Threshold {
				n.must(n.approve(n.leader(), i, i, next.Roster))
			}
			n.await(time.Minute, "the handover", n.hasHandedOver)
		})
	}
}
