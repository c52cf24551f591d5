package authority

import (
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/blobs"
	"halden.example/halden/internal/protocol/authority/gate"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/authority/paxos"
	"halden.example/halden/internal/protocol/authority/peers"
	"halden.example/halden/internal/protocol/authority/senders"
	"halden.example/halden/internal/protocol/authority/timing"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/escrow"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/store/pages"
	"halden.example/halden/snapshot"
)

// This file tells package blobs what the replica needs, and answers for it to the gate and to a claim.

func (r *Replica) openBlobs() (err error) {
	r.blobs, err = blobs.Open(blobs.Config{
		Env: r.env, FS: r.config.FS, Fetcher: r.fetcher, AskEvery: timing.Chores,
		Now: func() time.Time { return r.now }, Top: r.top, Neighbours: r.neighbours, Audience: r.blobAudience,
	})
	return err
}

// blobAudience returns the replicas that are asked to store a blob.
func (r *Replica) blobAudience() []core.Peer {
	to := r.others
	if r.leading != nil {
		to = r.leading.followers.List()
	}
	if r.claim != nil {
		to = peers.Union(to, r.peers.Speaking()) // an old disk may not list them
	}
	return to
}

// onStore fetches d from another replica, and tells it once that is on disk.
func (r *Replica) onStore(from core.Peer, d cosign.Digest) {
	if d.Size == 0 || d.Size > snapshot.MaxLimit.Batch() {
		return
	}
	var atHand []byte
	if first := r.zone; first != nil && first.entry.Stored == d {
		atHand = first.data
	}
	r.blobs.OnStore(from, d, atHand, func() []core.Peer { return r.sourcesFrom(from) })
}

// IsFetchingZone reports whether the replica has been asked to store a blob of the size of a zone, and lacks it.
func (r *Replica) IsFetchingZone() bool { return r.blobs.LacksZone() }

// AwaitSupply stops the fetching of such blobs until [Replica.Supply], or for as long as it may take to encode them.
// The witnesses need the leader's link meanwhile.
func (r *Replica) AwaitSupply() { r.blobs.AwaitSupply() }

// Supply ends the fetching of the blob d, if that is under way, and lets that of others go on. data must have that digest.
func (r *Replica) Supply(d cosign.Digest, data []byte) { r.blobs.Supply(d, data) }

// receiveStored wakes whatever waits for a blob that has come, or has been written.
func (r *Replica) receiveStored() {
	fetched, written := r.blobs.Tend()
	if fetched {
		r.choresAt = time.Time{}
	}
	if written {
		r.inbox.Hurry(r.now)
	}
}

// tendBlobs fetches all that waits to be published, and clears away what nothing names.
func (r *Replica) tendBlobs() {
	s := r.standby
	r.lacksBlobs = false
	if r.backlog.StoredBytes > 0 {
		for _, c := range r.backlog.Waiting() {
			if c.IsBatch() && r.blobs.Fetch(c.Stored, 0, r.neighbours).Data() == nil {
				r.lacksBlobs = true
			}
		}
	}
	if s.Leftovers != nil {
		for _, c := range s.Leftovers.Changes {
			if r.blobs.Get(c.Stored) != nil {
				r.blobs.Name(c.Stored)
			}
		}
	}
	r.refreshNext()
	r.gather(s.Plan, s.Leader)
	if r.orders().Proposal != nil {
		file := r.orders().Proposal.File
		r.blobs.Fetch(file, 0, func() []core.Peer {
			return append(r.neighbours(), escrow.Draw(r.env.Rand, r.seals.Panel(r.head.Roster, file))...)
		})
	}
	for _, a := range r.orders().RefusalFiles {
		if a.Until >= r.receipts.Expired() {
			r.blobs.Fetch(a.File, 0, r.neighbours)
		}
	}
	if r.leading != nil {
		for _, d := range r.leading.admission.gate.Batches() {
			if r.blobs.Get(d) != nil {
				r.blobs.Spread(r.blobs.Name(d))
			}
		}
	}
	if r.claim == nil {
		s.DropIdle(r.now)
	}
	r.blobs.DropIdleBatches()
	if r.Serving() { // otherwise the others may have plans that name more
		r.blobs.Sweep(func() bool { return r.ledger.Presync() && r.syncLedger() == nil })
	}
}

// refreshNext keeps the next batch close to the top of the chain. Those behind it would only have to be done again.
func (r *Replica) refreshNext() {
	if g := r.leading; g != nil && g.batch != nil {
		r.blobs.Ready(g.batchDigest, r.top())
	} else if r.backlog.StoredBytes > 0 {
		waiting := r.backlog.Waiting()
		if i := slices.IndexFunc(waiting, (*intake.Change).IsBatch); i >= 0 {
			r.blobs.Ready(waiting[i].Stored, r.top())
		}
	}
}

// KeepTrial saves applying a batch that the gate has just applied, unless another batch comes first.
func (r gateView) KeepTrial(c *intake.Change, trial *snapshot.Prepared) {
	if r.backlog.Batches > 1 {
		return
	}
	on, ahead := r.top(), r.backlog.Bytes
	r.blobs.Adopt(c.Stored, func(data []byte) ledger.Batch { return on.Adopt(data, trial, ahead) })
}

// mayJudgeEarly reports whether the leader may examine a change, and deal it out, while the standbys still copy it. That takes
// seconds for a whole zone. It is only for the authority's own, and ends once the copies are overdue or the gate has put it off for them.
func (r *Replica) mayJudgeEarly(c *wire.Change, it *blobs.Blob) bool {
	return r.leading != nil && isZoneSized(c) && r.blobs.MayGoEarly(it)
}

func isZoneSized(c *wire.Change) bool { return c.Token == "" && c.Stored.Size > pages.Large }

// Copying is [gate.Log.Copying]. A verdict also waits for a sender who may be back: a long examination could otherwise end between two requests each time.
func (r gateView) Copying(c *intake.Change) gate.Copying {
	if sender := r.senderOf(c); sender == senders.Ended || sender == senders.Unheard {
		return gate.BeingCopied
	}
	switch it := r.blobs.Find(c.Stored); {
	case it == nil || !isZoneSized(&c.Change) || r.blobs.IsPublishable(it):
		return gate.Copied
	case r.mayJudgeEarly(&c.Change, it):
		return gate.BeingCopied
	}
	return gate.NotCopied
}

func (r source) Denied(o *paxos.Report, by []paxos.Standing) bool {
	it := r.blobs.Find(o.Statement.Batch)
	if it == nil || it.Data() != nil {
		return false // the rest of a payload is in the journal, before its plan
	}
	r.blobs.Spread(it)
	return !slices.ContainsFunc(by, func(s paxos.Standing) bool { return s.Peer != r.env.Self && !r.blobs.Denies(s.Peer, it) })
}
