package authority_test

import (
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// silences keeps every message of the leader from the standbys for so long, and reports whether it has lost the lead by that.
func (n *network) silences(length time.Duration) bool {
	leader, term := n.leader(), n.leader().Status().Term
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == leader.peer && to.IsReplica() }
	n.Run(length)
	n.drop = nil
	n.Run(time.Second)
	return n.leader().Status().Term != term
}

func TestADeadLeaderIsSucceededWithinAFifthOfASecond(t *testing.T) {
	n := newNetwork(t, 3)
	n.loss = 0
	n.Run(5 * time.Second)
	n.kill(n.leader())
	died := n.Now()
	n.leader() // this waits for one
	if took := n.Now().Sub(died); took > 200*time.Millisecond {
		t.Errorf("it was succeeded after %v", took)
	}
}

func TestALeaderThatHasLatelyStalledIsGivenLonger(t *testing.T) {
	n := newNetwork(t, 3)
	n.loss = 0
	n.Run(5 * time.Second)
	for _, length := range []time.Duration{85, 140, 180} {
		if n.silences(length * time.Millisecond) {
			t.Fatalf("it was given up after %d ms", length)
		}
	}
	n.Run(15 * time.Second)
	if !n.silences(180 * time.Millisecond) {
		t.Error("the stalls are not forgotten")
	}
}

func TestAfterAFalseAlarmALeaderIsGivenLonger(t *testing.T) {
	n := newNetwork(t, 3)
	n.loss = 0
	n.Run(5 * time.Second)
	if !n.silences(220 * time.Millisecond) {
		t.Fatal("there was no false alarm")
	}
	n.Run(20 * time.Second)
	if n.silences(220 * time.Millisecond) {
		t.Error("there was another")
	}
}
