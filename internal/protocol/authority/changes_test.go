package authority_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/snapshot"
)

// carriesBatch reports whether m is part of a large change, by whichever way.
func carriesBatch(m wire.Message) bool {
	symbol, streamed := m.(*wire.Symbol)
	_, fetched := m.(*wire.Chunk)
	return fetched || streamed && symbol.Segment.Size > intake.Large
}

func TestAChangeIsMadeOnceWhereverAndHoweverOftenItIsSent(t *testing.T) {
	n := newNetwork(t, 3)
	c := n.change("a")
	for range 3 {
		for _, r := range n.replicas {
			n.must(n.submit(r, c))
		}
		n.Run(time.Second)
	}
	other := n.change("a")
	other.ID = c.ID
	if err := n.submit(n.replicas[1], other); !errors.Is(err, authority.ErrConflict) {
		t.Errorf("the same key with other content: %v", err)
	}
	payload := testnet.Must(n.leader().Ledger().Payload(n.numberOf(c)))
	if ids := testnet.Must(snapshot.ChangeIDs(payload)); len(ids) != 1 || ids[0] != c.ID {
		t.Error("the receipt names another statement")
	}
}

func TestAChangeIsNotConfirmedByOneReplicaAlone(t *testing.T) {
	n := newNetwork(t, 3)
	leader, small, large := n.leader(), n.change("a"), n.largeChange("b")
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, chunk := m.(*wire.Chunk)
		return chunk && to.IsReplica()
	}
	if err := n.submit(leader, large); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("a large change that no other replica could fetch: %v", err)
	}
	n.cut(leader)
	if err := n.confirm(leader, small); !errors.Is(err, authority.ErrUnavailable) {
		t.Errorf("a change at a leader that is cut off: %v", err)
	}
}

// Here a round trip between replicas takes 400 ms. The changes come just before a statement is made, or before their
// leader dies, with a repeat and a rival that must not be counted.
func TestAStatementDoesNotWaitForItsChangesToBeCopied(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.trip = 400 * time.Millisecond })
	for round := range 6 {
		n.untilPhase(550 * time.Millisecond)
		leader, dies := n.leader(), round%2 == 1
		if dies {
			n.untilPhase(300 * time.Millisecond)
		}
		first, rival, second := n.change("a"), n.change("a"), n.change("a")
		rival.ID = first.ID
		for _, c := range []snapshot.Change{first, rival, first, second} {
			leader.Submit(c, func(error) {})
			n.Wake(leader.peer)
		}
		n.acked = append(n.acked, first, second)
		next := leader.head() + uint64(leader.Status().Pending) + 1
		if dies {
			n.noteQueued(leader, first)
			n.noteQueued(leader, second)
			n.Run(320 * time.Millisecond) // the standbys have them, and the leader does not know that
			n.kill(leader)
		}
		if number := n.awaitPublished(second, 5*time.Second); number != next && !dies {
			t.Errorf("round %d: published in statement %d, not %d", round, number, next)
		}
		if dies {
			n.start(leader)
		}
		n.recovers()
	}
}

func TestRepeatsDoNotCrowdOutNewChanges(t *testing.T) {
	n := newNetwork(t, 3)
	n.kill(n.followers()[0])
	n.untilPhase(400 * time.Millisecond)
	leader, slow := n.leader(), n.change("a")
	for range 10_000 {
		leader.Submit(slow, func(error) {})
	}
	n.must(n.submit(leader, n.change("b")))
	n.insist(slow)
}

func TestAReplicaThatLacksABatchDoesNotStayLeader(t *testing.T) {
	n := newNetwork(t, 3)
	leader, lacks := n.leader(), n.followers()[0]
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		return carriesBatch(m) && (to == lacks.peer || !to.IsReplica())
	}
	for range 4 {
		n.must(n.submit(leader, n.largeChange("a")))
		n.kill(leader)
		free := n.change("b")
		n.commit(n.leader(), free)
		n.awaitPublished(free, 2*time.Second)
		n.start(leader)
		n.await(10*time.Second, "it to be of the set again", func() bool {
			return n.allServe() && n.leader().Replicas()[slices.Index(n.replicas, leader)].Voter
		})
		n.publishes(2, 3*time.Second)
		leader = n.leader()
	}
}

func TestChangesThatWouldBreakTheZone(t *testing.T) {
	n := newNetwork(t, 1)
	const soa = " 60 SOA ns.test. admin.test. 2 1 1 1 1\n"
	for text, allowed := range map[string]bool{
		"add elsewhere. 60 TXT x": false,
		"remove test.":            false,
		"remove test. SOA":        false,
		"add test. 60 SOA ns.test. admin.test. 3 1 1 1 1": false,
		"add below.test." + soa:                           false,
		"replace test." + soa + "remove test.":            false,
		"replace test." + soa:                             true,
		"remove test. SOA\nadd test." + soa:               true,
		"remove test. TXT\nadd a.test. 60 TXT ok":         true,
	} {
		if err := n.submit(n.replicas[0], parseChange(text, text)); allowed && err != nil || !allowed && !errors.Is(err, authority.ErrInvalid) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestOnlyChangesToTheSameNamesWaitForABatch(t *testing.T) {
	n := newNetwork(t, 3)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		return carriesBatch(m) && !to.IsReplica()
	}
	before, batch, behind, behindThat, free := n.change("a1"), n.largeChange("a"), n.change("a7", "b"), n.change("b"), n.change("c")
	for _, c := range []snapshot.Change{before, batch, behind, behindThat, free} {
		n.insist(c)
	}
	n.publishes(5, 6*time.Second)
	if n.numberOf(before) == 0 || n.numberOf(free) == 0 || n.numberOf(batch)+n.numberOf(behind)+n.numberOf(behindThat) != 0 {
		t.Fatal("the wrong changes waited")
	}
	n.drop = nil
	if number := n.awaitPublished(batch, 10*time.Second); n.awaitPublished(behindThat, 2*time.Second) != number+1 {
		t.Error("those behind the batch did not ride in the statement after it")
	}
}

// The backlog is a megabyte, which takes several statements after an outage.
func TestABacklogIsWorkedOffAndNewChangesPassIt(t *testing.T) {
	n := newNetwork(t, 3)
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	for i := range 300 {
		n.insist(n.change(strings.Fields(fmt.Sprint("a", i%50, " c d e f g h i j k l m n o"))...))
	}
	last := n.acked[len(n.acked)-1]
	n.drop = nil
	fresh := n.change("b")
	n.insist(fresh)
	if n.awaitPublished(fresh, 5*time.Second) >= n.awaitPublished(last, 10*time.Second) {
		t.Error("the new change waited for the backlog")
	}
}

func TestAFullBacklogSaysSo(t *testing.T) {
	n := newNetwork(t, 1, func(n *network) { n.config.LogSize = 0 })
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	for i := 0; ; i++ {
		c := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i))}
		var err error
		n.replicas[0].offer(c, func(outcome error) { err = outcome })
		if i%100 == 0 {
			n.Wake(n.replicas[0].peer)
		}
		if err != nil {
			if !errors.Is(err, authority.ErrUnavailable) || !errors.Is(err, authority.ErrBusy) {
				t.Error(err)
			}
			return
		}
	}
}

func TestStoredChangesAreClearedAway(t *testing.T) {
	n := newNetwork(t, 3)
	n.insist(n.largeChange("a"))
	n.Run(time.Minute)
	if copies := storedCopies(n, n.acked[0]); copies > 0 {
		t.Errorf("%d replicas still have it", copies)
	}
	for _, r := range n.replicas {
		if names := fmt.Sprint(testnet.Must(r.disk.List())); strings.Count(names, "stored-") > 1 { // one has the orders
			t.Errorf("%s still has %s", r.peer, names)
		}
	}
}

func TestPastTheRateSendersWaitButAShortChangeDoesNot(t *testing.T) {
	n := newNetwork(t, 3)
	leader, told := n.leader(), 0
	for i := range 6500 { // too long to be short, and too short to fill the backlog
		c := parseChange(fmt.Sprint(i), fmt.Sprintf("replace a%d.test. 60 TXT %0110d", i, i))
		leader.offer(c, func(err error) {
			if errors.Is(err, authority.ErrBusy) {
				told++
			} else if err == nil {
				n.acked = append(n.acked, c)
			}
		})
	}
	if told != 500 {
		t.Errorf("%d of 6,500 senders were told to wait", told)
	}
	short := parseChange("short", "add b.test. 60 TXT x")
	n.must(n.submit(leader, short))
	n.awaitPublished(short, 1500*time.Millisecond)
	n.must(n.submit(leader, n.change("c")))
}

func TestChangesThatComeAllAtOnceDoNotPassTheBacklogsLimit(t *testing.T) {
	n := newNetwork(t, 3, func(n *network) { n.config.LogSize = 0 })
	n.silenceWitnesses()
	n.Run(10 * time.Second)
	for i := range 2700 {
		c := n.change(strings.Fields("a b c d e f g h i")...) // 2 KB
		for _, e := range c.Edits {                           // so that the audit need not know of it
			c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Remove, Name: e.Name})
		}
		n.replicas[i%3].offer(c, func(error) {})
	}
	for _, r := range n.replicas {
		n.Wake(r.peer)
	}
	if n.Run(5 * time.Second); n.leader().Status().BacklogBytes > 1200<<10 {
		t.Errorf("%d bytes wait", n.leader().Status().BacklogBytes)
	}
	n.must(n.submit(n.leader(), parseChange("short", "add z.test. 60 TXT x")))
}

// A look at all for each new request would make half a million.
func TestWaitingRequestsDoNotCostTheirSquare(t *testing.T) {
	n := newNetwork(t, 3)
	n.publishes(1, 10*time.Second)
	r, looks := n.followers()[0], 0
	n.cut(r)
	for i := range 1000 {
		before := r.NextSweep()
		r.Submit(snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint(i))}, func(error) {})
		n.Wake(r.peer)
		if n.Run(100 * time.Microsecond); r.NextSweep() != before {
			looks += i + 1
		}
	}
	if looks < 1000 || looks > 50_000 {
		t.Errorf("1,000 requests in 100 ms were looked at %d times", looks)
	}
}
