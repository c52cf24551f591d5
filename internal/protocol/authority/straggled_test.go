package authority_test

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
)

// F2804: a claim that has missed over 15% of a large roster may have missed a handover that a leader of an earlier release has stamped.
// So no order that ends a proposal is confirmed before a window of statements have buried that.
func TestAnOrderThatEndsAProposalWaitsAfterAClaimThatHasMissedWitnesses(t *testing.T) {
	t.Parallel()
	for name, replaces := range map[string]bool{"a withdrawal": false, "another proposal": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) { n.keys, n.loss = fakebls.NewNetwork(104, 73), 0 })
			r, present := n.replicas[0], n.keys.Roster
			successor := func(threshold int) *cosign.Roster {
				return testnet.Must(present.ParseSuccessor(cosign.FormatRoster(testnet.Origin, 2, n.keys.Authority.Verifier(), threshold, slices.Clone(present.Listings()))))
			}
			propose := func(next *cosign.Roster) error {
				return n.call(r, func(done func(error)) { r.ProposeRoster(next, done) })
			}
			n.must(propose(successor(74)))
			n.kill(r)
			n.drop = func(from, _ core.Peer, m wire.Message) bool {
				_, promises := m.(*wire.Promise)
				return promises && n.seated(from, 0, 25)
			}
			n.start(r)
			n.await(10*time.Second, "it to serve", r.Serving)
			adopted := n.head()
			var next *cosign.Roster
			if replaces {
				next = successor(75)
			}
			n.await(30*time.Second, "the order", func() bool { return propose(next) == nil })
			if n.head() < adopted+cosign.Window-1 {
				t.Errorf("it is confirmed %d statements after the claim", n.head()-adopted)
			}
		})
	}
}
