package witness

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
)

// Only w0 stays at a handover, or nobody. The others run on, and hear of nothing after it. Then w0
// is restored from before. If it stays, no replica answers it.
func TestRetiredWitnessesDoNotMakeARestoredOneServe(t *testing.T) {
	for name, stays := range map[string]bool{"it stays": true, "it is not in the next roster": false} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, 3)
			w, old, listings := n.nodes[0], n.keys, testnet.New(8, 6).Roster.Listings()
			if listings = slices.Delete(listings, 1, 4); !stays {
				listings = listings[1:]
			}
			next := testnet.Must(old.Roster.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, old.Authority.Verifier(), 4, listings)))
			first := n.advance(n.genesis, 1, n.nodes...)
			n.Run(3 * time.Second)
			n.check(w.ledger.Sync())
			backup := w.disk.Clone()
			head := must(first.Next(next.Bytes(), nil, old.Approve(next)))
			for _, w := range n.nodes {
				n.check(w.keepBatch(head.Statement.Batch, next.Bytes()))
			}
			n.propose(head, n.nodes...)
			n.leftOut = 1
			n.send(n.certificate(head), n.nodes...)
			n.Run(time.Minute)

			n.lose = func(from, _ core.Peer, _ wire.Message) bool { return stays && from.IsReplica() }
			n.restart(w, backup)
			if n.RunUntil(30*time.Second, w.Serving); w.Serving() || w.head.Number != head.Number {
				t.Errorf("it is at statement %d, the handover is %d, and it serves: %v", w.head.Number, head.Number, w.Serving())
			}
		})
	}
}
