package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// split keeps some replicas from the others. Their disks may say that they are a majority, so they may take the lead
// until they have read the list. It fails the test if one of them stamps or lodges a statement once that time is over.
func (n *network) split(grace time.Duration, side ...*replica) {
	in := func(p core.Peer) bool { return slices.ContainsFunc(side, func(r *replica) bool { return r.peer == p }) }
	until := n.Now().Add(grace)
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Proposal, *wire.Lodge:
			if in(from) && n.Now().After(until) {
				n.t.Fatalf("%s is a second leader", from)
			}
		}
		return from.IsReplica() && to.IsReplica() && in(from) != in(to)
	}
}

// growAndRestore adds replicas, and then gives the first few their disks and their configuration from before.
func (n *network) growAndRestore(more, restored int) []*replica {
	old, config, side := n.backUpAll(), n.config.Replicas, n.replicas[:restored:restored]
	for range more {
		fresh := n.listNewcomer()
		n.start(fresh)
		n.add(n.leader(), fresh)
	}
	n.kill(side...)
	for i, r := range side {
		r.disk = old[i]
	}
	n.config.Replicas = config
	n.split(2500*time.Millisecond, side...)
	n.start(side...)
	return side
}

// The third is on their list, but it follows the other leader.
func TestTwoDisksFromBeforeThreeGrewToFiveMakeNoSecondLeader(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.growAndRestore(2, 2)
	n.publishes(20, 30*time.Second)
	n.drop = nil
	n.Run(10 * time.Second)
	n.hasTokens("alice")
}

func TestOldDisksThatHaveReadTheListLeaveTheLeadAlone(t *testing.T) {
	n := newNetwork(t, 3)
	side := n.growAndRestore(4, 3)
	n.Run(10 * time.Second)
	first := side[0]
	first.paused = true
	n.Run(3 * time.Second)
	n.resume(first)
	n.publishes(10, 15*time.Second)
	n.kill(side...)
	n.drop = nil
}

// One was down when it was removed, and the other has a disk from before that.
func TestTwoThatWereRemovedMakeNoSecondLeader(t *testing.T) {
	n := newNetwork(t, 3)
	sole, side := n.leader(), n.followers()
	old := side[1].disk.Clone()
	n.kill(side[0])
	n.must(inEffect(n.call(sole, func(done func(error)) { sole.RemoveReplica(string(side[0].peer[1:]), done) })))
	n.publishes(3, 5*time.Second)
	n.remove(sole, side[1])
	side[1].disk = old
	n.split(0, side...)
	n.start(side...)
	n.publishes(20, 30*time.Second)
	n.kill(side...)
}

// It claims the lead, since it knows of no other replica. Nothing may come of that.
func TestAnOldDiskThatIsCutOffFromEveryoneDoesNoHarm(t *testing.T) {
	n := newNetwork(t, 1)
	n.must(n.addToken("alice"))
	first := n.restoreAloneAndCutOff()
	r := n.replicas[1]
	n.must(n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }))
	refuses := func() {
		t.Helper()
		_, sure := first.Bearer(tokenOf("alice").Hash)
		if err := n.submit(first, n.change("a")); err == nil || sure || first.Serving() || first.Current() {
			t.Fatalf("it serves, or has taken a change: %v", err)
		}
		if n.call(first, func(done func(error)) { first.AddToken(tokenOf("bob"), done) }) == nil {
			t.Fatal("it has confirmed an order")
		}
	}
	refuses()
	for range 3 {
		n.split(2500*time.Millisecond, first)
		n.Run(10 * time.Second)
		refuses()
		n.kill(first)
		n.start(first)
	}
	n.drop = nil
	n.hasTokens()
}

// The old disk claims ballots at the witnesses too.
func TestAnOldDiskThatIsApartKeepsNoOrderFromBeingSafe(t *testing.T) {
	n := newNetwork(t, 1)
	first := n.growAndRestore(4, 1)[0]
	var names []string
	for i := range 9 {
		n.Run(time.Duration(i) * 700 * time.Millisecond)
		r, name := n.replicas[1], fmt.Sprint("t", i)
		n.must(n.call(r, func(done func(error)) { r.AddToken(tokenOf(name), done) }))
		names = append(names, name)
	}
	if first.Serving() {
		t.Error("it serves")
	}
	n.drop = nil
	n.hasTokens(names...)
}

// The others stop soon after they have joined, with a change waiting. The log goes on without that, so its sender repeats it.
func TestAnOldDiskThatLedAloneIsJoinedByTwoGoodOnes(t *testing.T) {
	t.Parallel()
	for restarts := range 3 {
		t.Run(fmt.Sprint("restarts ", restarts), func(t *testing.T) {
			n := newNetwork(t, 1)
			first := n.growAndRestore(2, 1)[0]
			others := n.replicas[1:]
			n.kill(first)
			n.publishes(2, 5*time.Second)
			n.silenceWitnesses()
			n.Run(8 * time.Second)
			waiting := n.change("waiting")
			n.commit(n.leader(), waiting)
			n.Run(time.Second)
			n.kill(others...)
			n.apart(first)
			n.start(first)
			n.Run(30 * time.Second)
			for range restarts {
				n.kill(first)
				n.start(first)
				n.Run(10 * time.Second)
			}
			n.drop, n.config.Replicas = nil, []core.Peer{first.peer, others[0].peer, others[1].peer}
			n.start(others...)
			n.Run(10 * time.Second)
			n.recovers()
			n.must(n.confirm(first, waiting))
		})
	}
}

// Two more join the old disks once the rest are down. What the witnesses first said is old by then.
func TestOldDisksThatWaitedForTheRestAskTheWitnessesAgain(t *testing.T) {
	n := newNetwork(t, 3)
	n.must(n.addToken("alice"))
	n.growAndRestore(4, 2)
	n.Run(20 * time.Second)
	r := n.replicas[2]
	n.must(n.call(r, func(done func(error)) { r.RevokeToken("alice", done) }))
	n.must(n.confirm(r, n.change("a")))
	n.untilPhase(50 * time.Millisecond)
	n.kill(n.replicas[4:]...)
	n.drop = nil
	n.await(20*time.Second, "the old disks to serve", func() bool { return n.replicas[0].Serving() })
	if found, _ := n.replicas[0].Bearer(tokenOf("alice").Hash); found != nil {
		t.Error("the token is back")
	}
	n.recovers()
}

// The other two lose their disks after a revocation, and join the old one, which has stood by.
func TestASoleOldDiskThatWaitedAsksTheWitnessesAgain(t *testing.T) {
	n := newNetwork(t, 1)
	n.must(n.addToken("alice"))
	first, others := n.growAndRestore(2, 1)[0], n.replicas[1:]
	n.Run(20 * time.Second)
	n.must(n.call(others[0], func(done func(error)) { others[0].RevokeToken("alice", done) }))
	n.untilPhase(50 * time.Millisecond)
	n.wipe(others...)
	n.drop, n.config.Replicas = nil, []core.Peer{first.peer, others[0].peer, others[1].peer}
	n.start(others...)
	n.await(20*time.Second, "the old disk to serve", first.Serving)
	if found, _ := first.Bearer(tokenOf("alice").Hash); found != nil {
		t.Error("the token is back")
	}
	n.recovers()
}
