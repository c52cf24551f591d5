package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/wire"
)

// longTrip is a round trip that is worth extra packets, or some risk, to save.
const longTrip = 100 * time.Millisecond

// sender is what a node remembers about messages, within one run of Raft.
type sender struct {
	answeredAt time.Time // when the leader was last shown that this follower is there
	answered   uint64    // how many copies of answers it has sent
	feeds
	appends
	images
}

// drain does all that Raft asks for.
func (n *Node) drain() {
	for n.write(false) && n.raft.HasReady() {
		rd := n.raft.Ready()
		if rd.SoftState != nil {
			n.changeRole(rd.SoftState)
		}
		if !raft.IsEmptySnap(rd.Snapshot) && !n.restoreImage(rd.Snapshot, n.awaitedMemo) {
			return
		}
		voted := !raft.IsEmptyHardState(rd.HardState) && raft.MustSync(rd.HardState, n.store.hard, 0)
		n.store.save(rd.HardState, rd.Entries)
		// A leader's disk is only one of the majority, so its entries travel while it
		// syncs (Ongaro's thesis, 10.2.1).
		if len(rd.Entries) > 0 {
			n.feedAll()
		}
		for _, m := range rd.Messages {
			n.route(m)
		}
		if voted && !n.write(true) {
			return // the election's timers allow for this wait: see noteSync
		}
	}
}

// route acts on one of the messages in which Raft asks for things to be done.
func (n *Node) route(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		for _, answer := range m.GetResponses() {
			if answer.GetType() == raftpb.MsgStorageAppendResp {
				n.step(answer) // it only says that the entries can be read
			} else {
				n.answer(answer)
			}
		}
	case raftpb.MsgStorageApply:
		for _, e := range m.GetEntries() {
			if e.GetType() == raftpb.EntryConfChange {
				n.applyMembers(e)
			} else if len(e.GetData()) > 0 {
				n.apply(e.GetData())
			}
			n.store.applied, n.feedAt = e.GetIndex(), n.now
		}
		for _, answer := range m.GetResponses() {
			n.step(answer)
		}
	case raftpb.MsgVote:
		n.voteRequests = append(n.voteRequests, m)
		n.send(m)
	default:
		if m.GetType() != raftpb.MsgApp || n.shared(m.GetTo()) == 0 {
			n.send(m)
		}
	}
}

// answer sends m once all that the log holds now is on disk.
func (n *Node) answer(m *raftpb.Message) {
	if !n.store.writer.hold(m) {
		n.deliver(m)
	}
}

func (n *Node) deliver(m *raftpb.Message) {
	if m.GetTo() == n.store.id {
		n.step(m)
		n.feedAt = n.now
	} else {
		n.send(m)
	}
}

// write moves the log towards the disk or, with wait, all the way. It reports
// whether the node is sound.
func (n *Node) write(wait bool) bool {
	if w := n.store.writer; !n.Sound() || w.writing == nil && w.next == nil {
		return n.Sound()
	}
	began := n.env.Clock.Now()
	answers, err := n.store.writer.advance(began, wait)
	if err != nil {
		n.fail(err)
		return false
	}
	n.noteSync(began)
	for _, m := range answers {
		n.deliver(m)
	}
	return true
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
	if m.GetType() == raftpb.MsgSnap && n.offered != nil && digestIn(m.GetSnapshot()) == digestIn(n.offered) {
		m.Context = wire.Marshal(&n.offeredMemo)
	}
	body, err := proto.Marshal(m)
	must(err)
	out := wire.Raft{Group: n.store.group, Body: body, Doubt: n.doubt, Imported: n.store.imported, Busy: max(0, n.busyUntil.Sub(n.now)), Successor: n.successor}
	copies := 1
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		out.Match = n.progress(m.GetTo()).Match
		out.MatchTerm, out.Secured = n.store.termAt(out.Match), min(n.secured, out.Match)
		out.Applied, out.Last = n.store.applied, n.store.last()
		out.Beat, copies = n.number(m.GetTo()), n.copiesFor(to)
	case raftpb.MsgApp:
		out.Match = n.shared(m.GetTo())
	case raftpb.MsgSnap:
		// Raft would wait for ever to hear how it went. This way it asks again.
		n.imagesSent = append(n.imagesSent, m.GetTo())
	case raftpb.MsgHeartbeatResp:
		// Each packet wakes the leader, and heartbeats that bring news need no answer.
		if n.now.Sub(n.answeredAt) < heartbeat*3/4 {
			return
		}
		copies, n.answeredAt = n.copiesFor(to), n.now
	case raftpb.MsgAppResp:
		copies = 2
		if !m.GetReject() {
			n.answeredAt = n.now
		}
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		copies = 2 * n.copiesFor(to)
	}
	for range copies {
		if m.GetType() == raftpb.MsgHeartbeatResp || m.GetType() == raftpb.MsgAppResp {
			n.answered++
			out.Beat = n.answered
		}
		n.env.Net.Send(new(out), to)
		out.Beat = 0
	}
}

// step gives Raft a message. An error means only that Raft ignored it, as from a non-member.
func (n *Node) step(m *raftpb.Message) { _ = n.raft.Step(m) }
