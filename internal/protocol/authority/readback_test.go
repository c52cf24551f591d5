package authority_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"halden.example/halden/internal/protocol/authority"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/snapshot"
)

// repeatAfterARebuild sends a change again that is older than the 600 statements which are always read back.
func repeatAfterARebuild(t *testing.T, since, meanwhile func(*network)) {
	long(t)
	n := newNetwork(t, 1, mayRebuild)
	first := n.change("a")
	n.must(n.confirm(n.leader(), first))
	number := n.numberOf(first)
	n.Run(10 * time.Second)
	since(n)
	n.Run(700 * time.Second)
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	meanwhile(n)
	n.await(10*time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.replicas[0], first) == nil })
	if again, _ := n.replicas[0].Receipt(first.ID); again != number {
		t.Errorf("it was in statement %d, and is in %d", number, again)
	}
}

func TestARebuildReadsBackPastLargeBatches(t *testing.T) {
	prereq.Long(t)
	repeatAfterARebuild(t, func(n *network) {
		for i := range 8 {
			c := snapshot.Change{ID: snapshot.ChangeID(fmt.Sprint("large", i))}
			for j := range 150 {
				record := snapshot.Record{Type: 65280, Data: []byte(strings.Repeat(fmt.Sprint(i), 60_000))}
				c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: n.change(fmt.Sprint("b", j)).Edits[0].Name, Type: record.Type, Records: []snapshot.Record{record}})
			}
			n.await(2*time.Minute, "a batch", func() bool { return n.confirm(n.leader(), c) == nil })
		}
	}, func(*network) {})
}

// F1789: each of those statements took two round trips, one after another.
func TestABusyZoneIsReadBackInSeconds(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, func(n *network) { n.config.Far = 10 }) // so it fetches a snapshot, and not the log
	var changes []snapshot.Change
	var numbers []uint64
	for i := range 100 {
		c := n.largeChange(fmt.Sprint("b", i))
		n.must(n.confirm(n.leader(), c))
		changes, numbers = append(changes, c), append(numbers, n.numberOf(c))
	}
	n.wipe(n.replicas...)
	n.start(n.replicas...)
	began := n.Now()
	if n.insist(n.change("new")); n.Now().Sub(began) > 5*time.Second {
		t.Errorf("a change was taken after %v", n.Now().Sub(began))
	}
	for i, c := range changes {
		if again, _ := n.replicas[0].Receipt(c.ID); again != numbers[i] {
			t.Errorf("a change was in statement %d, and is said to be in %d", numbers[i], again)
		}
	}
}

func TestARebuildDoesNotTakeSilentWitnessesForPrunedOnes(t *testing.T) {
	prereq.Long(t)
	repeatAfterARebuild(t, func(*network) {}, func(n *network) {
		n.await(time.Minute, "the head", func() bool { return n.replicas[0].Ledger().Head().Number > 700 })
		n.Run(time.Second)
		n.drop = func(_, _ core.Peer, _ wire.Message) bool { return true }
		n.Run(10 * time.Second)
		n.drop = nil
	})
}

// Nobody serves statements of over ten minutes ago while the leader looks for them, so it goes on without their keys, and reads those later.
func TestKeysThatARebuildHasReadLateOutlastARestart(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, mayRebuild)
	n.Run(time.Minute)
	first := n.change("a")
	n.must(n.confirm(n.leader(), first))
	number := n.numberOf(first)
	n.Run(11 * time.Minute)
	n.drop = func(_, _ core.Peer, m wire.Message) bool {
		ask, ok := m.(*wire.AskEntries)
		return ok && ask.First <= number
	}
	n.rebuild()
	b := n.change("b")
	n.await(2*time.Minute, "a change", func() bool { return n.confirm(n.replicas[0], b) == nil })
	n.drop = nil
	n.Run(time.Minute)
	for range 2 {
		n.await(time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.replicas[0], first) == nil })
		if again, _ := n.replicas[0].Receipt(first.ID); again != number {
			t.Fatalf("it was in statement %d, and is in %d", number, again)
		}
		n.kill(n.replicas...)
		n.start(n.replicas...)
	}
}

// Nobody serves the old statements, and the witnesses answer only every other few seconds.
func TestARebuildGivesUpOnPrunedStatementsThoughTheWitnessesComeAndGo(t *testing.T) {
	long(t)
	n := newNetwork(t, 1, mayRebuild)
	n.Run(700 * time.Second)
	c := n.change("a")
	n.wipe(n.replicas...)
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		ask, old := m.(*wire.AskEntries)
		return old && ask.First < 20 || to.IsReplica() && n.Now().Unix()%6 < 3
	}
	n.start(n.replicas...)
	n.await(3*time.Minute, "a change", func() bool { return n.confirm(n.replicas[0], c) == nil })
	n.drop = nil
	n.Run(time.Minute)
}

// The statements are slow to come, and the leader is paused twice meanwhile.
func TestARebuildDoesNotTakeItsOwnPauseForPruning(t *testing.T) {
	prereq.Long(t)
	repeatAfterARebuild(t, func(*network) {}, func(n *network) {
		r := n.replicas[0]
		n.await(time.Minute, "the head", func() bool { return r.Ledger().Head().Number > 700 })
		n.drop = func(_, _ core.Peer, m wire.Message) bool { _, entries := m.(*wire.Entries); return entries }
		for range 2 {
			n.Run(1500 * time.Millisecond)
			r.paused = true
			n.Run(8 * time.Second)
			r.paused = false
			n.Wake(r.peer)
		}
		n.Run(100 * time.Millisecond)
		n.drop = nil
	})
}

// F1843: after a few seconds without an answer, the leader went on without keys that it had promised to know.
func TestNoTimeOutShortensTheMemoryOfKeys(t *testing.T) {
	long(t)
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		for _, served := range []bool{true, false} {
			t.Run(fmt.Sprintf("replicas=%d/served=%v", replicas, served), func(t *testing.T) {
				n := newNetwork(t, replicas, func(n *network) { n.config.Far = 10 })
				first := n.change("a")
				n.must(n.confirm(n.leader(), first))
				number, sent := n.numberOf(first), n.Now()
				n.Run(5 * time.Minute)
				n.drop = func(_, _ core.Peer, m wire.Message) bool {
					ask, ok := m.(*wire.AskEntries)
					return ok && ask.First <= number
				}
				n.rebuild()
				for head, began := n.head(), n.Now(); n.Now().Sub(sent) < 9*time.Minute; n.Run(20 * time.Second) {
					if err := n.confirm(n.leader(), first); !errors.Is(err, authority.ErrUnavailable) {
						t.Fatalf("a change of statement %d was repeated after %v, got %v, and is in statement %d", number, n.Now().Sub(sent), err, n.numberOf(first))
					}
					if n.leader().Lacks(first.ID) == nil {
						t.Fatal("the leader says that no recent change has the key")
					}
					if due := head + uint64(n.Now().Sub(began)/time.Second); n.head()+2 < due {
						t.Fatalf("the log is at %d, and not at %d", n.head(), due)
					}
				}
				if served {
					n.drop = nil
					n.await(30*time.Second, "the answer to a repeat", func() bool { return n.confirm(n.leader(), first) == nil })
					if again := n.numberOf(first); again != number {
						t.Errorf("it was in statement %d, and is in %d", number, again)
					}
				}
				next := n.change("b")
				n.await(80*time.Second, "a new change", func() bool { return n.confirm(n.leader(), next) == nil })
				n.drop = nil
				n.Run(time.Minute)
			})
		}
	}
}
