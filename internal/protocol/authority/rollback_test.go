package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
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

// A change is confirmed by its statement alone. An order needs its escrow, and one copy more than a majority.
func TestAConfirmationWaitsForTheWitnessesOrForOneCopyMoreThanAMajority(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			away, c := n.followers()[:replicas/2], n.change("a")
			n.kill(away[1:]...)
			for _, want := range []error{nil, authority.ErrNotSafe} {
				n.silenceWitnesses()
				for _, r := range n.running() {
					if err := n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }); err != authority.ErrNotSafe {
						t.Errorf("%s, an order with no witnesses: %v", r.peer, err)
					}
				}
				n.onlyEscrows()
				for _, r := range n.running() {
					if err := n.confirm(r, c); !errors.Is(err, authority.ErrUnavailable) {
						t.Errorf("%s, a change with no witnesses: %v", r.peer, err)
					}
					if err := n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }); err != want {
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
