package payload

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/fetch"
	"halden.example/halden/internal/protocol/stream"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
)

// A Gathering is the payload of one statement, while the witness puts it together.
type Gathering struct {
	Changes []byte    // nil until they are all here; then those that the statement names
	From    core.Peer // who last sent the statement, and may have what is missing
	AskAt   time.Time // nothing is sent for before this

	statement *cosign.Statement
	number    uint64         // under which peers keep the payload
	listed    *wire.Proposal // one whose Parts are not all here yet, or nil
}

// NewGathering begins with none of the payload of a statement.
func NewGathering(statement *cosign.Statement, number uint64) Gathering {
	return Gathering{statement: statement, number: number}
}

// HasChanges reports whether all the changes are here.
func (c *Gathering) HasChanges() bool { return len(c.Changes) == c.statement.Changes.Size }

// IsLarge reports whether the whole payload is over [ledger.LargeBatch].
func (c *Gathering) IsLarge() bool { return c.statement.PayloadSize() > ledger.LargeBatch }

// GathererConfig is what a [Gatherer] needs of its witness.
type GathererConfig struct {
	Stream    *stream.Receiver
	Fetcher   *fetch.Fetcher
	Batches   *Batches
	Downloads *Downloads
	Budget    *budget.Budget

	Near    func() []core.Peer         // peers that are likely to be up
	Lodged  func(cosign.Digest) []byte // the changes, if a draft has them
	HasRoom func(*Gathering) bool      // whether that payload may be held now
	Offered func(next *cosign.Roster)  // is told of a roster that has been offered, and is valid
}

// A Gatherer completes payloads: from the stream, from drafts, and at last from peers. It is a deterministic part of a [core.Machine].
type Gatherer struct {
	env    core.Env
	config GathererConfig

	eagerUntil time.Time // missing payloads are sent for until then

	roster  *cosign.Roster // in office
	vetter  ledger.Vetter  // of a roster that has been offered
	rebuilt rebuiltRoster
}

// NewGatherer returns one that waits for [Gatherer.SetRoster].
func NewGatherer(env core.Env, config GathererConfig) *Gatherer {
	return &Gatherer{env: env, config: config}
}

// NoteDemand says that a statement came at that time. What is missing is sent for only while a stamp of then would be fresh.
func (g *Gatherer) NoteDemand(now time.Time) { g.eagerUntil = now.Add(cosign.Freshness) }

// TakeChanges gives c the changes that p lists, now or once the stream has brought them.
//
// The stamp does not cover that list. A wrong one is the sender's doing, and must neither
// count against the authority nor keep out the right one. So every list is tried as it
// comes, and a replica's is waited for in place of any other.
func (g *Gatherer) TakeChanges(c *Gathering, from core.Peer, p *wire.Proposal) {
	if !c.HasChanges() {
		c.Changes = g.config.Lodged(c.statement.Changes)
	}
	size := len(p.Changes)
	for _, part := range p.Parts {
		size += min(part.Size, cosign.MaxBatch)
	}
	if c.HasChanges() || size != c.statement.Changes.Size || size > ledger.LargeBatch && !g.config.HasRoom(c) {
		return
	}
	switch whole := g.join(c, p); {
	case whole && !c.HasChanges():
		g.config.Budget.Fine(from, budget.OldNews)
	case !whole && (c.listed == nil || from.IsReplica()):
		c.listed = p
	}
}

// join reports whether all the parts that p lists are here. If they make the changes
// that c's statement names, c gets them.
func (g *Gatherer) join(c *Gathering, p *wire.Proposal) bool {
	var parts [][]byte
	for _, d := range p.Parts {
		data := g.config.Stream.Get(d)
		if data == nil {
			return false
		}
		parts = append(parts, data)
	}
	if changes := g.env.Work.Concat(append(parts, p.Changes)...); g.env.Work.Digest(changes) == c.statement.Changes {
		c.Changes = changes
	}
	return true
}

// GatherChanges reports whether c has its changes. Until then it sends for what is missing: first
// from the stream, and if that has nothing more to give, by the digests in the statement itself.
func (g *Gatherer) GatherChanges(c *Gathering) bool {
	if c.HasChanges() || c.listed != nil && g.join(c, c.listed) {
		c.listed = nil
	}
	if !c.HasChanges() {
		c.Changes = g.config.Lodged(c.statement.Changes)
	}
	if !c.HasChanges() {
		var parts []cosign.Digest
		if c.listed != nil {
			parts = c.listed.Parts
		}
		c.Changes = g.config.Fetcher.Get(c.statement.Changes)
		if !c.HasChanges() {
			g.sendFor(c, c.statement.Changes, parts...)
		}
	}
	return c.HasChanges()
}

// GatherBatch returns c's batch once the witness has all of c's payload, ready to apply.
// Until then it sends for what is missing.
func (g *Gatherer) GatherBatch(c *Gathering) (ledger.Batch, bool) {
	if !g.config.HasRoom(c) || !g.GatherChanges(c) {
		return ledger.Batch{}, false
	}
	d := c.statement.Batch
	return g.config.Batches.Take(d, func() []byte {
		data := g.AtHand(d)
		if data == nil {
			g.sendFor(c, d, d)
		}
		return data
	})
}

// sendFor gets d, which c's statement names, and which the stream carries as those segments.
func (g *Gatherer) sendFor(c *Gathering, d cosign.Digest, segments ...cosign.Digest) {
	if now := g.env.Clock.Now(); !now.Before(g.eagerUntil) || now.Before(c.AskAt) {
		return
	}
	for _, s := range segments {
		g.config.Stream.Need(s, c.From)
	}
	if (len(segments) == 0 || slices.ContainsFunc(segments, g.config.Stream.Stalled)) && g.config.Downloads.Admit(d, "") {
		g.Fetch(d, c.number, c.From)
	}
}

// AtHand returns the batch d, or nil.
func (g *Gatherer) AtHand(d cosign.Digest) []byte {
	if d == g.rebuilt.digest {
		return g.rebuilt.file
	}
	if data := g.config.Stream.Get(d); data != nil {
		g.config.Fetcher.Drop(d)
		return data
	}
	if data := g.config.Fetcher.Get(d); data != nil {
		return data
	}
	return g.config.Batches.Read(d)
}

// Fetch gets d from the peers that are near, and from one that should have it.
func (g *Gatherer) Fetch(d cosign.Digest, number uint64, holder core.Peer) {
	from := g.config.Near()
	if holder != "" && !slices.Contains(from, holder) {
		at := 0
		if holder.IsReplica() {
			at = min(1, len(from)) // it has everyone to serve
		}
		from = slices.Insert(from, at, holder)
	}
	g.config.Fetcher.Fetch(d, number, from)
}

// StoreBatch reports whether c's batch is on disk, as it normally has been since it was offered.
func (g *Gatherer) StoreBatch(c *Gathering) bool {
	d := c.statement.Batch
	if d.Size == 0 || g.config.Batches.Has(d) {
		return true
	}
	if g.config.Batches.IsPrepared(d) {
		return g.config.Batches.KeepPrepared(d)
	}
	if _, busy := g.config.Batches.Preparing(); !busy {
		if data := g.AtHand(d); data != nil {
			g.config.Batches.Prepare(d, data)
		} else {
			g.sendFor(c, d, d)
		}
	}
	return g.config.Batches.Has(d)
}
