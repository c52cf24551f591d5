package authority_test

import (
	"bytes"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/testkit/testnet"
)

// Only a panel of 96 keep the file of the proposed roster. The rest must send for it.
func TestEveryWitnessCanShowItsOperatorTheProposedRoster(t *testing.T) {
	n := newNetwork(t, 1, withWitnesses(100))
	r := n.replicas[0]
	next := testnet.Must(cosign.PeekRoster(cosign.FormatRoster(n.keys.Roster.Origin, 2, n.keys.Roster.Authority, 71, n.keys.Roster.Listings())))
	n.must(n.call(r, func(done func(error)) { r.ProposeRoster(next, done) }))
	n.await(10*time.Second, "the roster at every witness", func() bool {
		have := 0
		for peer, w := range n.witnesses {
			if bytes.Equal(w.FetchProposedRoster(), next.Bytes()) {
				have++
			}
			n.Wake(peer)
		}
		return have == 100
	})
}
