package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/wire"
)

// MaxEntry bounds an entry, which has to fit in one message.
const MaxEntry = wire.MaxSize - 1<<10

// longTrip is a round trip that is worth extra packets, or some risk, to save.
const longTrip = 100 * time.Millisecond

// sender is what a node remembers about messages, within one run of Raft.
type sender struct {
	feeds
	appends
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
		if len(rd.Entries) > 0 {
			n.feedAll(rd.Entries)
		}
		var afterSync []*raftpb.Message
		for _, m := range rd.Messages {
			if m.GetType() != raftpb.MsgApp {
				afterSync = append(afterSync, m)
			} else if n.shared(m.GetTo()) == 0 {
				n.send(m)
			}
		}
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
			n.store.applied, n.feedAt = e.GetIndex(), n.now
		}
		n.raft.Advance(rd)
	}
}

// message begins one that does not come from Raft itself.
func (n *Node) message(kind raftpb.MessageType, to uint64) *raftpb.Message {
	return &raftpb.Message{Type: &kind, From: new(n.store.id), To: &to, Term: new(n.Term())}
}

func (n *Node) send(m *raftpb.Message) {
	to := n.peerOf(m.GetTo())
	if to == "" {
		return
	}
	body, err := proto.Marshal(m)
	must(err)
	out := &wire.Raft{Group: n.store.group, Body: body, Doubt: n.doubt, Busy: max(0, n.busyUntil.Sub(n.now)), Heir: n.heir}
	copies := 1
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		out.Match = n.progress(m.GetTo()).Match
		out.MatchTerm, out.Secured = n.store.termAt(out.Match), min(n.secured, out.Match)
		copies = n.copiesFor(to)
	case raftpb.MsgApp:
		out.Match = n.shared(m.GetTo())
	case raftpb.MsgSnap:
		// Raft would wait for ever to hear how it went. This way it asks again.
		n.imagesSent = append(n.imagesSent, m.GetTo())
	case raftpb.MsgAppResp:
		copies = 2
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		copies = 2 * n.copiesFor(to)
	}
	for range copies {
		n.env.Net.Send(out, to)
	}
}

// step has nothing to do about an error: Raft has ignored a stranger's message.
func (n *Node) step(m *raftpb.Message) { _ = n.raft.Step(m) }
