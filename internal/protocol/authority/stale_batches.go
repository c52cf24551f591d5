package authority

import (
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/authority/intake"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/snapshot"
)

// A batch is prepared in advance, and its statement must make up for all that has joined the chain since. In a zone on
// disk that takes up to a second a megabyte, and a leader that is silent for so long is replaced by one that has the same to do.
// So the batch whose turn is next is prepared again in the background.

// staleBytes is the most payload that a statement's batch should have to be moved past. That is up to 40 ms of work.
const staleBytes = 32 << 10

// refreshNext keeps the next batch close to the top of the chain. Those behind it would only have to be done again.
func (r *Replica) refreshNext() {
	if g := r.leading; g != nil && g.batch != nil {
		r.blobs.ready(g.batchDigest, r.top())
	} else if r.backlog.StoredBytes > 0 {
		waiting := r.backlog.Waiting()
		if i := slices.IndexFunc(waiting, (*intake.Change).IsBatch); i >= 0 {
			r.blobs.ready(waiting[i].Stored, r.top())
		}
	}
}

// ready brings the stored batch d closer to a tip, and reports whether a statement after that need not wait for it.
// None waits because of small changes, which may never stop coming.
func (s *blobStore) ready(d cosign.Digest, on *ledger.Tip) bool {
	it := s.find(d)
	if it == nil || !it.tried() {
		return true
	}
	if it.named = s.env.Clock.Now(); it.refresh == nil && it.behind(on).Total() > staleBytes {
		s.refresh(it, on)
	}
	it.collect()
	return it.behind(on).Batches <= staleBytes
}

// behind returns the work that is left for a statement after that tip. After a restart it is the whole batch.
func (it *blob) behind(on *ledger.Tip) ledger.Lag {
	if it.batch == nil {
		return ledger.Lag{Batches: len(it.data)}
	}
	return it.batch.Behind(on)
}

func (s *blobStore) refresh(it *blob, on *ledger.Tip) {
	if old := it.batch; 2*it.behind(on).Total() <= len(it.data) { // to move a batch, three tries are read
		s.prepare(it, func() ledger.Batch { return old.On(on) })
	} else {
		s.prepareAnew(it, on.Prepare)
	}
}

// KeepTrial saves applying a batch that the gate has just applied, unless another batch comes first.
func (r gated) KeepTrial(c *intake.Change, trial *snapshot.Prepared) {
	it := r.blobs.find(c.Stored)
	if it == nil || !it.tried() || it.batch != nil || it.refresh != nil || r.backlog.Batches > 1 {
		return
	}
	on, ahead := r.top(), r.backlog.Bytes
	r.blobs.prepareAnew(it, func(data []byte) ledger.Batch { return on.Adopt(data, trial, ahead) })
}

func (s *blobStore) prepareAnew(it *blob, prepare func(data []byte) ledger.Batch) {
	d, data := it.digest, it.data
	s.prepare(it, func() ledger.Batch {
		defer core.MustStillBe(d, data)
		return prepare(data)
	})
}

// prepare gives a blob a batch, which is made in the background.
func (s *blobStore) prepare(it *blob, makeBatch func() ledger.Batch) {
	w, file := new(work), it.file()
	if !it.durable {
		file = ""
	}
	it.refresh = w
	s.env.Work.Expect(core.Long)
	w.job = s.fs.Background(func() {
		w.batch = new(makeBatch())
		w.batch.File = file
	})
}

// collect takes over a refresh that has ended.
func (it *blob) collect() {
	if w := it.refresh; w != nil && w.job.Done() {
		it.batch, it.refresh = w.batch, nil
	}
}
