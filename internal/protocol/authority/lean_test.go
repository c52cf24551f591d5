package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// submitBurst sends enough changes at once to make a lean segment.
func (n *network) submitBurst(leader *replica) {
	for i := range 300 {
		c := n.change(fmt.Sprint("a", i))
		leader.Submit(c, func(error) {})
		n.acked = append(n.acked, c)
	}
}

// Of 20 witnesses, 6 are of the last version, and 5 others never say that they have a segment.
func TestLiarsCannotHoldChangesUpDuringAnUpgrade(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) {
		n.keys = fakebls.NewNetwork(20, 14)
		n.meddle = func() {
			var peers []core.Peer
			for i := range 11 {
				peers = append(peers, core.Witness(n.keys.Roster, i))
			}
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if _, ok := m.(*wire.Whole); ok && slices.Contains(peers[6:], from) {
					return nil, 0
				}
				if hello, ok := m.(*wire.Hello); ok && slices.Contains(peers[:6], from) {
					old := *hello
					old.Release.Version = wire.Oldest
					m = &old
				}
				return n.path(from, to, m)
			}
		}
	})
	leader := n.leader()
	n.submitBurst(leader)
	n.Wake(leader.peer)
	n.awaitPublished(n.acked[len(n.acked)-1], 5*time.Second)
}

// Nothing is wrong, and each change waits for more than four statements.
func TestCloseTicksDoNotMakeAStreamSeemBehind(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Interval = 50 * time.Millisecond })
	leader := n.leader()
	for i := range 100 {
		c := n.change(fmt.Sprint("a", i), fmt.Sprint("b", i))
		n.acked = append(n.acked, c)
		leader.offer(c, func(err error) {
			if err != nil {
				t.Errorf("change %d: %v", i, err)
			}
		})
		n.Wake(leader.peer)
		n.Run(30 * time.Millisecond)
	}
	n.awaitPublished(n.acked[len(n.acked)-1], time.Second)
}

// Long and short changes fight over few names, while confirmations come late, out of order or, for 20 s, not at all. The audit checks the result.
func TestRidersAndLateSegmentsKeepTheOrderOfEachName(t *testing.T) {
	n := newNetwork(t, 3)
	mended := n.Now().Add(20 * time.Second)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if whole, ok := m.(*wire.Whole); ok && n.Now().Before(mended) {
			if fate := time.Duration(whole.Segment.Root[0]); fate >= 16 {
				return m, fate * 6 * time.Millisecond
			}
			return nil, 0
		}
		return n.path(from, to, m)
	}
	leader := n.leader()
	for i := range 3000 {
		// Each name is in use for a while only, so that no later change hides a wrong order.
		name := fmt.Sprint("a", i/40, "-", n.Rand.IntN(20))
		c := n.change(name, name+"b")
		if n.Rand.IntN(4) == 0 {
			c = parseChange(fmt.Sprint("short-", i), fmt.Sprintf("replace %s.test. 60 TXT \"%d\"\n", name, i))
		}
		refused := false
		if leader.offer(c, func(err error) { refused = err != nil }); !refused {
			n.acked = append(n.acked, c)
		}
		n.Wake(leader.peer)
		n.Run(5 * time.Millisecond)
	}
	n.await(time.Minute, "every change", func() bool {
		return !slices.ContainsFunc(n.acked, func(c snapshot.Change) bool { return n.numberOf(c) == 0 })
	})
}

// The confirmations take 6 s. With its stragglers' time, the segment is older than one may be that is not confirmed.
func TestASegmentDoesNotExpireWhileItsStragglersHaveTheirTime(t *testing.T) {
	n := newNetwork(t, 3)
	n.delayConfirmations(6 * time.Second)
	leader := n.leader()
	n.untilPhase(500 * time.Millisecond)
	n.submitBurst(leader)
	n.Wake(leader.peer)
	n.awaitPublished(n.acked[0], 10*time.Second)
	n.Path = n.path
}

// Short changes are always taken. Here each waits for five statements, although the stream has room to spare.
func TestShortChangesOnASlowStreamDoNotKeepLongOnesOut(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3)
	n.delayConfirmations(3 * time.Second)
	leader := n.leader()
	for i := range 5000 { // for 20 s
		c := parseChange(fmt.Sprint("short-", i), fmt.Sprintf("replace a%d.test. 60 TXT \"%070d\"\n", i, i))
		if i%250 == 0 {
			c = n.change(fmt.Sprint("b", i), fmt.Sprint("c", i))
		}
		n.acked = append(n.acked, c)
		leader.offer(c, func(err error) {
			if err != nil {
				t.Errorf("after %d s: %v", i/250, err)
			}
		})
		n.Wake(leader.peer)
		n.Run(4 * time.Millisecond)
	}
	n.Path = n.path
}

// delayConfirmations makes every [wire.Whole] take d.
func (n *network) delayConfirmations(d time.Duration) {
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, ok := m.(*wire.Whole); ok {
			return m, d
		}
		return n.path(from, to, m)
	}
}
