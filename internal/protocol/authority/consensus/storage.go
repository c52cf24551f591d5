package consensus

import (
	"errors"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
)

const (
	logName   = "raft"
	logFormat = "halden-raft/v1"

	// keptEntries outlive a compaction in memory, for followers that are a little behind.
	keptEntries = 512

	// native is a bit that no ID has. It is set in the vote on disk unless the log is [Node.Imported].
	native = 1 << 62
)

// An image is all that the log up to some entry comes to.
type image struct {
	members []Member // the group at that entry
	state   []byte   // from [Application.State]
}

func (m *image) Code(c *wire.Codec) {
	wire.List(c, &m.members, maxMembers, func(m *Member) { m.code(c) })
	c.Bytes(&m.state, math.MaxInt32)
}

// A base is the first record on disk.
type base struct {
	group, id, index, term uint64 // of the group and this member; of the last entry in the image
	image
}

func (m *base) Code(c *wire.Codec) {
	for _, v := range []*uint64{&m.group, &m.id, &m.index, &m.term} {
		wire.Number(c, v)
	}
	m.image.Code(c)
}

// An update is any later record. Its entries replace those from the same index on.
type update struct {
	term, vote, commit, first uint64        // Raft's hard state; the index of entries[0]
	entries                   []storedEntry // consecutive; may be empty
}

type storedEntry struct {
	term    uint64 // in which it was proposed
	members bool   // it is a change of members
	data    []byte // the application's entry, or the change
}

func (m *update) Code(c *wire.Codec) {
	for _, v := range []*uint64{&m.term, &m.vote, &m.commit, &m.first} {
		wire.Number(c, v)
	}
	wire.List(c, &m.entries, math.MaxInt32, func(e *storedEntry) {
		wire.Number(c, &e.term)
		c.Bool(&e.members)
		c.Bytes(&e.data, wire.MaxSize)
	})
}

func newUpdate(hard *raftpb.HardState, entries []*raftpb.Entry) *update {
	u := &update{term: hard.GetTerm(), vote: hard.GetVote(), commit: hard.GetCommit()}
	for _, e := range entries {
		u.first = entries[0].GetIndex()
		u.entries = append(u.entries, storedEntry{e.GetTerm(), e.GetType() == raftpb.EntryConfChange, e.GetData()})
	}
	return u
}

// storage is the log on disk, with a copy in memory for Raft to read.
type storage struct {
	*raft.MemoryStorage
	writer    *writer           // the only way to the file
	group, id uint64            // of the Raft group, 0 before joining one; and of this member
	hard      *raftpb.HardState // term, vote and commit index, perhaps not on disk yet
	applied   uint64            // the last index given to the application
	members   []Member          // as of applied
	imported  bool              // see [Node.Imported]
	memo      wire.Memo         // of the state that was loaded
}

// record returns an update for the disk.
func (s *storage) record(hard *raftpb.HardState, entries []*raftpb.Entry) []byte {
	return wire.Marshal(s.update(hard, entries))
}

func (s *storage) update(hard *raftpb.HardState, entries []*raftpb.Entry) *update {
	if !s.imported {
		hard = &raftpb.HardState{Term: hard.Term, Vote: new(hard.GetVote() | native), Commit: hard.Commit}
	}
	return newUpdate(hard, entries)
}

func (s *storage) setImported(imported bool) {
	if s.imported != imported {
		s.imported = imported
		s.writer.queue(s.record(s.hard, nil))
	}
}

// openStorage returns the log and the state at its start. If the log is damaged
// it returns what comes before the damage, which is no worse than an old disk.
func openStorage(fs disk.FS, size int) (s *storage, state []byte, damage, err error) {
	log, records, err := disk.OpenLog(fs, logName, size)
	if errors.Is(err, disk.ErrCorrupt) {
		damage = err
	} else if err != nil {
		return nil, nil, nil, err
	}
	s = &storage{writer: &writer{fs: fs, log: log, full: log.Full()}}
	s.reset(0, 0)
	if len(records) > 0 {
		if state, err = s.load(records); err != nil {
			return nil, nil, nil, fmt.Errorf("the replicated log: %w", err)
		}
	}
	return s, state, damage, nil
}

func (s *storage) load(records [][]byte) (state []byte, err error) {
	var b base
	data, err := disk.Unseal(logFormat, records[0])
	if err != nil {
		return nil, err
	}
	if err := wire.Unmarshal(data, &b); err != nil {
		return nil, err
	}
	s.reset(b.group, b.id)
	s.jump(b.index, b.term, b.members)
	var memo []uint64
	for _, record := range records[1:] {
		var u update
		if err := wire.Unmarshal(record, &u); err != nil {
			return nil, err
		}
		if len(u.entries) > 0 && (u.first <= b.index || u.first > s.last()+1) {
			return nil, fmt.Errorf("entry %d is out of place", u.first)
		}
		if len(u.entries) == 0 && u.first > 0 {
			memo = append(memo, u.first)
		}
		entries := make([]*raftpb.Entry, len(u.entries))
		for i, e := range u.entries {
			entries[i] = &raftpb.Entry{Term: new(e.term), Index: new(u.first + uint64(i)), Data: e.data}
			if e.members {
				entries[i].Type = raftpb.EntryConfChange.Enum()
			}
		}
		must(s.Append(entries))
		s.hard = &raftpb.HardState{Term: new(u.term), Vote: new(u.vote &^ native), Commit: new(min(max(u.commit, b.index), s.last()))}
		s.imported = u.vote&native == 0
	}
	s.memo = memoOf(memo)
	return b.state, nil
}

// reset empties the copy in memory. Like jump, it is followed by a rewrite.
func (s *storage) reset(group, id uint64) {
	*s = storage{MemoryStorage: raft.NewMemoryStorage(), writer: s.writer, group: group, id: id, hard: &raftpb.HardState{}, imported: s.imported}
}

// jump drops all entries, and goes on from a state that stands for those up to index.
func (s *storage) jump(index, term uint64, members []Member) {
	s.MemoryStorage, s.applied, s.members = raft.NewMemoryStorage(), index, members
	s.hard = &raftpb.HardState{Term: new(max(s.hard.GetTerm(), term)), Vote: s.hard.Vote, Commit: new(index)}
	if index > 0 {
		must(s.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}))
	}
}

// save takes entries and a new term or vote, and queues them for the disk. A new
// commit index alone waits for the next write: it can always be learned again.
func (s *storage) save(hard *raftpb.HardState, entries []*raftpb.Entry) {
	if raft.IsEmptyHardState(hard) {
		hard = s.hard
	}
	if raft.MustSync(hard, s.hard, len(entries)) {
		s.writer.queue(s.record(hard, entries))
	}
	s.hard = hard
	must(s.Append(entries))
}

// rewrite replaces the file by state, which is as of s.applied, and what follows it.
func (s *storage) rewrite(state []byte, memo wire.Memo) error {
	b := base{s.group, s.id, s.applied, s.termAt(s.applied), image{s.members, state}}
	records := [][]byte{disk.Seal(logFormat, wire.Marshal(&b)), s.record(s.hard, s.after(s.applied, math.MaxUint64))}
	err := s.writer.rewrite(append(records, s.memoRecords(memo)...)...)
	if first, _ := s.FirstIndex(); s.applied > first+keptEntries {
		must(s.MemoryStorage.Compact(s.applied - keptEntries))
	}
	return err
}

func (s *storage) last() uint64 {
	last, _ := s.LastIndex()
	return last
}

// termAt returns 0 for an entry that is not held.
func (s *storage) termAt(index uint64) uint64 {
	term, _ := s.Term(index)
	return term
}

// after returns the entries that follow index, unless they are no longer held.
func (s *storage) after(index, maxSize uint64) []*raftpb.Entry {
	if index >= s.last() {
		return nil
	}
	entries, _ := s.Entries(index+1, s.last()+1, maxSize)
	return entries
}

// raftStorage is the [raft.Storage] of a node.
type raftStorage struct {
	*storage
	node *Node
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hard, confState(s.members), nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.node.offerImage(), nil }

// must is for errors that only a mistake in this package can cause.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
