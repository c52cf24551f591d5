package tree

import (
	"testing"
	"time"

	"halden.example/halden/lab/standin"
)

const (
	size     = 240
	furthest = 280 * time.Millisecond // the round trip to the last of the twelve cities
)

func newTree(t *testing.T) *network {
	t.Parallel()
	return newNetwork(t, size, twelveCities(size))
}

func TestQuietRoundCostsTheLeaderLittle(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	for range trustAfter + 1 {
		n.publish()
	}
	n.publishWithin(furthest)
	if want := 2 * len(n.root.groups); n.leaderSent != want || want > size/5 {
		t.Errorf("the leader sent %d proposals to %d groups", n.leaderSent, len(n.root.groups))
	}
	if n.crypto.pairings < 1 || n.crypto.pairings > 2 {
		t.Errorf("the leader verified %d times, want once for each certificate", n.crypto.pairings)
	}
}

func TestTinyRostersPublish(t *testing.T) {
	for _, witnesses := range []int{1, 2, 3, 4, 6, 10} {
		newNetwork(t, witnesses, twelveCities(witnesses)).publish()
	}
}

func TestAllRelaysDieAtOnce(t *testing.T) {
	n := newTree(t)
	n.kill(n.relaysFirst(size / 4))
	// Their silence shows within a near round trip, and not at the groups' deadlines.
	n.publishWithin(furthest + 200*time.Millisecond)
	for range 15 {
		n.publishWithin(2 * furthest)
	}
	if n.leaderSent > size/3 {
		t.Errorf("the tree has not grown back: the leader still sends %d proposals", n.leaderSent)
	}
}

func TestNothingBelowTheThresholdAndAtOnceAboveIt(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	dead := n.Rand.Perm(size)[:size-n.Roster.Threshold+1]
	n.kill(dead)
	for range 5 {
		if _, ok := n.try(); ok {
			t.Fatal("a round finished one witness short of the threshold")
		}
	}
	n.startMember(dead[0], new(standin.Crypto))
	n.publishWithin(3 * furthest)
}

func TestNewLeaderNeedsNoPlan(t *testing.T) {
	n := newTree(t)
	n.root.Lead(false)
	n.root.Lead(true)
	n.publishWithin(furthest)
}

// Each round trip takes longer than a stamp lasts before the next, so only an old round can end.
func TestANewStampLosesNoProgress(t *testing.T) {
	n := newTree(t)
	n.delay = func(_, _ int) time.Duration { return 1600 * time.Millisecond }
	first := n.begin()
	n.Run(2700 * time.Millisecond)
	n.number--
	n.begin()
	n.Run(1500 * time.Millisecond)
	if results := n.root.Finished(); len(results) != 1 || results[0].Stamp != first {
		t.Errorf("the rounds that ended are %+v", results)
	}
}
