package authority_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// late hands a replica a copy of c that was sent at that time.
func (n *network) late(r *replica, c snapshot.Change, sent time.Time) error {
	s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
	s.Age = n.Now().Sub(sent)
	return n.call(r, func(done func(error)) { r.Take(s, done) })
}

// refuseAlias has a change refused, and then takes away the reason.
func (n *network) refuseAlias(r *replica) snapshot.Change {
	n.insist(parseChange("text", "add x.test. 60 TXT hello"))
	c := parseChange("alias", "add x.test. 60 CNAME ns.test.")
	if err := n.confirm(r, c); !errors.Is(err, authority.ErrInvalid) {
		n.t.Fatal(err)
	}
	n.must(n.confirm(r, parseChange("other", "remove x.test.")))
	return c
}

func TestARefusalIsFinalHoweverLateACopyComes(t *testing.T) {
	t.Parallel()
	long(t)
	for name, meanwhile := range map[string]func(n *network){
		"two minutes":  func(n *network) { n.Run(2 * time.Minute) },
		"half an hour": func(n *network) { n.Run(30 * time.Minute) },
		"a restart of all": func(n *network) {
			n.Run(5 * time.Minute)
			n.kill(n.replicas...)
			n.start(n.replicas...)
			n.recovers()
		},
		"5,000 other refusals": func(n *network) {
			for i := range 5000 {
				if n.leader().Submit(parseChange(fmt.Sprint(i), "add outside. 60 TXT x"), func(error) {}); i%10 == 0 {
					n.Wake(n.leader().peer)
					n.Run(10 * time.Millisecond)
				}
			}
			n.Run(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			sent := n.Now()
			c := n.refuseAlias(n.leader())
			meanwhile(n)
			for _, r := range n.replicas {
				if err := n.late(r, c, sent); err == nil || err == authority.ErrPending {
					t.Errorf("%s: %v", r.peer, err)
				}
			}
			if n.publishes(3, 5*time.Second); n.numberOf(c) != 0 {
				t.Error("it was refused, and is published")
			}
		})
	}
}

// The copy is held up between two replicas, for longer than any memory.
func TestALateForwardComesToNothing(t *testing.T) {
	long(t)
	n := newNetwork(t, 3)
	leader, follower := n.leader(), n.followers()[0]
	var held []wire.Message
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		if _, ok := m.(*wire.Forward); ok {
			held = append(held, m)
		}
		return false
	}
	c := n.refuseAlias(follower)
	n.Run(15 * time.Minute)
	for _, m := range held {
		leader.Receive(follower.peer, m)
	}
	if n.publishes(3, 5*time.Second); n.numberOf(c) != 0 {
		t.Error("it was refused, and is published")
	}
}

// More changes follow than keys are kept by their count, so only its age keeps this one.
func TestAKeyOfABusyZoneOutlastsARestartAndARebuild(t *testing.T) {
	prereq.Long(t)
	if testing.Short() {
		t.Skip("it makes 65,536 changes")
	}
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize, n.config.Rebuild = 1<<20, true })
	first, sent := n.change("a"), n.Now()
	n.must(n.confirm(n.leader(), first))
	number := n.numberOf(first)
	n.insist(n.change("a"))
	sendTraffic(n, n.leader(), (1<<16)+20_000, 15)
	for _, fault := range []func(...*replica){n.kill, n.wipe} {
		fault(n.replicas...)
		n.start(n.replicas...)
		n.await(3*time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.replicas[0], first) == nil })
		if n.numberOf(first) != number {
			t.Fatalf("it was in statement %d, and is in %d", number, n.numberOf(first))
		}
	}
	n.Run(11 * time.Minute)
	if err := n.late(n.leader(), first, sent); !errors.Is(err, authority.ErrUnavailable) || err == authority.ErrPending {
		t.Errorf("a copy from before the memory: %v", err)
	}
}

// The only copies of a waiting change are on a disk that is lost and on a replica that stays silent.
func TestAChangeThatNobodyInTouchHasDoesNotHoldUpLaterOnes(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(300 * time.Millisecond)
	leader, silent, copying := n.leader(), n.followers()[0], n.followers()[1]
	old, c := leader.disk.Clone(), n.largeChange("a")
	n.drop = func(_, to core.Peer, m wire.Message) bool { return carriesBatch(m) && to != silent.peer }
	n.must(n.submit(leader, c))
	n.await(time.Second, "the feed", func() bool { _, known := copying.Receipt(c.ID); return known })
	n.kill(leader, silent)
	leader.disk, n.drop, n.acked = old, nil, nil
	n.start(leader)
	later := n.change("b")
	n.await(45*time.Second, "a later change", func() bool { return n.confirm(copying, later) == nil })
	n.insist(c)
}

func TestADifferenceIsMadeOnlyToItsOwnZone(t *testing.T) {
	n := newNetwork(t, 3)
	r := n.followers()[0]
	difference := func(c snapshot.Change, base snapshot.Hash) error {
		s := testnet.Must(authority.NewSubmission(core.Work{}, c, false))
		s.MadeFrom(base)
		return n.expect(c, n.call(r, func(done func(error)) { r.Take(s, done) }))
	}
	base, waiting := r.Ledger().Head().Snapshot.Root(), n.change("a")
	n.silenceWitnesses()
	n.insist(waiting)
	stale := []snapshot.Change{n.change("b"), n.largeChange("b")}
	for i, c := range stale {
		err := difference(c, base)
		if _, taken := n.leader().Receipt(c.ID); taken || !errors.Is(err, authority.ErrUnavailable) || n.leader().Refusals() != i+1 {
			t.Errorf("from the published zone, while a change waits: %v; taken: %v", err, taken)
		}
	}
	n.drop = nil
	n.recovers()
	for _, c := range stale {
		if err := difference(c, base); err != authority.ErrStaleBase {
			t.Errorf("once a statement has made that final: %v", err)
		}
	}
	n.must(n.confirm(r, waiting))
	n.must(difference(n.largeChange("b"), r.Ledger().Head().Snapshot.Root()))
}

func TestChangesGoOnAfterARebuildFromTheOneDiskThatIsLeft(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Rebuild = true })
	n.Run(2 * time.Minute)
	left, lost := n.leader(), n.followers()
	n.untilPhase(700 * time.Millisecond)
	n.wipe(lost...)
	n.kill(left)
	n.start(n.replicas...)
	n.recovers()
	n.insist(n.change("a"))
}
