package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
)

// Two replicas refuse a change, and both go back to before that. The third has slept through it all, with a copy.
func TestARefusalOutlastsTheDisksThatHeldIt(t *testing.T) {
	n := newNetwork(t, 3)
	a, b, asleep := n.leader(), n.followers()[0], n.followers()[1]
	n.cut(asleep)
	oldA, oldB, sent := a.disk.Clone(), b.disk.Clone(), n.Now()
	n.must(n.confirm(a, parseChange("text", "add x.test. 60 TXT hello")))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	if err := n.confirm(a, c); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	n.must(n.confirm(a, parseChange("other", "remove x.test.")))
	n.untilPhase(700 * time.Millisecond)
	n.kill(a, b)
	a.disk, b.disk = oldA, oldB
	n.start(a, b)
	n.Run(8 * time.Second)
	n.drop = nil
	n.recovers()
	// From here on it leads, so that only its own memory counts.
	for n.leader() != asleep {
		old := n.leader()
		n.kill(old)
		n.Run(2 * time.Second)
		n.start(old)
		n.recovers()
	}
	if err := n.late(asleep, c, sent); err == nil {
		t.Error("it was refused, and is published")
	}
}

// A leader takes a difference into its own log alone, and is deposed. The next publishes another change, and refuses
// the difference. Then the first one's disk of that time comes back, while the replica that knows better is silent.
func TestAnOldDiskDoesNotBringBackAChangeThatWasRefusedSince(t *testing.T) {
	n := newNetwork(t, 3)
	old, others := n.leader(), n.followers()
	difference := testnet.Must(authority.NewSubmission(core.Work{}, n.change("a"), false))
	difference.MadeFrom(old.Ledger().Head().Snapshot.Root())
	n.untilPhase(500 * time.Millisecond)
	n.cut(old)
	old.Take(difference, func(error) {})
	n.Wake(old.peer)
	n.Run(100 * time.Millisecond)
	disks := []*disk.Memory{old.disk.Clone(), others[0].disk.Clone()}
	n.Run(3 * time.Second)
	n.must(n.confirm(others[0], n.change("b")))
	if err := n.call(others[0], func(done func(error)) { others[0].Take(difference, done) }); err != authority.ErrStaleBase {
		t.Fatal(err)
	}
	n.untilPhase(700 * time.Millisecond)
	n.kill(old, others[0])
	old.disk, others[0].disk = disks[0], disks[1]
	n.start(old, others[0])
	n.cut(others[1])
	n.Run(10 * time.Second) // and the audit finds the difference in the snapshot
}

// A change that was refused is sent again, with copies to two replicas. The leader has started with
// an empty disk since, and the follower has not.
func TestTwoReplicasDoNotRefuseAndPublishTheSameRequest(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for _, wait := range []time.Duration{10 * time.Second, 30 * time.Second, 50 * time.Second, 2 * time.Minute} {
		t.Run(wait.String(), func(t *testing.T) {
			n := newNetwork(t, 3)
			remembers := n.followers()[0]
			c := n.refuseAlias(n.leader())
			n.Run(wait)
			n.forgetAllBut(remembers)
			sent := n.Now().Add(-time.Millisecond)
			if here, there := n.late(remembers, c, sent), n.late(n.leader(), c, sent); errors.Is(here, authority.ErrInvalid) && there == nil {
				t.Fatal("one says that it never will be published, and the other that it is")
			}
			n.await(90*time.Second, "it to be judged anew", func() bool {
				n.Run(time.Second)
				return n.expect(c, n.late(remembers, c, n.Now().Add(-time.Millisecond))) == nil
			})
		})
	}
}

// The client sends one more copy while the refusal is on its way to it. That copy comes at the very end of the memory.
func TestACopyThatCrossedTheRefusalComesToNothing(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3)
	c := n.refuseAlias(n.leader())
	n.Run(2 * time.Second)
	sent := n.Now()
	n.Run(10*time.Minute - 1500*time.Millisecond)
	if n.late(n.leader(), c, sent); n.numberOf(c) == 0 {
		n.publishes(3, 5*time.Second)
	}
	if n.numberOf(c) != 0 {
		t.Error("it was refused, and is published")
	}
}

// The only copies of a change are lost. A difference behind it was made from the zone that it leaves.
func TestADifferenceIsDroppedWithAChangeBeforeIt(t *testing.T) {
	n := newNetwork(t, 3)
	first := n.largeChange("a")
	n.must(n.confirm(n.leader(), first))
	n.publishes(2, 3*time.Second)
	leader, silent, copying := n.leader(), n.followers()[0], n.followers()[1]
	n.untilPhase(200 * time.Millisecond)
	old, away, back, c := leader.disk.Clone(), n.change("a0"), first, n.change("a1")
	back.ID[0]++
	difference := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	difference.MadeFrom(leader.Ledger().Head().Snapshot.Root())
	difference.Early = true
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != silent.peer }
	n.must(n.submit(leader, away))
	n.must(n.submit(leader, back))
	if err := n.call(leader, func(done func(error)) { leader.Take(difference, done) }); err != authority.ErrPending {
		t.Fatal(err)
	}
	n.await(time.Second, "the entry", func() bool { _, known := copying.Receipt(c.ID); return known })
	n.kill(leader, silent)
	leader.disk, n.drop, n.acked = old, nil, n.acked[:1]
	n.start(leader)
	if n.Run(45 * time.Second); n.numberOf(c) != 0 && n.numberOf(back) == 0 {
		t.Error("the difference is published without the change that led to its zone")
	}
}

func TestBugAChangeThatWasRefusedInALongOutageIsToldSoOnceThatEnds(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	ask := func() error { return n.late(n.leader(), c, n.Now().Add(-time.Millisecond)) }
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	ask()
	n.Run(time.Minute)
	n.drop = nil
	n.recovers()
	n.publishes(10, 15*time.Second)
	if err := ask(); !errors.Is(err, authority.ErrInvalid) {
		t.Error(err)
	}
}

// While statements are published, a refusal is forgotten after eleven minutes at most.
func TestBugRefusalsDoNotPileUpThroughAnOutage(t *testing.T) {
	n := newNetwork(t, 1)
	r := n.replicas[0]
	n.silenceWitnesses()
	for i := range 15 {
		n.confirm(r, parseChange(fmt.Sprint(i), "add outside. 60 TXT x"))
		n.Run(time.Minute)
	}
	if r.Refusals() > 11 {
		t.Errorf("it remembers %d refusals, a minute apart", r.Refusals())
	}
	n.drop = nil
	n.recovers()
}

func TestARefusalThatAnOutageOvertookIsToldOnceThatEnds(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	ask := func() error { return n.late(n.followers()[0], c, n.Now().Add(-time.Millisecond)) }
	n.silenceWitnesses()
	if err := ask(); !errors.Is(err, authority.ErrUnavailable) || n.leader().Refusals() != 1 {
		t.Fatalf("%v, with %d refusals", err, n.leader().Refusals())
	}
	n.Run(70 * time.Second)
	n.drop = nil
	n.recovers()
	n.publishes(3, 15*time.Second)
	if err := ask(); !errors.Is(err, authority.ErrInvalid) {
		t.Fatal(err)
	}
	// To ask again and again does not keep it refused.
	n.insist(parseChange("no text", "remove x.test. TXT"))
	n.await(90*time.Second, "a new verdict", func() bool { n.Run(time.Second); return n.expect(c, ask()) == nil })
}
