package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
)

// maxEarly bounds the bytes of entries that wait for those before them.
const maxEarly = 4 * feedWindow

// appends is a follower's state for taking entries. All that arrive between two
// wakes become one append, whatever their order.
type appends struct {
	joined *raftpb.Message // what Raft will be given next, or nil

	// early holds entries by index. All are from the leader of one term, and so of one log.
	early      map[uint64]*raftpb.Entry
	earlyTerm  uint64 // that term
	earlyBytes int    // their size; early is emptied once this is over maxEarly
}

// receiveAppend keeps an append for [Node.takeAppends]. A leader that is probing
// has to hear of a gap. Any other will fill it unasked.
func (n *Node) receiveAppend(m *raftpb.Message, probing bool) {
	if j := n.joined; j != nil && (probing || m.GetTerm() != j.GetTerm() || m.GetIndex() < j.GetIndex()) {
		n.takeAppends()
	}
	if n.early == nil || n.earlyTerm != m.GetTerm() || n.earlyBytes > maxEarly {
		n.early, n.earlyTerm, n.earlyBytes = map[uint64]*raftpb.Entry{}, m.GetTerm(), 0
	}
	if n.joined != nil {
		n.joined.Commit = new(max(n.joined.GetCommit(), m.GetCommit()))
	} else if probing || m.GetIndex() <= n.store.last() {
		n.joined = m
		return
	}
	for _, e := range m.GetEntries() {
		if n.early[e.GetIndex()] == nil {
			n.early[e.GetIndex()], n.earlyBytes = e, n.earlyBytes+len(e.GetData())+entryOverhead
		}
	}
}

// takeAppends gives Raft the entries that have come, as far as there is no gap.
func (n *Node) takeAppends() {
	m := n.joined
	if m == nil {
		return
	}
	n.joined = nil
	end := m.GetIndex() + uint64(len(m.GetEntries()))
	for ; n.early[end+1] != nil; end++ {
		m.Entries = append(m.Entries, n.early[end+1])
	}
	if wellFormed(m) && n.admitAppend(m) {
		n.step(m)
		n.drain()
	}
	for index, e := range n.early {
		if n.store.termAt(index) == e.GetTerm() {
			delete(n.early, index)
			n.earlyBytes -= len(e.GetData()) + entryOverhead
		}
	}
}
