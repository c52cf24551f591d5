package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"halden.example/halden/internal/protocol/core"
)

// Raft learns of a lost append from a refusal, a round trip later, and then probes
// for another. On a long path that loses packets it spends most of its time so. Here
// Raft only finds where a follower's log meets the leader's. From there the leader
// sends each entry again and again until it is acknowledged, in appends of one
// packet, and the follower pieces them together (appends.go). So a loss costs
// [repeatEvery], however long the path.
const (
	repeatEvery = 40 * time.Millisecond

	// onePacket is the entries that an append takes, unless the first alone is larger.
	onePacket     = 1000
	entryOverhead = 20

	// Of the entries that a follower has not acknowledged, feedWindow may be on their
	// way, and the first repeatWindow are repeated.
	feedWindow   = 128 << 10
	repeatWindow = 32 << 10
)

// feeds is a leader's state for sending entries.
type feeds struct {
	urgent bool             // an entry that has not been sent yet is holding up a statement
	feedAt time.Time        // when something is next due to be sent
	fed    map[uint64]*feed // by member
}

type feed struct {
	sent            uint64    // the last index that has gone out once
	repeatAt        time.Time // when those not acknowledged go out again
	commit, secured uint64    // as the follower was last told
}

// shared returns the last entry that a follower is known to have in common with
// the leader, or 0 if Raft has yet to find one.
func (n *Node) shared(id uint64) uint64 {
	index := n.progress(id).Match
	// After an election its keepalive tells that a round trip sooner than Raft would.
	// An older one may be of a disk that has gone back since.
	if p := n.peers[n.peerOf(id)]; index == 0 && p != nil && p.ID == id && p.Group == n.store.group && n.now.Sub(p.at) < liveFor &&
		p.LastTerm < n.Term() && p.LastTerm == n.store.termAt(p.LastIndex) {
		index = p.LastIndex
	}
	if n.store.termAt(index) == 0 {
		return 0 // it is compacted away, so Raft has to send an image
	}
	return index
}

// feedAll sends the followers what is due.
func (n *Node) feedAll() {
	if n.feedAt = core.Never; n.role != raft.StateLeader {
		return
	}
	n.noteSecured()
	for _, m := range n.store.members {
		if m.ID == n.store.id {
			continue
		}
		from := n.shared(m.ID)
		if from == 0 || n.now.Sub(n.heard[m.ID]) > n.timeout() {
			delete(n.fed, m.ID)
			continue
		}
		if n.fed[m.ID] == nil {
			n.fed[m.ID] = new(feed)
		}
		n.feed(m.ID, from)
		n.sendCommit(m.ID)
	}
	n.urgent = false
}

// feed sends a follower the entries after from that have not gone out, and every 40 ms the
// first 32 KB of those that it has not acknowledged.
func (n *Node) feed(id, from uint64) {
	f, owed := n.fed[id], n.store.after(from, feedWindow)
	if len(owed) == 0 {
		return
	}
	if f.sent <= from {
		f.sent, f.repeatAt = from, n.now.Add(repeatEvery)
	}
	gone := min(int(f.sent-from), len(owed))
	n.sendEntries(id, owed[gone:])
	f.sent = from + uint64(len(owed))
	if n.urgent || !n.now.Before(f.repeatAt) {
		n.sendEntries(id, owed[:fitting(owed, repeatWindow)])
		f.repeatAt = n.now.Add(repeatEvery)
	}
	n.feedAt = core.Earliest(n.feedAt, f.repeatAt)
}

func (n *Node) sendEntries(id uint64, entries []*raftpb.Entry) {
	for len(entries) > 0 {
		m, before, count := n.message(raftpb.MsgApp, id), entries[0].GetIndex()-1, fitting(entries, onePacket)
		m.Index, m.LogTerm, m.Commit = &before, new(n.store.termAt(before)), new(n.store.applied)
		m.Entries, entries = entries[:count], entries[count:]
		n.send(m)
	}
}

// fitting counts the first entries that fit in size, and at least one.
func fitting(entries []*raftpb.Entry, size int) int {
	for i, e := range entries {
		if size -= len(e.GetData()) + entryOverhead; size < 0 {
			return max(i, 1)
		}
	}
	return len(entries)
}

// sendCommit sends a heartbeat at once if the commit index or the secured index has moved,
// because clients wait at followers too.
func (n *Node) sendCommit(id uint64) {
	f, match := n.fed[id], n.progress(id).Match
	if commit, secured := min(n.store.applied, match), min(n.secured, match); commit > f.commit || secured > f.secured {
		f.commit, f.secured = commit, secured
		beat := n.message(raftpb.MsgHeartbeat, id)
		beat.Commit = &commit
		n.send(beat)
	}
}

func (n *Node) progress(id uint64) (p tracker.Progress) {
	n.raft.WithProgress(func(of uint64, _ raft.ProgressType, progress tracker.Progress) {
		if of == id {
			p = progress
		}
	})
	return p
}
