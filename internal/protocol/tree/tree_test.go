package tree

import (
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testworld"
	"halden.example/halden/lab/fakebls"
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
	n.startMember(dead[0], new(fakebls.Crypto))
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

// The pieces of two stamps are held back, and then both reach the threshold at once.
func TestOneStampOfAStatementWins(t *testing.T) {
	n := newTree(t)
	n.Run(2 * fullAfter)
	n.root.Full()
	n.loss = 1
	first := n.begin()
	n.Run(2700 * time.Millisecond)
	n.number--
	for _, stamp := range []cosign.Stamp{first, n.begin()} {
		for i, w := range n.Roster.Witnesses {
			n.root.Receive(core.Witness(n.Roster, i), &wire.Piece{Round: wire.RoundOf(&stamp), Signature: fakebls.SignerOf(w).Sign(stamp.Message())})
		}
	}
	n.Wake(leader)
	n.Run(2 * fullAfter)
	if finished, full := n.root.Finished(), n.root.Full(); len(finished) != 1 || len(full) != 1 || finished[0].Stamp != full[0].Stamp {
		t.Errorf("%d rounds finished and %d closed, want the same one", len(finished), len(full))
	}
}

// The plan is made while a round of the last one has yet to be judged.
func TestANewPlanCostsOneRoundOfAskingEveryone(t *testing.T) {
	n := newTree(t)
	n.loss = 0
	for range trustAfter + 1 {
		n.publish()
	}
	n.begin()
	n.Run(sweepFrom / 2)
	n.root.plan(n.Now())
	slices.Reverse(n.root.groups)
	n.root.plan(n.Now()) // so that every relay has a group of strangers
	n.Run(time.Second)
	if n.publish(); n.leaderSent < size {
		t.Errorf("the first round of a plan sent only %d proposals", n.leaderSent)
	}
	if n.publish(); n.leaderSent > size/5 {
		t.Errorf("the second sent %d", n.leaderSent)
	}
}

// A leader that starts with the witnesses chooses its relays before they have measured their round trips.
func TestARelayChosenUnmeasuredPutsOffNoDeadline(t *testing.T) {
	n := newTree(t)
	for _, g := range n.root.groups {
		for _, p := range g.posts {
			p.trip = furthest
		}
	}
	n.publish()
	stamp := n.begin()
	o := n.root.find(wire.RoundOf(&stamp))
	if timeout := o.tallies[0].timeout.Sub(o.began); timeout >= sweepFrom {
		t.Errorf("the nearest group is due after %v", timeout)
	}
}

// No relay answers, so every group is due early.
func TestALargeRosterGetsFewAsksBeforeTheSweep(t *testing.T) {
	const witnesses = mostAtOnce * 3 / 2
	n := &network{World: testworld.New(1), Network: fakebls.NewNetwork(witnesses, witnesses*7/10), t: t, crypto: new(countingCrypto), loss: 1}
	n.Path = n.path
	n.startRoot()
	for i, w := range n.Roster.Witnesses {
		n.directory.Receive(core.Witness(n.Roster, i), &wire.Hello{Contact: wire.Contact{Name: w.Name, Address: "somewhere"}, Able: true, RoundTrip: time.Millisecond})
	}
	n.root.Lead(true)
	n.begin()
	n.Run(sweepFrom - time.Millisecond)
	early := int(n.root.counters.AskedDirectly)
	if early > mostAtOnce+n.root.groupSize() {
		t.Errorf("%d were asked before the sweep", early)
	}
	if n.Run(time.Duration(witnesses) * askTakes); int(n.root.counters.AskedDirectly)-early < witnesses {
		t.Errorf("the sweep asked only %d", int(n.root.counters.AskedDirectly)-early)
	}
}
