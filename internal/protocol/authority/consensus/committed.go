package consensus

import (
	"cmp"
	"encoding/binary"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// Raft spreads a change of members only from a leader. A replica that has missed one counts votes
// among the wrong replicas, and may be the very one without which no leader is elected. But what is
// committed is so whoever tells of it. So while there is no leader, a replica tells each that is behind
// it, and has other members, how far the log is committed. That one then is as if its disk were newer,
// and no rule of guard.go is bent for it.

// fingerprint stands for a value in a keepalive. It is never 0.
func fingerprint(data []byte) uint64 {
	hash := cosign.LeafHash(data)
	return binary.BigEndian.Uint64(hash[:]) | 1
}

func (s *storage) membersFingerprint() uint64 {
	return fingerprint(wire.Marshal(&image{members: s.members}))
}

// outdates reports whether the sender of a has applied a change of members that the sender of b has not.
// The founding, at index 1, is none.
func outdates(a, b *wire.Keepalive) bool {
	return a.Group == b.Group && !a.Led && !b.Led && b.Members != 0 && a.Members != b.Members && a.Applied > max(b.Applied, 1)
}

// tellCommitted is called with each keepalive that is sent. A replica that may have been outlived offers
// no image: it would spare an old disk the wait for those that have gone on.
func (n *Node) tellCommitted(own *wire.Keepalive, to core.Peer) {
	if p := n.live(to); p == nil || !outdates(own, &p.Keepalive) || !n.Sound() {
		return
	}
	m := &wire.Committed{Group: own.Group, Index: own.Applied, Term: n.store.termAt(own.Applied), Doubt: n.doubt}
	if !n.mayBeOutlived() {
		n.tendImages()
		offer := n.offerImage()
		m.Index, m.Term, m.Image, m.Memo = offer.GetMetadata().GetIndex(), offer.GetMetadata().GetTerm(), digestIn(offer), n.offeredMemo
	}
	n.env.Net.Send(m, to)
}

// lacks reports whether m is news, and the log ends before it or has that entry.
func (n *Node) lacks(m *wire.Committed) bool {
	last := n.store.last()
	return n.Sound() && n.lead == raft.None && m.Group == n.store.group && m.Index > n.store.applied && plausible(m.Index, m.Term) &&
		(n.store.termAt(m.Index) == m.Term || cmp.Or(cmp.Compare(m.Term, n.store.termAt(last)), cmp.Compare(m.Index, last)) > 0)
}

func plausible(index, term uint64) bool { return term > 0 && max(index, term) <= math.MaxInt64 }

func (n *Node) receiveCommitted(from core.Peer, m *wire.Committed) {
	n.takeAppends()
	if n.drain(); n.lacks(m) {
		if n.told = m; n.store.termAt(m.Index) != m.Term && m.Image.Size > 0 {
			n.Courier.Fetch(m.Image, 0, []core.Peer{from})
		}
	}
}

// takeCommitted goes on from what this replica was last told: at once if it has that entry, or else when the image has come.
func (n *Node) takeCommitted() {
	m := n.told
	if m == nil {
		return
	}
	if n.drain(); !n.lacks(m) {
		n.told = nil
		return
	}
	if hard := n.store.hard; n.store.termAt(m.Index) == m.Term {
		n.store.save(&raftpb.HardState{Term: hard.Term, Vote: hard.Vote, Commit: new(m.Index)}, nil)
	} else if data := n.Courier.Get(m.Image); data == nil || wire.Unmarshal(data, new(image)) != nil ||
		!n.restoreImage(&raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{Index: &m.Index, Term: &m.Term}}, m.Memo) {
		return
	}
	n.env.Log.Info("this replica had missed a change of the replicas, and has it from another")
	n.doubt, n.membersTerm = n.doubt || m.Doubt, n.Term()
	n.restart()
	n.drain()
}

// outdated reports whether a replica that has not caught up is about to learn of other members, or to be
// asked into a newer group. It waits for that for 10 s at most.
func (n *Node) outdated() bool {
	if n.caughtUp || n.doneYielding() {
		return false
	}
	own := n.ownKeepalive()
	for name := range n.peers {
		if p := n.live(name); p != nil && (outdates(&p.Keepalive, own) || p.Group > own.Group && p.Fitness.Able) {
			return true
		}
	}
	return false
}
