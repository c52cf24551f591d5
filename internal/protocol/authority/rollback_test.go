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
					n.must(n.submit(at, c))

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

func TestAnAcknowledgementWaitsForOneCopyMoreThanAMajorityOrForTheWitnesses(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			away := n.followers()[:replicas/2]
			n.silenceWitnesses()
			n.kill(away[1:]...)
			for _, r := range n.running() {
				n.must(n.submit(r, n.change("a")))
			}
			n.kill(away[0])
			c := n.change("a")
			for _, r := range n.running() {
				if err := n.submit(r, c); !errors.Is(err, authority.ErrUnavailable) {
					t.Errorf("%s, with a bare majority and no witnesses: %v", r.peer, err)
				}
			}
			n.drop = nil
			n.insist(c)
		})
	}
}
