package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

const (
	// MaxEntry bounds an entry, which has to fit in one message.
	MaxEntry = wire.MaxSize - 1<<10

	maxAppend = 32 << 10
	// onePacket bounds what is sent twice. More travels on a stream, where a copy
	// would only wait behind the original.
	onePacket = 1100
	maxResend = 4 << 10
	// streamWindow is about what a stream that loses packets passes in a round trip.
	streamWindow = 6 << 10
)

// sender is what a node remembers about messages, within one run of Raft.
type sender struct {
	urgent   bool      // an entry that has not been sent yet is holding up a statement
	resendAt time.Time // when entries that are still uncommitted count as lost
	resends  int
	early    []*raftpb.Message  // appends that overtook the one before them
	streamed map[uint64]stretch // by member
	images
}

// drain does all that Raft asks for.
func (n *Node) drain() {
	for n.Sound() && n.raft.HasReady() {
		rd := n.raft.Ready()
		if rd.SoftState != nil {
			n.changeRole(rd.SoftState)
		}
		// A leader's disk is only one of the majority, and Raft does not count it
		// until Advance. So its entries travel while it syncs (Ongaro's thesis, 10.2.1).
		var afterSync []*raftpb.Message
		for _, m := range rd.Messages {
			if m.GetType() == raftpb.MsgApp {
				n.send(m)
			} else {
				afterSync = append(afterSync, m)
			}
		}
		n.urgent = false
		if !raft.IsEmptySnap(rd.Snapshot) && !n.restoreImage(rd.Snapshot) {
			return
		}
		before := n.env.Clock.Now()
		if err := n.store.save(rd.HardState, rd.Entries); err != nil {
			n.fail(err)
			return
		}
		n.noteSync(before)
		for _, m := range afterSync {
			n.send(m)
		}
		for _, e := range rd.CommittedEntries {
			if e.GetType() == raftpb.EntryConfChange {
				n.applyMembers(e)
			} else if len(e.GetData()) > 0 {
				n.App.Apply(e.GetData())
			}
			n.store.applied, n.resendAt, n.resends = e.GetIndex(), time.Time{}, 0
		}
		n.raft.Advance(rd)
	}
}

func (n *Node) send(m *raftpb.Message) {
	to := n.peerOf(m.GetTo())
	if to == "" {
		return
	}
	if m.GetType() == raftpb.MsgApp && !n.trimStreamed(to, m) {
		return
	}
	body, err := proto.Marshal(m)
	must(err)
	out := &wire.Raft{Group: n.store.group, Body: body, Doubt: n.doubt, Busy: max(0, n.busyUntil.Sub(n.now))}
	copies := 1
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		out.Match = n.progress(m.GetTo()).Match
		out.MatchTerm, out.Secured = n.store.termAt(out.Match), min(n.secured, out.Match)
	case raftpb.MsgApp:
		// Each copy is acknowledged, which hides the loss of an answer too.
		if len(body) <= onePacket && len(m.GetEntries()) > 0 && (n.urgent || !n.appliedThisTerm()) {
			copies = 2
		}
	case raftpb.MsgSnap:
		// Raft would wait for ever to hear how it went. This way it asks again.
		n.imagesSent = append(n.imagesSent, m.GetTo())
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		copies = 2
	}
	for range copies {
		n.env.Net.Send(out, to)
	}
}

// A stretch is the entries past one index and up to another, on their way over a stream.
type stretch struct {
	after, last uint64
	due         time.Time
}

// trimStreamed takes from an append the entries that a stream is still carrying,
// and reports whether to send the rest. Raft repeats a follower's whole backlog at
// every heartbeat and every refusal, which is faster than a lossy stream can pass
// it: a replica that had been away would never catch up.
func (n *Node) trimStreamed(to core.Peer, m *raftpb.Message) bool {
	if len(m.GetEntries()) == 0 {
		return true
	}
	s, trip := n.streamed[m.GetTo()], n.QuorumTrip()
	if p := n.live(to); p != nil {
		trip = p.trip()
	}
	if index := m.GetIndex(); n.now.After(s.due) || index < s.after || index > s.last {
		s = stretch{index, index, n.now.Add(2 * trip)}
	}
	carried := s.last - m.GetIndex()
	if carried >= uint64(len(m.GetEntries())) {
		return false
	} else if carried > 0 {
		m.Index, m.LogTerm, m.Entries = m.Entries[carried-1].Index, m.Entries[carried-1].Term, m.Entries[carried:]
	}
	if size := proto.Size(m); size > onePacket {
		s.last += uint64(len(m.GetEntries()))
		// Only by the time that these bytes take, so that a stretch which the
		// follower has dropped is not kept alive by those behind it.
		s.due = s.due.Add(trip * time.Duration(size) / streamWindow)
		n.streamed[m.GetTo()] = s
	}
	return true
}

func (n *Node) progress(id uint64) (p tracker.Progress) {
	n.raft.WithProgress(func(of uint64, _ raft.ProgressType, progress tracker.Progress) {
		if of == id {
			p = progress
		}
	})
	return p
}

// resend repeats entries whose commit is overdue. Left to itself, Raft finds out
// about a lost append only two round trips after its next heartbeat.
func (n *Node) resend() time.Time {
	if n.role != raft.StateLeader || n.store.applied == n.store.last() {
		return core.Never
	}
	if !n.resendAt.IsZero() && !n.now.Before(n.resendAt) {
		n.resendAt, n.resends = time.Time{}, min(n.resends+1, 6)
		for _, m := range n.store.members {
			p := n.progress(m.ID)
			if m.ID == n.store.id || p.Match == 0 || n.now.Sub(n.heard[m.ID]) > n.timeout() {
				continue
			}
			if entries := n.store.after(p.Match, maxResend); len(entries) > 0 && len(entries[0].GetData()) <= maxResend {
				n.send(&raftpb.Message{
					Type: raftpb.MsgApp.Enum(), From: new(n.store.id), To: new(m.ID), Term: new(n.Term()),
					Index: new(p.Match), LogTerm: new(n.store.termAt(p.Match)), Entries: entries, Commit: new(n.store.applied),
				})
			}
		}
	}
	if n.resendAt.IsZero() {
		n.resendAt = n.now.Add((n.QuorumTrip()*3/2 + 20*time.Millisecond) << n.resends)
	}
	return n.resendAt
}

// stepAppend steps an append, and then any that came too early for it. An early
// one is refused as usual, in case the gap is a loss; but if it was only jitter,
// the entries are acknowledged without the round trip that the refusal costs.
func (n *Node) stepAppend(m *raftpb.Message) {
	if m.GetIndex() > n.store.last() && len(m.GetEntries()) > 0 {
		n.early = append(n.early[max(0, len(n.early)-15):], m)
	}
	for {
		if n.admitAppend(m) {
			n.step(m)
			n.drain()
		}
		i := slices.IndexFunc(n.early, func(e *raftpb.Message) bool { return e.GetIndex() <= n.store.last() })
		if i < 0 || !n.Sound() {
			return
		}
		m = n.early[i]
		n.early = slices.Delete(n.early, i, i+1)
	}
}

// step has nothing to do about an error: Raft has ignored a stranger's message.
func (n *Node) step(m *raftpb.Message) { _ = n.raft.Step(m) }
