package tree

import (
	"testing"
	"time"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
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
