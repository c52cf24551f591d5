package directory

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

func TestANewcomerIsReadyOnlyOnceItHasCaughtUp(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s, next := n.servers[0], testnet.Generation(2, 5, 4).Roster
	s.SetRoster(n.Roster, next)
	s.SetHead(125, time.Second)
	for serial, c := range []struct {
		head  uint64
		ready int
	}{{0, 0}, {8, 0}, {120, 1}} {
		s.Receive("w4", &wire.Hello{Contact: wire.Contact{Name: "w4", Address: "w4:1"}, Serial: uint64(serial), Head: c.head})
		if ready := s.Ready(next); ready != c.ready {
			t.Errorf("with the newcomer at %d of 125, %d are ready", c.head, ready)
		}
	}
}

func TestANewcomerMayBeTwoSecondsBehindAtAnyInterval(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s, next := n.servers[0], testnet.Generation(2, 5, 4).Roster
	s.SetRoster(n.Roster, next)
	s.SetHead(1000, 20*time.Millisecond)
	s.Receive("w4", &wire.Hello{Contact: wire.Contact{Name: "w4", Address: "w4:1"}, Head: 900})
	if s.Ready(next) != 1 {
		t.Error("it is not ready")
	}
}

func TestANewcomerMayBe32StatementsOrFiveSecondsBehindAndNoMore(t *testing.T) {
	for interval, lag := range map[time.Duration]uint64{time.Second: 32, 100 * time.Millisecond: 50, 20 * time.Millisecond: 250} {
		n := newNetwork(4, "somewhere")
		s, next := n.servers[0], testnet.Generation(2, 5, 4).Roster
		s.SetRoster(n.Roster, next)
		s.SetHead(1000, interval)
		for want, head := range []uint64{1000 - lag - 1, 1000 - lag} {
			s.Receive("w4", &wire.Hello{Contact: wire.Contact{Name: "w4", Address: "w4:1"}, Head: head})
			if ready := s.Ready(next); ready != want {
				t.Errorf("at an interval of %v, with the newcomer at %d of 1000, %d are ready", interval, head, ready)
			}
		}
	}
}

// Of any three hellos in a row, two are lost.
func TestANewcomerIsReadyWhileItRunsAndNotLongAfter(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s, next, hellos := n.servers[0], testnet.Generation(2, 5, 4), 0
	s.SetRoster(n.Roster, next.Roster)
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if _, hello := m.(*wire.Hello); hello && from == "w4" && to == replicas[0] {
			if hellos++; hellos%3 != 1 {
				return nil, 0
			}
		}
		return m, 20 * time.Millisecond
	}
	n.Start("w4", nil, func(env core.Env) core.Machine {
		c := NewClient(env, Config{Roster: n.Roster, Replicas: replicas, Address: "w4:1", TransportKey: next.TransportKeys[4]})
		c.SetStatus(false, 1)
		return machine{c}
	})
	for range 600 {
		if n.Run(100 * time.Millisecond); s.Ready(next.Roster) != 1 {
			t.Fatalf("after %d hellos it is not ready", hellos)
		}
	}
	n.Kill("w4")
	if n.Run(6100 * time.Millisecond); s.Ready(next.Roster) != 0 {
		t.Error("it is dead, and ready")
	}
}

// startRekeyed replaces w0 by one whose hellos offer another key, and returns a roster of it alone with that key.
func (n *network) startRekeyed(able, keyless bool) (*Client, *cosign.Roster) {
	key := testnet.Generation(2, 5, 4).TransportKeys[4]
	next := &cosign.Roster{Witnesses: slices.Clone(n.Roster.Witnesses[:1])}
	next.Witnesses[0].TransportKey = key.Public().(ed25519.PublicKey)
	var c *Client
	n.Kill("w0")
	n.Start("w0", nil, func(env core.Env) core.Machine {
		c = NewClient(env, Config{Roster: n.Roster, Replicas: replicas, Address: "w0:1", TransportKey: n.TransportKeys[0], NextTransportKey: key})
		c.SetStatus(able, 1)
		c.SetKeyless(keyless)
		return machine{c}
	})
	n.servers[0].Lead(false)
	n.Run(2 * time.Second)
	return c, next
}

func TestAWitnessWithNewKeysIsReadyOnlyIfItIsAbleOrLacksTheOldOnes(t *testing.T) {
	for _, c := range []struct {
		able, keyless bool
		ready         int
	}{{true, false, 1}, {false, true, 1}, {false, false, 0}} {
		n := newNetwork(4, "somewhere")
		if _, next := n.startRekeyed(c.able, c.keyless); n.servers[0].Ready(next) != c.ready {
			t.Errorf("want %+v", c)
		}
	}
}

func TestAWitnessThatHasLostItsKeysIsReadyWhileItRunsAndNotLongAfter(t *testing.T) {
	n := newNetwork(4, "somewhere")
	c, next := n.startRekeyed(false, true)
	for i := range 60 {
		c.Asked()
		if n.Run(time.Second); n.servers[0].Ready(next) != 1 {
			t.Fatalf("after %d s it is not ready", i)
		}
	}
	n.Kill("w0")
	if n.Run(6100 * time.Millisecond); n.servers[0].Ready(next) != 0 {
		t.Error("it is dead, and ready")
	}
}

// One has died under the last leader. Another says that it is able, and signs nothing: its clock is wrong.
func TestALeaderCountsOnlyTheMembersThatSign(t *testing.T) {
	n := newNetwork(4, "somewhere")
	s := n.servers[0]
	s.Lead(true)
	s.Find("w0").Answered(s.env.Clock.Now())
	n.Kill("w0")
	s.Find("w2").Answered(s.env.Clock.Now())
	s.Find("w3").Answered(s.env.Clock.Now())
	if n.Run(6100 * time.Millisecond); s.Ready(n.Roster) != 2 {
		t.Errorf("%d of 4 are ready", s.Ready(n.Roster))
	}
}

func TestANewcomerWithAWrongClockIsNotReady(t *testing.T) {
	for offset, want := range map[time.Duration]int{-6 * time.Second: 0, -3 * time.Second: 1, 3 * time.Second: 1, 6 * time.Second: 0} {
		n := newNetwork(4, "somewhere")
		s, next := n.servers[0], testnet.Generation(2, 5, 4).Roster
		s.SetRoster(n.Roster, next)
		s.Receive("w4", &wire.Hello{Contact: wire.Contact{Name: "w4", Address: "w4:1"}, Boot: 1, Head: 1})
		s.Receive("w4", &wire.Keyless{Boot: 1, Wall: s.env.Clock.Wall().Add(offset).UnixMilli()})
		if ready := s.Ready(next); ready != want {
			t.Errorf("with a clock that is off by %v, %d are ready", offset, ready)
		}
	}
}
