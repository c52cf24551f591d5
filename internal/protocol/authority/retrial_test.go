package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// No disk is lost. The leader lodges a draft that it cannot commit, while the others elect one of their own,
// which takes changes. All restart, and the next leader finds that draft.
func TestWaitingChangesAreJudgedAgainAfterADraftOfAnotherLeader(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 3 * time.Second} { // after which they are in statements
		t.Run(fmt.Sprint("after ", wait), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.loss = 0 })
			n.untilPhase(500 * time.Millisecond)
			deposed, others := n.leader(), n.followers()
			base := deposed.Ledger().Head().Snapshot.Root()
			n.drop = func(from, to core.Peer, _ wire.Message) bool {
				return (from == others[0].peer || from == others[1].peer) != (to == others[0].peer || to == others[1].peer)
			}
			alias := parseChange("alias", "add x.test. 60 CNAME ns.test.")
			n.offer(deposed, alias)
			n.acked = append(n.acked, alias)
			n.Run(2 * time.Second)

			r, clash, difference := n.leader(), parseChange("clash", "add x.test. 60 TXT hello"), n.change("d")
			send := func(r *replica, c snapshot.Change, early bool) error {
				s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
				if s.Early, s.Age = early, 1; c.ID == difference.ID {
					s.MadeFrom(base)
				}
				return n.call(r, func(done func(error)) { r.Take(s, done) })
			}
			if first, second := send(r, difference, true), send(r, clash, true); first != authority.ErrPending || second != first {
				t.Fatal(first, second)
			}
			for _, c := range []snapshot.Change{n.change("a"), n.largeChange("b"), n.change("a")} {
				n.must(n.submit(r, c)) // the audit holds the log to each
			}
			n.Run(wait)

			n.kill(n.replicas...)
			n.drop = nil
			n.start(n.replicas...)
			n.awaitPublished(alias, 10*time.Second)
			n.publishes(12, 20*time.Second)
			if err := send(n.leader(), difference, false); err != authority.ErrStaleBase {
				t.Errorf("the difference from the zone before the draft: %v", err)
			}
			if err := send(n.leader(), clash, false); !errors.Is(err, authority.ErrInvalid) {
				t.Errorf("the change that the draft has made wrong: %v", err)
			}
		})
	}
}
