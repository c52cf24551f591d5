package authority_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

func TestBugAMinorityDoesNotFetchTheLastCertificate(t *testing.T) {
	n := newNetwork(t, 5)
	n.untilPhase(700 * time.Millisecond)
	leader, followers, next := n.leader(), n.followers(), n.head()+1
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == leader.peer && (to == followers[0].peer || to == followers[1].peer)
	}
	n.await(time.Second, "the statement", func() bool { return leader.head() == next })
	n.kill(leader, followers[2], followers[3])
	n.drop = nil
	if n.Run(15 * time.Second); followers[0].head() < next {
		t.Errorf("it has %d, and %d is published", followers[0].head(), next)
	}
	n.start(leader, followers[2], followers[3])
}

// Two replicas of five are cut off just as they serve a full certificate that only one of the rest has got.
func TestAFullCertificateIsServedWithinThreeSecondsWithoutItsHolders(t *testing.T) {
	n := newNetwork(t, 5)
	n.Run(15 * time.Second) // no replica is filling any more
	served, holders := n.serveAtTwoOfFive()
	two := []core.Peer{holders[0].peer, holders[1].peer}
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return slices.Contains(two, from) || slices.Contains(two, to)
	}
	n.Run(3 * time.Second)
	for number, want := range served {
		for _, r := range n.replicas {
			if !slices.Contains(two, r.peer) && !bytes.Equal(r.Full().Certificate(number), want) {
				t.Errorf("%s lacks that of %d", r.peer, number)
			}
		}
	}
	n.drop = nil
}

func TestTheOthersServeAFullCertificateWithinASecondOfLosingItsMaker(t *testing.T) {
	n := newNetwork(t, 3)
	n.Run(5 * time.Second)
	leader, others := n.leader(), n.followers()
	served := n.justAfterAFull()
	n.cut(leader)
	n.Run(time.Second)
	for number, want := range served {
		for _, r := range others {
			if !bytes.Equal(r.Full().Certificate(number), want) {
				t.Errorf("%s lacks that of %d", r.peer, number)
			}
		}
	}
}
