package witness

import (
	"errors"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	// Bounds on the prepared batches that wait for their statements.
	maxPrepared  = 2
	preparedLife = 2 * time.Minute

	// staleAfter statements, a prepared batch is moved to the newest tip, so that its
	// own statement has little left to do. Doing so after each would cost more in all,
	// since changes keep coming back to the same names.
	staleAfter = 4
)

// lifeOf returns how much longer a batch is kept for its size. The leader's gate, and the slowest witness, need about that long for it.
func lifeOf(d cosign.Digest) time.Duration { return time.Duration(d.Size>>20) * time.Second }

var errPreparing = errors.New("the batch is still being prepared")

// A preparation is the heavy work on a batch: applying it, and putting it on disk.
// That is done in the background, one batch at a time, and normally before the
// witness says that it holds the batch. So the ticks are signed meanwhile, and the
// statement that names the batch costs little more than any other.
type preparation struct {
	digest cosign.Digest // of the batch
	since  time.Time     // when it began
	on     uint64        // the number of the tip to which the batch was applied
	taken  bool          // its statement has come
	until  time.Time     // when it is let go, unless a statement names it by then; or zero: see [Witness.overtake]

	job   *disk.Job    // fills in batch
	batch ledger.Batch // valid once job is done
	err   error        // of its write; likewise
}

// prepare starts on a batch, unless the witness is busy with one.
func (w *Witness) prepare(d cosign.Digest, data []byte) {
	if w.preparing != nil {
		return
	}
	fsys, tip, stored := w.config.FS, w.newestTip(), w.batches.index(d) >= 0
	p := &preparation{digest: d, since: w.env.Clock.Now(), on: tip.Number}
	w.preparing, w.batches.writing = p, d
	if !stored {
		w.batches.makeRoom()
	}
	p.job = fsys.Background(func() {
		defer core.MustStillBe(d, data)
		// A write that fails is tried again by whoever needs the batch on disk.
		if p.batch = tip.Prepare(data); stored {
			return
		}
		if p.err = disk.WriteFile(fsys, BatchFile(d), data); p.err == nil {
			p.batch.File = BatchFile(d)
		}
	})
	w.collect()
}

func (w *Witness) newestTip() *ledger.Tip {
	for _, c := range slices.Backward(w.pool) {
		if c.tip != nil {
			return c.tip
		}
	}
	return w.head
}

// collect takes over the batch that has been prepared, and reports whether it is on disk.
func (w *Witness) collect() bool {
	p := w.preparing
	if p == nil || !p.job.Done() {
		return false
	}
	w.preparing, w.batches.writing = nil, cosign.Digest{}
	w.prepared = append(slices.Delete(w.prepared, 0, max(0, len(w.prepared)+1-maxPrepared)), p)
	if w.complain(p.err); p.batch.File != "" {
		w.batches.stored = append(w.batches.stored, storedBatch{Digest: p.digest, since: p.since})
	}
	i := w.batches.index(p.digest)
	if i >= 0 {
		w.batches.stored[i].prepared = true
	}
	return i >= 0
}

// keepPrepared writes again a batch whose first write failed, and reports whether it is on disk.
func (w *Witness) keepPrepared(p *preparation) bool {
	err := w.batches.keep(p.digest, p.batch.Data(), w.env.Clock.Now())
	if err != errPreparing {
		w.complain(err)
	}
	return err == nil
}

func (w *Witness) preparedIndex(d cosign.Digest) int {
	return slices.IndexFunc(w.prepared, func(p *preparation) bool { return p.digest == d })
}

// takeBatch returns the batch d if it has been prepared. If not, it starts on
// what obtain returns, unless that is nil.
func (w *Witness) takeBatch(d cosign.Digest, obtain func() []byte) (ledger.Batch, bool) {
	if d.Size == 0 {
		return ledger.Batch{}, true
	}
	if w.preparedIndex(d) < 0 && w.preparing == nil {
		if data := obtain(); data != nil {
			w.prepare(d, data)
		}
	}
	i := w.preparedIndex(d)
	if i < 0 {
		return ledger.Batch{}, false
	}
	batch := w.prepared[i].batch
	if batch.File = ""; w.batches.index(d) >= 0 {
		batch.File = BatchFile(d)
	}
	w.prepared[i].taken = true
	return batch, true
}

// overtake is for an offer of changes. A leader offers one batch of them at a time, so each earlier one is in a
// statement that is on its way, or has come to nothing. In a large zone its trial holds pages on the disk.
func (w *Witness) overtake() {
	for _, p := range w.prepared {
		if p.until.IsZero() {
			p.until = w.env.Clock.Now().Add(cosign.Freshness)
		}
	}
}

// awaits reports whether a draft or a candidate names that batch.
func (w *Witness) awaits(d cosign.Digest) bool {
	return w.drafts.names(d) || slices.ContainsFunc(w.pool, func(c *candidate) bool { return c.statement.Batch == d })
}

// tendPrepared keeps the prepared batches close to the newest tip.
func (w *Witness) tendPrepared(now time.Time) {
	w.prepared = slices.DeleteFunc(w.prepared, func(p *preparation) bool {
		return p.taken || now.Sub(p.since) > preparedLife+lifeOf(p.digest) || !p.until.IsZero() && now.After(p.until) && !w.awaits(p.digest)
	})
	for _, p := range w.prepared {
		if tip := w.newestTip(); tip.Number >= p.on+staleAfter {
			p.batch, p.on = p.batch.On(tip), tip.Number
		}
	}
}
