package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness"
	"halden.example/halden/internal/store/disk"
)

// statementsUntilItSigns empties the disk of the first witness, and returns how many statements it then misses.
func (n *network) statementsUntilItSigns(meanwhile func()) uint64 {
	from := n.head()
	n.runWitness(n.keys, 0, new(disk.Memory))
	w := n.witnesses[core.Witness(n.keys.Roster, 0)]
	meanwhile()
	n.await(time.Minute, "the witness to sign", func() bool { return w.Status().Obstacle == witness.Refusal("") })
	return n.head() - from
}

func TestAWitnessThatHasLostItsDiskSignsAgainWithinTwelveStatements(t *testing.T) {
	n := newNetwork(t, 3)
	for phase := time.Duration(0); phase < time.Second; phase += 250 * time.Millisecond {
		n.untilPhase(phase)
		if missed := n.statementsUntilItSigns(func() {}); missed >= 12 {
			t.Errorf("lost %v after a tick, it misses %d statements", phase, missed)
		}
	}
}

func TestARequestForASeatOutlastsItsLeader(t *testing.T) {
	n := newNetwork(t, 3)
	asked := false
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		_, asks := m.(*wire.AskSeat)
		asked = asked || asks
		return false
	}
	missed := n.statementsUntilItSigns(func() {
		n.await(5*time.Second, "a request", func() bool { return asked })
		n.kill(n.leader())
	})
	if missed > 16 {
		t.Errorf("it misses %d statements", missed)
	}
}

// Those would sign a request, and not keep it.
func TestNoSeatIsGivenAmongWitnessesOfTheLastRelease(t *testing.T) {
	n := newNetwork(t, 1, func(n *network) {
		n.drop = func(from, _ core.Peer, m wire.Message) bool {
			if hello, ok := m.(*wire.Hello); ok && from == core.Witness(n.keys.Roster, 1) {
				hello.Release.Version = wire.FirstSeats - 1
			}
			return false
		}
	})
	if missed := n.statementsUntilItSigns(func() {}); missed < 30 {
		t.Errorf("it misses only %d statements", missed)
	}
}

func TestARequestForASeatKeepsNoReplicaFromKnowingTheKeys(t *testing.T) {
	n := newNetwork(t, 3)
	n.loss = 0
	n.publishes(3, 5*time.Second)
	n.statementsUntilItSigns(func() {
		for range 1000 {
			n.Run(5 * time.Millisecond)
			for _, r := range n.running() {
				n.must(r.KnowsAllKeys())
			}
		}
	})
}
