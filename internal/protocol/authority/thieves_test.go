package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A thief has a replica's data folder, and so its credential, but not the authority's key.

// resist sends the victim a thief's message for 10 s. The thief passes each challenge on to
// the replicas that run, in the victim's name, and gives their answers as its own.
func (n *network) resist(victim *replica, thief core.Peer, m wire.Message) {
	n.t.Helper()
	var challenge, proof wire.Message
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Challenge:
			challenge = m
		case *wire.Proof:
			proof = m
			return true
		}
		copies := replicates(m)
		_, keepalive := m.(*wire.Keepalive)
		return to == victim.peer && (copies || keepalive)
	}
	for range 100 {
		for _, r := range n.running() {
			if challenge != nil && r != victim {
				r.Receive(victim.peer, challenge)
			}
		}
		if victim.Receive(thief, m); proof != nil {
			victim.Receive(thief, proof)
		}
		if n.Run(100 * time.Millisecond); victim.Status().Leader == thief {
			n.t.Fatal("it follows the thief")
		}
	}
	n.drop = nil
}

// To check a proof takes a tenth of a millisecond, and no budget limits a replica's messages.
func TestOnlyOneProofIsCheckedEachTimeThatAStrangerIsAsked(t *testing.T) {
	n := newNetwork(t, 2)
	sole, stranger := n.leader(), n.followers()[0]
	n.remove(sole, stranger)
	n.Run(2 * time.Minute) // for any earlier proof to lapse
	n.start(stranger)      // it has the key, and answers
	asked, spoiled := 0, true
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Challenge:
			asked++
		case *wire.Proof:
			if spoiled {
				sole.Receive(from, new(wire.Proof))
			}
		}
		return false
	}
	if n.Run(2 * time.Second); sole.Believes(stranger.peer) || asked < 2 {
		t.Errorf("a proof was checked behind a wrong one, after %d challenges", asked)
	}
	spoiled = false
	n.await(time.Second, "the right proof to count", func() bool { return sole.Believes(stranger.peer) })
	n.kill(stranger)
}
