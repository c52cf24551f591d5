package witness

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/rosterdiff"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// takeChanges gives c the changes that p lists, now or once the stream has brought them.
//
// The stamp does not cover that list. A wrong one is the sender's doing, and must neither
// count against the authority nor keep out the right one. So every list is tried as it
// comes, and a replica's is waited for in place of any other.
func (w *Witness) takeChanges(c *candidate, from core.Peer, p *wire.Proposal) {
	if !c.hasChanges() {
		c.Changes = w.drafts.changes(c.statement.Changes)
	}
	size := len(p.Changes)
	for _, part := range p.Parts {
		size += min(part.Size, cosign.MaxBatch)
	}
	if c.hasChanges() || size != c.statement.Changes.Size || size > ledger.LargeBatch && !w.roomToHold(c) {
		return
	}
	switch whole := w.join(c, p); {
	case whole && !c.hasChanges():
		w.budget.Fine(from, budget.OldNews)
	case !whole && (c.listed == nil || from.IsReplica()):
		c.listed = p
	}
}

// join reports whether all the parts that p lists are here. If they make the changes
// that c's statement names, c gets them.
func (w *Witness) join(c *candidate, p *wire.Proposal) bool {
	var parts [][]byte
	for _, d := range p.Parts {
		data := w.stream.Get(d)
		if data == nil {
			return false
		}
		parts = append(parts, data)
	}
	if changes := w.env.Work.Concat(append(parts, p.Changes)...); w.env.Work.Digest(changes) == c.statement.Changes {
		c.Changes = changes
	}
	return true
}

// gatherChanges reports whether c has its changes. Until then it sends for what is missing: first
// from the stream, and if that has nothing more to give, by the digests in the statement itself.
func (w *Witness) gatherChanges(c *candidate) bool {
	if c.hasChanges() || c.listed != nil && w.join(c, c.listed) {
		c.listed = nil
	}
	if !c.hasChanges() {
		c.Changes = w.drafts.changes(c.statement.Changes)
	}
	if !c.hasChanges() {
		var parts []cosign.Digest
		if c.listed != nil {
			parts = c.listed.Parts
		}
		if c.Changes = w.fetcher.Get(c.statement.Changes); !c.hasChanges() {
			w.sendFor(c, c.statement.Changes, parts...)
		}
	}
	return c.hasChanges()
}

// batchOf returns c's batch once the witness has all of c's payload, ready to apply.
// Until then it sends for what is missing.
func (w *Witness) batchOf(c *candidate) (ledger.Batch, bool) {
	if !w.roomToHold(c) || !w.gatherChanges(c) {
		return ledger.Batch{}, false
	}
	d := c.statement.Batch
	return w.takeBatch(d, func() []byte {
		data := w.batchAtHand(d)
		if data == nil {
			w.sendFor(c, d, d)
		}
		return data
	})
}

// sendFor gets d, which c's statement names, and which the stream carries as those segments.
func (w *Witness) sendFor(c *candidate, d cosign.Digest, segments ...cosign.Digest) {
	if !w.env.Clock.Now().Before(w.eagerUntil) {
		return
	}
	for _, s := range segments {
		w.stream.Need(s, c.from)
	}
	if (len(segments) == 0 || slices.ContainsFunc(segments, w.stream.Stalled)) && w.roomToFetch(download{Digest: d}) {
		w.fetch(d, c.number(), c.from)
	}
}

// batchAtHand returns the batch d, or nil.
func (w *Witness) batchAtHand(d cosign.Digest) []byte {
	if d == w.rebuilt.digest {
		return w.rebuilt.file
	}
	if data := w.stream.Get(d); data != nil {
		w.fetcher.Drop(d)
		return data
	}
	if data := w.fetcher.Get(d); data != nil {
		return data
	}
	return w.batches.read(d)
}

// fetch gets d from the peers that are near, and from one that should have it.
func (w *Witness) fetch(d cosign.Digest, number uint64, holder core.Peer) {
	from := w.near()
	if holder != "" && !slices.Contains(from, holder) {
		at := 0
		if holder.IsReplica() {
			at = min(1, len(from)) // it has everyone to serve
		}
		from = slices.Insert(from, at, holder)
	}
	w.fetcher.Fetch(d, number, from)
}

// keepOffered stores and applies a batch that the leader has offered: see
// [stream.ReceiverConfig]. A roster, which may come as its difference, must be vetted first. What is no valid roster is
// stored all the same, and judged with its statement.
func (w *Witness) keepOffered(d cosign.Digest, leader core.Peer) (held, kept bool) {
	if d == w.rebuilt.difference {
		d = w.rebuilt.digest
	}
	stored := w.batches.index(d)
	if stored >= 0 && w.batches.stored[stored].prepared {
		return true, true
	}
	if i := w.preparedIndex(d); i >= 0 {
		return true, w.keepPrepared(w.prepared[i])
	}
	if w.preparing != nil {
		return stored >= 0 || w.preparing.digest == d, false
	}
	data := w.batchAtHand(d)
	if data == nil {
		if w.stream.Stalled(d) && w.roomToFetch(download{d, leader}) {
			w.fetch(d, 0, leader)
		}
		return false, false
	}
	if file, digest, err := rosterdiff.Apply(w.roster.Bytes(), data); err == nil && d != w.rebuilt.digest {
		w.rebuilt = rebuiltRoster{d, digest, w.env.Work.Share(file)}
		return w.keepOffered(digest, leader)
	}
	next, err := w.vetter.Vet(w.roster, data, vetEvery, w.env.Clock)
	if next != nil {
		w.expectRoster(next)
	} else if err != nil {
		w.overtake()
	}
	if next != nil || err != nil {
		w.prepare(d, data)
	}
	return true, w.preparedIndex(d) >= 0 && w.batches.index(d) >= 0
}
