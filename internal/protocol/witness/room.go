package witness

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/protocol/witness/candidates"
	"halden.example/halden/snapshot"
)

// pendingRate is for the answers to witnesses' [wire.AskPending], in bytes on the link. 500 liars get 24 Mbit/s.
var pendingRate = wire.Rate{Sure: 4000, Each: 200_000, All: 1_000_000}

func (w *Witness) needsBatch(d cosign.Digest) bool {
	return w.record.names(d) || w.acceptor.Drafts().Names(d)
}

// pendingChanges returns the changes d, if a candidate or a draft has them.
func (w *Witness) pendingChanges(d cosign.Digest) []byte {
	for _, c := range w.candidates.All() {
		if c.Parsed.Changes == d && c.HasChanges() {
			return c.Changes
		}
	}
	return w.acceptor.Drafts().Changes(d)
}

// find returns the batch or the changes that a peer asks for, or nil.
func (w *Witness) find(number uint64, d cosign.Digest) []byte {
	if data := w.pendingChanges(d); data != nil {
		return data
	}
	for _, c := range w.candidates.All() {
		if c.Parsed.Batch == d && c.Tip != nil {
			return c.Tip.Batch
		}
	}
	if data := w.acceptor.Orders().Find(d); data != nil {
		return data
	}
	if data := w.ledger.Find(number, d); data != nil {
		return data
	}
	return w.batches.Read(d)
}

// awaits reports whether a draft or a candidate names that batch.
func (w *Witness) awaits(d cosign.Digest) bool {
	return w.acceptor.Drafts().Names(d) || slices.ContainsFunc(w.candidates.All(), func(c *candidates.Candidate) bool { return c.Parsed.Batch == d })
}

// limit bounds the batches that the witness takes in. Only a certificate raises it.
func (w *Witness) limit() snapshot.Limit { return w.ledger.Head().NextLimit() }
