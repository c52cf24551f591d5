package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// The dead are the relays, and all who were next in line.
func TestStandInsAreFoundAmongTheLiving(t *testing.T) {
	n := newTree(t)
	n.loss, n.changes = 0, make([]byte, 2*largeProposal)
	n.publish()
	n.kill(n.relaysFirst(size / 4))
	direct := 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if p, ok := m.(*wire.Proposal); ok && from == leader && !p.Relay {
			direct++
		}
		return n.path(from, to, m)
	}
	// The nearest groups have lost their members too, and are asked when their time is up.
	if n.publishWithin(2 * furthest); direct > size/3 {
		t.Errorf("%d proposals went directly", direct)
	}
}

func TestAVolunteerCannotStretchItsOwnDeadline(t *testing.T) {
	n := newTree(t)
	n.loss, n.changes = 0, make([]byte, 2*largeProposal)
	n.publish()
	n.kill(n.relaysFirst(2 * len(n.root.groups)))
	n.begin()
	o := n.root.rounds[len(n.root.rounds)-1]
	if !n.RunUntil(time.Second, func() bool { return !o.calledAt.IsZero() }) {
		t.Fatal("there was no call")
	}
	liar := n.root.standIns(n.Now())[size/2]
	liar.roundTrip = longestRoundTrip
	if n.root.Receive(liar.peer, &wire.Echo{RoundTrip: time.Millisecond}); liar.relay != nil {
		t.Error("a witness that claims to be a second away was appointed")
	}
}
