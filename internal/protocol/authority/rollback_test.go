package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A bare majority takes a change. The moment that it is acknowledged, one of them
// returns without it and the others fall silent, so the rest go on by themselves.
func TestAnOldDiskLosesNothingWhileTheOtherHoldersAreSilent(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, large := range []bool{false, true} {
			for _, asked := range []string{"leader", "follower"} {
				t.Run(fmt.Sprint(replicas, " replicas, large ", large, ", at a ", asked), func(t *testing.T) {
					n := newNetwork(t, replicas)
					leader, have, lack := n.leader(), n.followers()[:replicas/2], n.followers()[replicas/2:]
					c, at := n.change("a"), map[string]*replica{"leader": leader, "follower": have[0]}[asked]
					if large {
						c = n.largeChange("a")
					}
					n.untilPhase(400 * time.Millisecond)
					old := leader.disk.Clone()
					n.cut(lack...)
					n.must(n.confirm(at, c))

					n.kill(leader)
					leader.disk = old
					n.start(leader)
					n.cut(have...)
					n.publishes(3, 8*time.Second)
					n.drop = nil
					n.recovers()
				})
			}
		}
	}
}

// A change is confirmed by its statement alone, and an order by its escrow. No number of replicas stands in for those.
func TestAConfirmationWaitsForTheWitnesses(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			away, c := n.followers()[:replicas/2], n.change("a")
			n.kill(away[1:]...)
			for range 2 {
				n.silenceWitnesses()
				for _, r := range n.running() {
					err := n.call(r, func(done func(error)) { r.RevokeToken("alice", done) })
					if all := len(n.running()) == replicas; all && err != authority.ErrNotSafe || !all && !mayBeOutranked(err) {
						t.Errorf("%s, an order with no witnesses: %v", r.peer, err)
					}
				}
				n.withoutSignatures()
				for _, r := range n.running() {
					if err := n.confirm(r, c); !errors.Is(err, authority.ErrUnavailable) {
						t.Errorf("%s, a change with no signatures: %v", r.peer, err)
					}
					if err := n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }); err != nil {
						t.Errorf("%s, an order with %d replicas: %v", r.peer, len(n.running()), err)
					}
				}
				n.kill(away[0])
			}
			n.drop = nil
			n.must(n.confirm(n.leader(), c))
		})
	}
}

// withoutSignatures lets no stamp reach the witnesses, who do all else.
func (n *network) withoutSignatures() {
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, stamp := m.(*wire.Proposal)
		return stamp
	}
}
