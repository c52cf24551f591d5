package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// After a rebuild, terms and indexes begin anew, so a copy that was held up since before it names the present ones.
func TestAForwardFromALogThatWasLostComesToNothing(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = true })
	n.Run(30 * time.Second)
	var held []*wire.Forward
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if f, ok := m.(*wire.Forward); ok {
			held = append(held, f)
		}
		return false
	}
	c := n.refuseAlias(n.followers()[0])
	n.drop = nil
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	n.Run(10 * time.Second)
	if term := n.leader().Status().Term; term != held[0].Term {
		t.Fatalf("the term is %d, and was %d", term, held[0].Term)
	}
	for _, m := range held {
		n.leader().Receive(n.followers()[0].peer, m)
	}
	if n.publishes(3, 5*time.Second); n.numberOf(c) != 0 {
		t.Error("it was refused, and is published")
	}
}
