package blobs

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/ledger"
)

// A batch is prepared in advance, and its statement must make up for all that has joined the chain since. In a zone on
// disk that takes up to a second a megabyte, and a leader that is silent for so long is replaced by one that has the same to do.
// So the batch whose turn is next is prepared again in the background.

// staleBytes is the most payload that a statement's batch should have to be moved past. That is up to 40 ms of work.
const staleBytes = 32 << 10

// Prepared returns the batch d, if that has been done.
func (s *Store) Prepared(d cosign.Digest) (ledger.Batch, bool) {
	for _, it := range s.all {
		if it.digest == d && it.batch != nil {
			return *it.batch, true
		}
	}
	return ledger.Batch{}, false
}

// Ready brings the stored batch d closer to a tip, and reports whether a statement after that need not wait for it.
// None waits because of small changes, which may never stop coming.
func (s *Store) Ready(d cosign.Digest, on *ledger.Tip) bool {
	it := s.Find(d)
	if it == nil || !it.Tried() {
		return true
	}
	it.named = s.config.Env.Clock.Now()
	if it.refresh == nil && it.behind(on).Total() > staleBytes {
		s.refresh(it, on)
	}
	it.collect()
	return it.behind(on).Batches <= staleBytes
}

// behind returns the work that is left for a statement after that tip. After a restart it is the whole batch.
func (it *Blob) behind(on *ledger.Tip) ledger.Lag {
	if it.batch == nil {
		return ledger.Lag{Batches: len(it.data)}
	}
	return it.batch.Behind(on)
}

func (s *Store) refresh(it *Blob, on *ledger.Tip) {
	if old := it.batch; 2*it.behind(on).Total() <= len(it.data) { // to move a batch, three tries are read
		s.prepare(it, func() ledger.Batch { return old.On(on) })
	} else {
		s.prepareAnew(it, on.Prepare)
	}
}

// Adopt has the blob d prepared by adopt, if it has been written, and is neither prepared nor being refreshed.
func (s *Store) Adopt(d cosign.Digest, adopt func(data []byte) ledger.Batch) {
	it := s.Find(d)
	if it != nil && it.Tried() && it.batch == nil && it.refresh == nil {
		s.prepareAnew(it, adopt)
	}
}

func (s *Store) prepareAnew(it *Blob, prepare func(data []byte) ledger.Batch) {
	d, data := it.digest, it.data
	s.prepare(it, func() ledger.Batch {
		defer core.MustStillBe(d, data)
		return prepare(data)
	})
}

// prepare gives a blob a batch, which is made in the background.
func (s *Store) prepare(it *Blob, makeBatch func() ledger.Batch) {
	core.Assert(it.Tried() && it.refresh == nil, "a blob is refreshed after a write, and by one job at a time")
	w, file := new(work), it.file()
	if !it.durable {
		file = ""
	}
	it.refresh = w
	s.config.Env.Work.Expect(core.Long)
	w.job = s.config.FS.Background(func() {
		w.batch = new(makeBatch())
		w.batch.File = file
	})
}

// collect takes over a refresh that has ended.
func (it *Blob) collect() {
	if w := it.refresh; w != nil && w.job.Done() {
		it.batch, it.refresh = w.batch, nil
	}
}

// DropIdleBatches lets go of the preparation of each blob that nothing has named lately.
func (s *Store) DropIdleBatches() {
	for _, it := range s.all {
		if s.config.Now().Sub(it.named) > trialLife {
			it.batch = nil
		}
	}
}
