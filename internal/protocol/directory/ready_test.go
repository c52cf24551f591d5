package directory

import (
	"testing"
	"time"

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
