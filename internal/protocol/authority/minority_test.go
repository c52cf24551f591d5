package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/knownbug"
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

// The others hear the witnesses all the while, and publish without it.
func TestBugAFullCertificateIsMissingWhileItsMakerIsCutOff(t *testing.T) {
	if knownbug.Open(t, "F907") {
		return
	}
	n := newNetwork(t, 3)
	n.Run(5 * time.Second)
	leader := n.leader()
	served := n.justAfterAFull()
	n.cut(leader)
	n.Run(time.Second)
	for number := range served {
		for _, r := range n.replicas {
			if r.Full().Certificate(number) == nil {
				t.Errorf("a second after another has served it, %s lacks that of %d", r.peer, number)
			}
		}
	}
}
