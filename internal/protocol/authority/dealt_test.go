package authority_test

import (
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

func TestAZoneIsDealtWhileTheGateReadsItAndIsNotPublishedIfRefused(t *testing.T) {
	n := newNetwork(t, 1)
	leader, kept := n.leader(), map[core.Peer]bool{}
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if have, ok := m.(*wire.Have); ok && have.Kept {
			kept[from] = true
		}
		return false
	}
	c := snapshot.Change{ID: snapshot.ChangeID("outside the zone")}
	for i := range 50 {
		c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: snapshot.Name(fmt.Sprintf("\x02%02d\x00", i)), Records: []snapshot.Record{{Type: 65280, Data: make([]byte, 60_000)}}})
	}
	leader.gateTime = 20 * time.Second
	before := leader.Ledger().Head().Snapshot.Root()
	for range 10 {
		leader.Submit(c, func(error) {})
		n.Wake(leader.peer)
		n.Run(4 * time.Second)
		if len(kept) == len(n.witnesses) {
			break
		}
	}
	if len(kept) < len(n.witnesses) {
		t.Fatalf("only %d witnesses have the batch", len(kept))
	}
	if n.Run(30 * time.Second); leader.Ledger().Head().Snapshot.Root() != before {
		t.Error("it is published")
	}
}
