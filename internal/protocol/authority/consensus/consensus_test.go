package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/internal/testkit/testworld"
)

// The stories of lost and old disks are told in package authority, end to end.

// A member's state is its entries, one after another.
type member struct {
	*Node
	fetcher *fetch.Fetcher
	state   []byte
	memo    wire.Memo
	peers   []core.Peer
}

func (m *member) Apply(entry []byte)    { m.state = append(m.state, entry...) }
func (m *member) State() []byte         { return m.state }
func (m *member) Memo() wire.Memo       { return m.memo }
func (m *member) Escrowed() bool        { return true }
func (m *member) Flush() error          { return nil }
func (m *member) Move([]core.Peer)      {}
func (m *member) Blank() bool           { return false }
func (m *member) Escrows() bool         { return true }
func (m *member) MissedNothing() bool   { return true }
func (m *member) Replicas() []core.Peer { return m.peers }
func (m *member) Fitness() wire.Fitness { return wire.Fitness{Able: true} }

func (m *member) Restore(state []byte, memo wire.Memo) error {
	m.state, m.memo = slices.Clone(state), memo
	return nil
}

func (m *member) Receive(from core.Peer, message wire.Message) {
	_ = m.Node.Receive(from, message) || m.fetcher.Receive(from, message)
}

func (m *member) Wake() time.Time {
	m.Compact()
	return core.Earliest(m.Node.Wake(), m.fetcher.Wake())
}

// newGroup returns three replicas, the leader first, that are 10 ms from each other each way.
func newGroup(t testing.TB) (*testworld.World, []*member) {
	w, peers := testworld.New(1), []core.Peer{"@a", "@b", "@c"}
	var group []*member
	for _, p := range peers {
		w.Start(p, nil, func(env core.Env) core.Machine {
			m := &member{fetcher: fetch.New(env, fetch.Config{}), peers: peers}
			m.Node = testnet.Must(New(env, Config{FS: new(disk.Memory), LogSize: 16 << 10, App: m, Courier: m.fetcher}))
			group = append(group, m)
			return m
		})
	}
	if w.Run(2 * time.Second); !group[0].Leading() {
		t.Fatal("the first replica does not lead")
	}
	return w, group
}

func raftIn(m wire.Message) *raftpb.Message {
	inner := new(raftpb.Message)
	if envelope, ok := m.(*wire.Raft); ok {
		must(proto.Unmarshal(envelope.Body, inner))
	}
	return inner
}

func commitTime(w *testworld.World, leader *member, entry string, urgent bool) time.Duration {
	start := w.Now()
	leader.Propose([]byte(entry), urgent)
	w.Wake(leader.env.Self)
	w.RunUntil(time.Second, func() bool { return strings.HasSuffix(string(leader.state), entry) })
	return w.Now().Sub(start)
}

func TestOneLostPacketCostsAnUrgentEntryNothing(t *testing.T) {
	for _, kind := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgAppResp} {
		for urgent, want := range map[bool]time.Duration{true: 20 * time.Millisecond, false: 70 * time.Millisecond} {
			w, group := newGroup(t)
			w.Kill("@c")
			lost := false
			w.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
				if !lost && to != "@c" && raftIn(m).GetType() == kind {
					lost = true
					return nil, 0
				}
				return m, 10 * time.Millisecond
			}
			if took := commitTime(w, group[0], "entry", urgent); took > want || !lost {
				t.Errorf("without a %v, urgent %v: committed after %v of virtual time", kind, urgent, took)
			}
		}
	}
}

func TestAnAppendThatOvertakesAnotherIsNotWasted(t *testing.T) {
	w, group := newGroup(t)
	w.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if e := raftIn(m).GetEntries(); len(e) == 1 && string(e[0].GetData()) == "slow" {
			return m, 12 * time.Millisecond
		}
		return m, 10 * time.Millisecond
	}
	group[0].Propose([]byte("slow"), false)
	w.Wake(group[0].env.Self)
	if took := commitTime(w, group[0], "quick", false); took != 22*time.Millisecond {
		t.Errorf("committed after %v of virtual time", took)
	}
}

// Raft left to itself takes many round trips here, and falls further and further behind.
func TestLossesOnALongPathCostNoRoundTrips(t *testing.T) {
	w, group := newGroup(t)
	const way = 150 * time.Millisecond
	w.Path = func(_, _ core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if w.Rand.IntN(10) == 0 {
			return nil, 0
		}
		return m, way
	}
	w.Run(3 * time.Second)
	w.Kill("@c")
	for i := range 100 {
		for range 10 {
			group[0].Propose(make([]byte, 600), false)
			w.Wake(group[0].env.Self)
			w.Run(20 * time.Millisecond)
		}
		if took := commitTime(w, group[0], fmt.Sprint("entry ", i), true); took >= 3*way {
			t.Fatalf("entry %d was committed after %v of virtual time", i, took)
		}
		group[0].state, group[1].state = nil, nil
	}
}

func TestAppendsThatComeTogetherShareASync(t *testing.T) {
	w, group := newGroup(t)
	leader, follower, syncs := group[0], group[1], 0
	var held []wire.Message
	w.Path = func(_, to core.Peer, m wire.Message) (wire.Message, time.Duration) {
		if to == follower.env.Self {
			held = append(held, m)
		}
		return nil, 0
	}
	for range 10 {
		leader.Propose([]byte("entry"), false)
		w.Wake(leader.env.Self)
	}
	follower.FS.(*disk.Memory).OnWrite(func(op disk.Op) disk.Fault {
		if op.Kind == "sync" {
			syncs++
		}
		return disk.Works
	})
	w.Rand.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	for _, m := range held {
		follower.Receive(leader.env.Self, m)
	}
	if follower.Wake(); follower.store.last() != leader.store.last() || syncs != 1 {
		t.Errorf("it has %d entries of %d, after %d syncs", follower.store.last(), leader.store.last(), syncs)
	}
}

func TestALeaderThatExtendedItsTimeoutIsWaitedFor(t *testing.T) {
	w, group := newGroup(t)
	term := group[1].Term()
	group[0].ExtendTimeout(3 * time.Second)
	w.Kill("@a")
	if w.Run(3 * time.Second); group[1].Term() != term {
		t.Fatal("the followers did not wait")
	}
	if w.Run(time.Second); !group[1].Leading() && !group[2].Leading() {
		t.Fatal("the followers waited for ever")
	}
}

func TestTheLogInMemoryAndOnDiskStaysShort(t *testing.T) {
	w, group := newGroup(t)
	for i := range 5000 {
		commitTime(w, group[0], fmt.Sprintf("%50d", i), false)
		for _, m := range group {
			m.state = nil
		}
	}
	for _, m := range group {
		_, records, err := disk.OpenLog(m.FS, logName, m.LogSize)
		if first, _ := m.store.FirstIndex(); m.store.last()-first > 2*keptEntries || len(records) > keptEntries || err != nil {
			t.Errorf("%d entries in memory, %d records on disk, %v", m.store.last()-first, len(records), err)
		}
	}
}

func FuzzLoad(f *testing.F) {
	hard := &raftpb.HardState{Term: new(uint64(2)), Commit: new(uint64(2))}
	entry := &raftpb.Entry{Term: new(uint64(2)), Index: new(uint64(2)), Data: []byte("entry")}
	f.Add(wire.Marshal(&base{1, 1, 1, 1, image{[]Member{{1, "@a", true}}, []byte("state")}}), wire.Marshal(newUpdate(hard, []*raftpb.Entry{entry})))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := new(storage)
		if _, err := s.load([][]byte{disk.Seal(logFormat, first), second, second}); err == nil && (s.hard.GetCommit() > s.last() || s.hard.GetCommit() < s.applied) {
			t.Fatalf("commit index %d, outside %d to %d", s.hard.GetCommit(), s.applied, s.last())
		}
	})
}

// Whatever is sent in a replica's name, the receiver must go on. It need not go on
// agreeing: replicas hold the authority's key, and so are trusted.
func FuzzReceive(f *testing.F) {
	_, group := newGroup(f)
	for kind := raftpb.MsgApp; kind <= raftpb.MsgPreVoteResp; kind++ {
		for to, m := range group[:2] {
			f.Add(uint8(to), testnet.Must(proto.Marshal(&raftpb.Message{
				Type: &kind, From: new(group[1-to].store.id), To: new(m.store.id), Term: new(m.Term()),
				Index: new(m.store.last()), LogTerm: new(m.Term()), Commit: new(m.store.last() + 1),
				Entries: []*raftpb.Entry{{Term: new(m.Term()), Index: new(m.store.last() + 1), Data: []byte("entry")}},
			})))
		}
	}
	f.Fuzz(func(t *testing.T, to uint8, body []byte) {
		w, group := newGroup(t)
		m, from := group[to%2], group[1-to%2]
		m.Receive(from.env.Self, &wire.Raft{Group: m.store.group, Body: body})
		w.Wake(m.env.Self)
		w.Run(time.Second)
	})
}
