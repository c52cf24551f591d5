package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// imageLife is how long the same image is offered, so that a slow fetch can finish.
const imageLife = time.Minute

// images is the state of sending a follower that is far behind an [image]
// instead of entries. Raft's message carries only a digest, and the [Courier] the rest.
type images struct {
	offered      *raftpb.Snapshot // a leader's latest, or nil
	offeredBytes []byte           // the image whose digest it carries
	offeredMemo  wire.Memo        // of that image
	offeredAt    time.Time        // when it was made
	imagesSent   []uint64         // to these members, since the last heartbeat

	awaited       *raftpb.Message // the leader's message, while a follower fetches its image; or nil
	awaitedDigest cosign.Digest   // of that image
	awaitedMemo   wire.Memo       // and what came with it

	told *wire.Committed // what a replica without a leader is about to take; or nil
}

type digestOnly struct{ cosign.Digest }

func (m *digestOnly) Code(c *wire.Codec) { c.Digest(&m.Digest) }

// digestIn returns the digest that an offer carries, or zero if it is malformed.
func digestIn(offer *raftpb.Snapshot) cosign.Digest {
	var d digestOnly
	if wire.Unmarshal(offer.GetData(), &d) != nil {
		return cosign.Digest{}
	}
	return d.Digest
}

func (n *Node) offerImage() *raftpb.Snapshot {
	s := n.store
	if n.offered == nil || s.termAt(n.offered.GetMetadata().GetIndex()) == 0 {
		n.offeredBytes, n.offeredMemo, n.offeredAt = wire.Marshal(&image{s.members, n.App.State()}), n.App.Memo(), n.now
		n.offered = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
			Index: new(s.applied), Term: new(s.termAt(s.applied)), ConfState: confState(s.members),
		}}
	}
	if n.offered.Data == nil {
		n.offered.Data = wire.Marshal(&digestOnly{n.Courier.Put(n.offeredBytes)})
	}
	return n.offered
}

// Image returns the bytes that d names if a follower is meant to fetch them, or nil.
func (n *Node) Image(d cosign.Digest) []byte {
	if n.offered != nil && string(n.offered.Data) == string(wire.Marshal(&digestOnly{d})) {
		return n.offeredBytes
	}
	return nil
}

// tendImages is called at each heartbeat of a leader, and before any other replica offers an image.
func (n *Node) tendImages() {
	for _, id := range n.imagesSent {
		n.raft.ReportSnapshot(id, raft.SnapshotFailure)
	}
	n.imagesSent = nil
	if n.now.Sub(n.offeredAt) > imageLife {
		n.offered, n.offeredBytes = nil, nil
	}
}

func (n *Node) fetchImage(from core.Peer, m *raftpb.Message) {
	if d := digestIn(m.GetSnapshot()); d.Size > 0 {
		n.awaited, n.awaitedDigest, n.awaitedMemo = m, d, memoIn(m)
		n.Courier.Fetch(d, 0, []core.Peer{from})
	}
}

// installImage gives Raft the awaited message once its image has come.
func (n *Node) installImage() {
	if n.awaited == nil {
		return
	}
	data := n.Courier.Get(n.awaitedDigest)
	if data == nil {
		return
	}
	m := n.awaited
	n.awaited = nil
	if m.GetSnapshot().GetMetadata().GetIndex() > n.store.applied && wire.Unmarshal(data, new(image)) == nil {
		m.Snapshot.Data = data
		n.step(m)
		n.drain()
	}
}

// restoreImage replaces the state and the log, and reports whether it could.
func (n *Node) restoreImage(s *raftpb.Snapshot, memo wire.Memo) bool {
	var im image
	must(wire.Unmarshal(s.GetData(), &im))
	if err := n.App.Restore(im.state, memo); err != nil {
		n.env.Log.Error("cannot read the leader's state: run the same release on every replica", "error", err)
		n.restart()
		return false
	}
	n.store.jump(s.GetMetadata().GetIndex(), s.GetMetadata().GetTerm(), im.members)
	n.offered = nil
	n.joining = nil // they may have voted since
	n.rewrite()
	return n.Sound()
}
