package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/sample"
	"halden.example/halden/internal/testkit/testnet"
)

// w4 takes the place of w3, and knows some addresses by then. Later no replica speaks to it, as after
// a change of the authority's key that it has missed, so it depends on the peers that it has saved.
func TestThePeersOfANewRosterAreSaved(t *testing.T) {
	n := newNetwork(t, 4, 3)
	old, next := n.keys, testnet.New(5, 4)
	next.Roster = testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 3, slices.Delete(next.Roster.Listings(), 3, 4))))
	w := n.add("w4", Config{Signer: next.Keys[4], TransportKey: next.TransportKeys[4]})
	w.directory.Locate("w0", "w1", "w2", "w3")
	n.Run(sample.RefreshAfter)
	head := must(n.advance(n.genesis, 1, n.nodes...).Next(next.Roster.Bytes(), nil, old.Approve(next.Roster)))
	for _, w := range n.nodes {
		n.check(w.keepBatch(head.Statement.Batch, next.Roster.Bytes()))
	}
	n.propose(head, n.nodes...)
	n.send(n.certificate(head), n.nodes...)
	n.keys, next.Keys = next, slices.Delete(next.Keys, 3, 4)
	n.Run(10 * time.Second)
	if saved := sample.CachedPeers(n.nodes[0].disk); len(saved) == 0 || slices.Contains(saved, "w3") {
		t.Errorf("a witness that stays has saved %v", saved)
	}

	n.check(w.ledger.Sync())
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return from == w.name || to == w.name }
	head = n.advance(head, 2, n.nodes...)
	n.lose = func(from, to core.Peer, _ wire.Message) bool { return from.IsReplica() && to == w.name }
	n.restart(w, w.disk)
	if n.Run(30 * time.Second); w.head.Number != head.Number || !w.Serving() {
		t.Errorf("the newcomer is at %d of %d, serving = %v, and has saved %v", w.head.Number, head.Number, w.Serving(), sample.CachedPeers(w.disk))
	}
}
