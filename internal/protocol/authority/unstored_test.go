package authority_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/prereq"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// publishOld publishes changes, each in its own statement, and then 100 more statements. It returns a check that
// each is recognised when it is sent again.
func (n *network) publishOld(changes ...snapshot.Change) (recognised func()) {
	var numbers []uint64
	for _, c := range changes {
		n.await(2*time.Minute, "a change", func() bool { return n.confirm(n.leader(), c) == nil })
		numbers = append(numbers, n.numberOf(c))
	}
	n.publishes(100, 5*time.Minute)
	return func() {
		n.t.Helper()
		n.await(20*time.Minute, "the end of the rebuild", n.allServe)
		n.publishes(2, 5*time.Minute)
		for i, c := range changes {
			n.await(20*time.Minute, "the answer to a repeat", func() bool { return n.confirm(n.leader(), c) == nil })
			if number := n.numberOf(c); number != numbers[i] {
				n.t.Fatalf("change %d was in statement %d, and its receipt says %d", i, numbers[i], number)
			}
		}
	}
}

// hugeChange returns one that is over [ledger.LargeBatch].
func (n *network) hugeChange(key string) snapshot.Change {
	c := snapshot.Change{ID: snapshot.ChangeID(key)}
	for i := range 40 {
		record := snapshot.Record{Type: 65280, Data: []byte(strings.Repeat(key[:1], 60_000))}
		c.Edits = append(c.Edits, snapshot.Edit{Op: snapshot.Replace, Name: n.change(fmt.Sprint("b", i)).Edits[0].Name, Type: record.Type, Records: []snapshot.Record{record}})
	}
	return c
}

// Under a limit in bytes, the floor rises over what the leader has already looked at.
func TestARebuildReadsBackBatchesThatItDoesNotKeep(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, limits := range map[string]ledger.Limits{"age": tiny, "bytes": {Bytes: 1e6}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 3)
			recognised := n.publishOld(n.change("a"), n.hugeChange("1"), n.largeChange("c"), n.hugeChange("2"), n.change("a"))
			n.limitReplicas(limits)
			n.loseAllReplicas()
			recognised()
			n.await(time.Minute, "it to let go of some", func() bool { return n.leader().Ledger().Floor() > 1 })
			n.liftLimits()
		})
	}
}

// The ledger goes on fetching them for itself, in vain. On the slow path each takes longer than the leader waits for news.
func TestARebuildReadsBackBatchesThatItsDiskRefuses(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, perChunk := range map[string]time.Duration{"fast": 0, "slow": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1)
			recognised := n.publishOld(n.change("a"), n.hugeChange("1"), n.hugeChange("2"), n.hugeChange("3"), n.change("a"))
			var freeAt time.Time
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := n.path(from, to, m)
				if _, chunk := m.(*wire.Chunk); chunk && to.IsReplica() {
					wait := max(0, freeAt.Sub(n.Now())) + perChunk
					if wait > 8*time.Second {
						return nil, 0 // the queue is full
					}
					freeAt, delay = n.Now().Add(wait), delay+wait
				}
				return m, delay
			}
			n.config.Far = 16
			n.loseAllReplicas()
			n.replicas[0].refuse("write", "ledger.incoming")
			recognised()
			n.Path = n.path
			n.liftLimits()
		})
	}
}

func TestARestoreReadsBackWhatItDoesNotKeep(t *testing.T) {
	n := newNetwork(t, 3)
	n.publishes(3, time.Minute)
	disks := n.backUpAll()
	recognised := n.publishOld(n.change("a"), n.change("a"))
	n.limitReplicas(tiny)
	n.restoreAll(disks)
	recognised()
	n.liftLimits()
}

func TestTheNextLeaderReadsBackTheRest(t *testing.T) {
	n := newNetwork(t, 3)
	var changes []snapshot.Change
	for range 50 {
		changes = append(changes, n.change("a"))
	}
	recognised := n.publishOld(changes...)
	n.limitReplicas(tiny)
	n.loseAllReplicas()
	n.await(time.Minute, "the last key", func() bool { return n.numberOf(changes[49]) > 0 })
	if n.numberOf(changes[0]) > 0 {
		t.Fatal("it has read them all, which is too soon for this test")
	}
	leader := n.leader()
	n.kill(leader)
	n.start(leader)
	recognised()
	n.liftLimits()
}

// Two of seven answer first, with runs that hang together, and have no changes.
func TestLiarsCannotHideKeysFromARebuild(t *testing.T) {
	n := newNetwork(t, 1)
	recognised := n.publishOld(n.change("a"), n.change("a"))
	lies := 0
	n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		honest, ok := m.(*wire.Entries)
		if !ok || !n.seated(from, 0, 2) {
			return n.path(from, to, m)
		}
		forged := *honest
		forged.List = slices.Clone(honest.List)
		for i, e := range forged.List {
			if s := testnet.Must(cosign.ParseStatement(e.Statement)); s.Changes.Size > 0 {
				s.Changes = cosign.DigestOf(nil)
				forged.List[i], lies = wire.Entry{Statement: s.Bytes()}, lies+1
			}
		}
		return &forged, 0
	}
	n.drop = func(_, to core.Peer, m wire.Message) bool {
		_, ask := m.(*wire.AskEntries)
		return ask && lies == 0 && !n.seated(to, 0, 2)
	}
	n.limitReplicas(tiny)
	n.loseAllReplicas()
	recognised()
	if lies == 0 {
		t.Error("nobody has lied")
	}
	n.Path = n.path
	n.liftLimits()
}

// A replica fetches from the 16 nearest witnesses. Here only the furthest of 60 keeps more than the last 50 statements.
func TestARebuildFindsTheOneWitnessThatKeepsTheHour(t *testing.T) {
	prereq.Long(t)
	t.Parallel()
	for name, limits := range map[string]ledger.Limits{"no limits": {}, "narrow ones": tiny} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, func(n *network) { n.keys = fakebls.NewNetwork(60, 42) })
			recognised := n.publishOld(n.change("a"), n.hugeChange("1"), n.change("a"))
			keeper, floor := core.Witness(n.keys.Roster, 58), n.head()-50
			n.Path = func(from, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				m, delay := n.path(from, to, m)
				if from == keeper || to == keeper {
					return m, delay + 30*time.Millisecond
				}
				return prunedBelow(floor, m), delay
			}
			n.limitReplicas(limits)
			n.loseAllReplicas()
			recognised()
			n.Path = n.path
			n.liftLimits()
		})
	}
}

// prunedBelow returns what m would be if the node that answers had pruned the statements before floor.
func prunedBelow(floor uint64, m wire.Message) wire.Message {
	switch m := m.(type) {
	case *wire.Entries:
		if testnet.Must(cosign.ParseFrontier(m.Before)).Size()+1 < floor {
			return &wire.Unavailable{Call: m.Call}
		}
	case *wire.Want:
		if m.Number != 0 && m.Number < floor {
			return nil
		}
	}
	return m
}
