package authority_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

func TestAStatementAtEveryTickAndNeverBefore(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			n := newNetwork(t, replicas)
			n.untilPhase(850 * time.Millisecond)
			first := n.head()
			for i := range uint64(30) {
				if n.leader().Status().Pending > 0 {
					t.Fatalf("statement %d was begun 150 ms before its tick", first+i+1)
				}
				n.Run(149 * time.Millisecond)
				if _, early := n.stamped[first+i+1]; early {
					t.Fatalf("statement %d was stamped before its tick", first+i+1)
				}
				n.Run(851 * time.Millisecond)
				for _, r := range n.replicas {
					if r.head() != first+i+1 || r.Status().Counters.Adopted > 0 {
						t.Fatalf("%s is at %d after tick %d", r.peer, r.head(), first+i+1)
					}
				}
			}
		})
	}
}

func TestNothingIsStampedThatMostOfTheSetLack(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(850 * time.Millisecond) // just before the statement is made
	leader, head := n.leader(), n.head()
	term, claimed := leader.Status().Term, map[core.Peer]bool{}
	n.drop = func(from, to core.Peer, m wire.Message) bool {
		if l, ok := m.(*wire.Lodge); ok {
			claimed[from] = l.Ballot.Count > term
		}
		if p, ok := m.(*wire.Proposal); ok && from.IsReplica() && p.Stamp.Number > head && !claimed[from] {
			t.Fatalf("%s stamped a draft that no other replica has, under the ballot of a set of three", from)
		}
		return from.IsReplica() && to.IsReplica()
	}
	n.publishes(3, 5*time.Second) // one of them has claimed alone
}

// With few witnesses, the death of a signer can leave too few to hold its certificate.
func TestOthersHoldWhatTheSignersCannot(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(900 * time.Millisecond)
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Held:
			return from < "w3"
		case *wire.Piece:
			return from > "w4"
		}
		return false
	}
	n.publishes(6, 12*time.Second)
}

func TestNothingIsServedUntilItsCertificateIsCommitted(t *testing.T) {
	n := newNetwork(t, 3)
	n.untilPhase(60 * time.Millisecond)
	head := n.head()
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from.IsReplica() && to.IsReplica() }
	if n.Run(600 * time.Millisecond); n.head() != head {
		t.Fatal("served a certificate that only one replica has")
	}
}

// Each fault hits the leader at every stage of a statement's life.
func TestTheLeaderFails(t *testing.T) {
	t.Parallel()
	faults := map[string]func(n *network, r *replica) (undo func()){
		"killed": func(n *network, r *replica) func() { n.kill(r); return func() { n.start(r) } },
		"paused": func(n *network, r *replica) func() { r.paused = true; return func() { n.resume(r) } },
		"wiped":  func(n *network, r *replica) func() { n.wipe(r); return func() { n.start(r) } },
		"cut off": func(n *network, r *replica) func() {
			n.cut(r)
			return func() { n.drop = nil }
		},
		"mute": func(n *network, r *replica) func() {
			n.drop = func(from, _ core.Peer, _ wire.Message) bool { return from == r.peer }
			return func() { n.drop = nil }
		},
		"deaf": func(n *network, r *replica) func() {
			n.drop = func(_, to core.Peer, _ wire.Message) bool { return to == r.peer }
			return func() { n.drop = nil }
		},
		"out of disk": func(n *network, r *replica) func() {
			r.disk.OnWrite(func(disk.Op) disk.Fault { return disk.Lost + disk.Fault(n.Rand.IntN(2)) })
			return func() { r.disk.OnWrite(nil) }
		},
		"two minutes ahead": func(n *network, r *replica) func() { r.skew = 2 * time.Minute; return func() { r.skew = 0 } },
		"a second behind":   func(n *network, r *replica) func() { r.skew = -time.Second; return func() { r.skew = 0 } },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			for _, phase := range []time.Duration{1, 12, 50, 120, 170, 230, 500, 700, 995} {
				n.insist(n.change("a"))
				n.untilPhase(phase * time.Millisecond)
				old, tick := n.leader(), n.Now().Truncate(time.Second)
				if old.Status().Pending == 0 && phase > 100 || phase > 900 { // by then, what is pending is for the next tick
					tick = tick.Add(time.Second)
				}
				undo := fault(n, old)
				n.publishes(1, tick.Add(2*time.Second).Sub(n.Now()))
				n.await(3*time.Second, "another leader", func() bool { return n.leader() != old })
				n.must(n.submit(n.leader(), n.change("a")))
				n.publishes(2, 2500*time.Millisecond)
				undo()
				n.recovers()
			}
		})
	}
}

func TestALeaderThatCannotReachTheWitnessesHandsOver(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.leader()
	n.untilPhase(999 * time.Millisecond)
	n.drop = func(from, to core.Peer, _ wire.Message) bool {
		return from == old.peer && !to.IsReplica() || to == old.peer && !from.IsReplica()
	}
	n.publishes(1, 3*time.Second)
}

func TestALeaderThatGetsPiecesButNoHoldersHandsOver(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.leader()
	n.untilPhase(999 * time.Millisecond)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		switch m.(type) {
		case *wire.Held, *wire.Pending:
			return to == old.peer
		}
		return false
	}
	n.publishes(1, 3*time.Second)
}

func TestALeaderOnASlowLinkHandsOver(t *testing.T) {
	n := newNetwork(t, 3)
	old := n.leader()
	old.delay = 250 * time.Millisecond
	n.await(5*time.Second, "another leader", func() bool { return n.leader() != old })
}

func TestReplicasOnThreeContinentsKeepTheirLeader(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.trip, n.loss = 300*time.Millisecond, 0.05 })
	leader := n.leader()
	term := leader.Status().Term
	n.publishes(120, 122*time.Second)
	if leader.Status().Term != term {
		t.Error("there was a new ballot")
	}
	n.kill(leader)
	n.publishes(2, 5*time.Second)
}

func TestAFollowerThatHearsNothingCannotDeposeTheLeader(t *testing.T) {
	n := newNetwork(t, 3)
	leader, deaf := n.leader(), n.followers()[0]
	term := leader.Status().Term
	n.drop = func(from, to core.Peer, _ wire.Message) bool { return from == leader.peer && to == deaf.peer }
	n.Run(5 * time.Second)
	n.drop = nil
	if n.recovers(); leader.Status().Term != term {
		t.Error("there was a new ballot")
	}
}

// Statements are issued until the window is full or the oldest is overdue.
func TestTicksMergeInAnOutage(t *testing.T) {
	t.Parallel()
	for interval, pending := range map[time.Duration]int{time.Second: 4, 250 * time.Millisecond: cosign.Window} {
		t.Run(interval.String(), func(t *testing.T) {
			n := newNetwork(t, 3, func(n *network) { n.config.Interval = interval })
			n.untilPhase(900 * time.Millisecond)
			n.RunUntil(10*time.Second, func() bool { return n.leader().Status().Pending == 0 })
			head := n.head()
			n.silenceWitnesses()
			n.Run(15 * time.Second)
			n.insist(n.change("a"))
			n.kill(n.leader())
			term := n.leader().Status().Term
			n.Run(15 * time.Second)
			if s := n.leader().Status(); s.Head != head || s.Pending != pending || s.Term != term {
				t.Fatalf("after the outage: %+v", s)
			}
			n.drop = nil
			n.publishes(pending+1, 3*time.Second)
		})
	}
}

func TestTenStatementsASecondAreReleasedInOrder(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.Interval, n.loss = 100*time.Millisecond, 0.03 })
	var released []uint64
	n.drop = func(from, _ core.Peer, m wire.Message) bool {
		if p, ok := m.(*wire.Published); ok && from.IsReplica() {
			c, _ := cosign.PeekCheckpoint(p.Certificate)
			if len(released) > 0 && c.Number > slices.Max(released)+1 {
				t.Errorf("certificate %d went out before the one below it", c.Number)
			}
			released = append(released, c.Number)
		}
		return false
	}
	n.publishes(200, 22*time.Second)
	// A statement is always in flight, and the journal must be written anew all the same.
	for _, r := range n.replicas {
		if _, records, err := disk.OpenLog(r.disk.Clone(), "journal", n.config.LogSize); err != nil || len(records) == 0 || len(records) > 200 {
			t.Errorf("%s has %d records: %v", r.peer, len(records), err)
		}
	}
}

func TestAFollowerThatWasLongAwayCatchesUp(t *testing.T) {
	prereq.Long(t)
	n := newNetwork(t, 3, func(n *network) { n.config.Interval = 100 * time.Millisecond })
	away, early := n.followers()[0], n.change("a")
	n.kill(away)
	n.insist(early)
	n.publishes(600, 70*time.Second)
	n.start(away)
	if away.Serving() {
		t.Error("it serves before it has caught up")
	}
	n.recovers()
	n.await(time.Second, "it to answer for keys", func() bool { return away.KnowsAllKeys() == nil })
	if number, _ := away.Receipt(early.ID); number != n.numberOf(early) {
		t.Error("it does not know of a change that it missed")
	}
	n.kill(n.leader())
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	t.Parallel()
	run := func() (trace []string) {
		n := newSeeded(t, 7, 3)
		n.drop = func(from, to core.Peer, m wire.Message) bool {
			if _, echo := m.(*wire.Echo); !echo {
				trace = append(trace, fmt.Sprintf("%v %s %s %x", n.Now(), from, to, wire.Encode(m)))
			}
			return false
		}
		old := n.leader()
		n.wipe(old)
		n.insist(n.largeChange("a"))
		n.start(old)
		n.recovers()
		return trace
	}
	if !slices.Equal(run(), run()) {
		t.Error("two runs differ")
	}
}

// Ticks come faster than plans are copied here, so every leader leaves statements that are not
// stamped yet. One that its successor built without them would stop the log.
func TestASuccessorBuildsOnTheStatementsThatItInherits(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.trip, n.config.Interval = 400*time.Millisecond, 250*time.Millisecond })
	var sent []snapshot.Change
	for range 6 {
		leader := n.leader()
		for range 5 {
			for _, r := range n.replicas {
				c := n.change(fmt.Sprint("n", n.sent))
				r.Submit(c, func(error) {})
				n.Wake(r.peer)
				sent = append(sent, c)
			}
			n.Run(130 * time.Millisecond)
		}
		n.kill(leader)
		n.Run(3 * time.Second)
		n.publishes(4, 3*time.Second)
		n.start(leader)
		n.Run(3 * time.Second)
	}
	for _, c := range sent {
		n.insist(c)
	}
}

// A commit takes longer here than a keepalive counts for, and there is always another.
func TestARestartedReplicaCatchesUpWithABusyLog(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.trip = 400 * time.Millisecond })
	leader, restarted := n.leader(), n.followers()[0]
	n.kill(restarted)
	for i := range 120 {
		if i == 20 {
			n.start(restarted)
		}
		c := n.change("a")
		leader.Submit(c, func(error) {})
		n.Wake(leader.peer)
		n.acked = append(n.acked, c)
		n.Run(50 * time.Millisecond)
	}
	if s := restarted.Status(); !s.Serving || s.Problem != "" {
		t.Errorf("after 5 s: %+v", s)
	}
	n.recovers()
}
