package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// grace is how long restarted replicas without a leader wait for the missing.
const grace = 1500 * time.Millisecond

// guard protects Raft, which trusts every disk, from one that has been rolled
// back. Such a replica has forgotten entries that it acknowledged, and votes.
//
// So a restarted replica does not vote until a leader has brought it up to date.
// If it is the only one in trouble the others elect that leader by themselves,
// and nothing is lost. If there is no leader it must vote after all. It then
// backs the best log in sight, in a term that it cannot have voted in, and the
// leader that it elects is in doubt: see [Node.Doubt].
type guard struct {
	restarted  bool        // and has neither caught up nor given up on that
	leaderless time.Time   // since when it has heard a majority, but no leader
	doubt      bool        // see [Node.Doubt]
	newGroup   bool        // see [Node.InNewGroup]
	hasMoved   bool        // see [Node.HasMoved]
	copied     bool        // it has taken an ID of its own since it started
	caughtUp   bool        // see [Node.CaughtUp]
	secured    uint64      // see [Node.Secured]
	joining    []core.Peer // those that it has seen added, and not yet seen vote
	goal       goal        // what it must apply to be up to date
	suspicion
	currency
}

// A goal is where the leader's log ended up to 3 s ago. Its present end would not do: on a
// long path, a busy leader is always further on than anything that a follower knows to be
// committed.
type goal struct {
	term, index uint64    // the leader's term, and its last index then
	until       time.Time // when it is replaced by a newer one
}

// Doubt reports whether the log may have lost committed entries. Doubt spreads
// from voters to the leader and from there to its followers, until a leader that
// has made up for any loss calls [Node.EndDoubt].
func (n *Node) Doubt() bool { return n.doubt }

// EndDoubt ends a leader's doubt.
func (n *Node) EndDoubt() {
	n.doubt, n.newGroup = false, false
	n.store.setImported(false)
}

// Imported reports whether version 5 has had a hand in the log since a leader last ended its doubt.
// The log may then have orders that were never offered to the escrow. A follower takes this from its leader, with the log.
func (n *Node) Imported() bool { return n.store.imported }

// InNewGroup reports whether the node has been in doubt ever since it founded its group, or entered it.
func (n *Node) InNewGroup() bool { return n.newGroup }

// CaughtUp reports whether the node is sound, and has at some time since it
// started held all that a leader had.
func (n *Node) CaughtUp() bool { return n.caughtUp && n.Sound() }

// upToDate reports whether the node has applied all that the leader lately had.
func (n *Node) upToDate() bool {
	if n.role == raft.StateLeader {
		return n.Leading()
	}
	p := n.live(n.Leader())
	if p == nil || p.Term != n.Term() {
		return false
	}
	if n.goal.term != p.Term || n.now.After(n.goal.until) {
		n.goal = goal{p.Term, p.LastIndex, n.now.Add(maxTrip)}
	}
	return n.store.applied >= n.goal.index && n.appliedThisTerm()
}

// watchRestart lets a restarted replica vote: once it has caught up with a leader or, if there
// is none, once it has heard all that it knows of, or a majority of the voters for 1.5 s.
func (n *Node) watchRestart() {
	if !n.caughtUp && n.upToDate() {
		n.caughtUp, n.restarted, n.wary = true, false, false
	}
	if n.caughtUp && n.lead != raft.None || !n.restarted && !n.doubt {
		n.leaderless = time.Time{}
		return
	}
	electorate := n.electorate()
	voters, heard, term, led := len(electorate), 0, n.Term(), n.lead != raft.None
	for _, name := range electorate {
		if p := n.live(name); p != nil {
			heard, term, led = heard+1, max(term, p.Term), led || p.Led
		} else if name == n.env.Self {
			heard++
		}
	}
	missing := heard < voters
	if n.restarted {
		for _, name := range n.outsiders() {
			if p := n.live(name); p != nil {
				term, led = max(term, p.Term), led || p.Led
			} else {
				missing = true
			}
		}
	}
	// The wait for the missing also runs under a leader that it does not believe.
	if led && !n.wary || heard <= voters/2 || n.restarted && n.mayBeLeftOut() {
		n.leaderless = time.Time{}
		return
	}
	if n.leaderless.IsZero() {
		n.leaderless = n.now
	}
	if led || !n.restarted || missing && n.now.Sub(n.leaderless) < grace {
		return
	}
	if heard < voters {
		// Far past the terms of those unheard. One of them may have made such a jump, which only the clock can tell.
		term = max(term, uint64(max(0, n.env.Clock.Wall().UnixMicro()))) + 1000 + n.env.Rand.Uint64N(1_000_000)
	}
	n.restarted, n.wary = false, false
	n.skipTo(term)
}

// electorate returns the replicas that vote. Without a log, it has to assume that all do.
func (n *Node) electorate() (peers []core.Peer) {
	for _, m := range n.store.members {
		if m.Voter {
			peers = append(peers, m.Peer)
		}
	}
	if peers == nil {
		return n.App.Replicas()
	}
	return peers
}

// skipTo moves to a term, and casts no vote in it.
func (n *Node) skipTo(term uint64) {
	hard := &raftpb.HardState{Term: &term, Vote: new(n.store.id), Commit: n.store.hard.Commit}
	n.store.save(hard, nil)
	n.write(true)
	n.restart()
}

// maySupport reports whether the node may vote, or stand, for a log that ends so.
func (n *Node) maySupport(lastTerm, lastIndex uint64) bool {
	if n.restarted || n.mayBeOutlived() || n.mayBeOutweighed() || n.outdated() {
		return false
	}
	if !n.doubt {
		return true
	}
	inGrace := !n.leaderless.IsZero() && n.now.Sub(n.leaderless) < grace
	for _, name := range n.electorate() {
		p := n.peers[name]
		if p == nil || p.Group != n.store.group || cmp.Or(cmp.Compare(p.LastTerm, lastTerm), cmp.Compare(p.LastIndex, lastIndex)) <= 0 {
			continue
		}
		// The better log may hold the only copy of an acknowledged change. So while
		// its replica is there and could lead, no time is too long to wait for it.
		there := n.now.Sub(p.at) < liveFor && n.now.Sub(p.confirmed) < maxTrip
		// But a life to which this log gives no vote may have none in its own either.
		there = there && (slices.Contains(n.store.members, Member{p.ID, name, true}) || !n.doneYielding())
		if !n.caughtUp && there && p.Fitness.Able || inGrace && n.live(name) != nil {
			return false
		}
	}
	return true
}

// receiveRaft passes on the messages that Raft can safely be shown.
func (n *Node) receiveRaft(from core.Peer, envelope *wire.Raft) {
	m := new(raftpb.Message)
	if !n.Sound() || proto.Unmarshal(envelope.Body, m) != nil || m.GetTo() != n.store.id || m.GetTerm() == 0 || m.GetTerm() > math.MaxInt64 {
		return
	}
	if m.GetType() != raftpb.MsgApp && m.GetType() != raftpb.MsgHeartbeat {
		n.takeAppends()
	}
	if n.drain(); !n.enter(envelope.Group) || !n.note(from, m.GetFrom()) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if n.ignoresCandidate(from) || n.inLease(m) || !n.maySupport(m.GetLogTerm(), m.GetIndex()) {
			return
		}
		if !n.yield(m) {
			return
		}
	case raftpb.MsgVoteResp:
		n.doubt = n.doubt || envelope.Doubt && n.role == raft.StateCandidate && !m.GetReject()
	case raftpb.MsgPreVoteResp:
	case raftpb.MsgTimeoutNow:
		if n.restarted || m.GetIndex() > n.store.last() {
			return // it would lose, and will be asked again
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if n.role == raft.StateLeader && m.GetTerm() == n.Term() {
			if m.GetIndex() > n.store.last() {
				return
			}
			n.heard[m.GetFrom()], n.feedAt = n.now, n.now
			n.noteAnswer(m.GetFrom(), envelope.Beat)
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetTerm() >= n.Term() {
			if n.believes(from, m.GetTerm(), envelope) && !n.ignores(from, m.GetTerm(), envelope.Beat) {
				n.follow(from, m, envelope)
			}
			return
		}
	default:
		return
	}
	n.step(m)
}

// follow takes a message of the current leader.
func (n *Node) follow(from core.Peer, m *raftpb.Message, envelope *wire.Raft) {
	n.hearLeader(envelope)
	if envelope.Doubt {
		n.goal = goal{} // the entries that settle it are still to come
	}
	n.doubt = envelope.Doubt || n.doubt && !n.upToDate()
	n.newGroup = n.newGroup && n.doubt
	n.store.setImported(envelope.Imported || n.store.imported && n.doubt)
	switch m.GetType() {
	case raftpb.MsgApp:
		if wellFormed(m) {
			n.receiveAppend(m, envelope.Match == 0)
		}
	case raftpb.MsgSnap:
		at := m.GetSnapshot().GetMetadata()
		if n.contradicts(at.GetIndex(), at.GetTerm()) {
			n.discard()
		}
		if at.GetIndex() <= n.store.applied {
			n.acknowledge(m, at.GetIndex())
		} else {
			n.fetchImage(from, m)
		}
	case raftpb.MsgHeartbeat:
		match := max(envelope.Match, m.GetCommit())
		if match > n.store.applied && match <= n.store.last() && envelope.MatchTerm == 0 {
			// The leader has compacted that entry away, and will send an image. Nothing
			// shows whether the entries here are still the leader's, so none is committed.
			m.Commit = nil
			n.step(m)
			return
		}
		if match > n.store.last() || match > n.store.applied && n.store.termAt(match) != envelope.MatchTerm {
			// A leader never takes back what it believes a follower to hold, and
			// Raft would panic at this heartbeat. A new term makes it look again.
			n.env.Log.Warn("this replica's log has gone back in time; catching up again")
			n.skipTo(m.GetTerm() + 1)
			return
		}
		n.secured = max(n.secured, envelope.Secured)
		n.pursue(envelope)
		n.step(m)
	}
}

// wellFormed reports whether an append's entries could be part of a leader's log.
func wellFormed(m *raftpb.Message) bool {
	index, term := m.GetIndex(), m.GetLogTerm()
	if index > math.MaxInt64 || term > m.GetTerm() || (index == 0) != (term == 0) {
		return false
	}
	for _, e := range m.GetEntries() {
		if e.GetIndex() != index+1 || e.GetTerm() < max(term, 1) || e.GetTerm() > m.GetTerm() {
			return false
		}
		if _, valid := parseChange(e); !valid && e.GetType() != raftpb.EntryNormal {
			return false
		}
		index, term = e.GetIndex(), e.GetTerm()
	}
	return true
}

// contradicts reports whether the leader has, at index, an entry of another term
// than the one that this replica knows to be committed there.
func (n *Node) contradicts(index, term uint64) bool {
	if index > n.store.applied {
		return false
	}
	own := n.store.termAt(index)
	return own != 0 && own != term || term > n.store.termAt(n.store.applied)
}

// admitAppend reports whether Raft may see an append, and trims it. Raft takes on
// trust whatever lies below its commit index, and ignores what follows that.
func (n *Node) admitAppend(m *raftpb.Message) bool {
	if m.GetTerm() < n.Term() {
		return false
	}
	for {
		if n.contradicts(m.GetIndex(), m.GetLogTerm()) {
			n.discard()
			return false
		}
		if m.GetIndex() >= n.store.applied {
			return true
		}
		if len(m.GetEntries()) == 0 {
			n.acknowledge(m, m.GetIndex())
			return false
		}
		m.Index, m.LogTerm, m.Entries = m.Entries[0].Index, m.Entries[0].Term, m.Entries[1:]
	}
}

func (n *Node) acknowledge(m *raftpb.Message, index uint64) {
	n.answer(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: m.To, To: m.From, Term: m.Term, Index: &index})
}

// discard drops a log that the group has left behind. That takes two faults at
// once: a leader elected by an old disk while this replica was away.
func (n *Node) discard() {
	n.env.Log.Error("the other replicas have lost entries that this one holds as committed; following them")
	n.store.jump(0, 0, nil)
	n.startEmpty()
	n.restarted, n.doubt = true, true
}

// startEmpty goes on from a log that has just been emptied in memory.
func (n *Node) startEmpty() {
	must(n.App.Restore(nil, wire.Memo{}))
	n.guard, n.store.imported = guard{}, false
	n.rewrite()
	n.restart()
}
