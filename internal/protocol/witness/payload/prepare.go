package payload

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

	// StaleAfter statements, a prepared batch is moved to the newest tip, so that its
	// own statement has little left to do. Doing so after each would cost more in all,
	// since changes keep coming back to the same names.
	StaleAfter = 4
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
	until  time.Time     // when it is let go, unless a statement names it by then; or zero: see [Batches.Overtake]

	job   *disk.Job    // fills in batch
	batch ledger.Batch // valid once job is done
	err   error        // of its write; likewise
}

// Prepare starts on a batch, unless the witness is busy with one.
func (b *Batches) Prepare(d cosign.Digest, data []byte) {
	if b.preparing != nil {
		return
	}
	fsys := b.config.FS
	tip := b.config.NewestTip()
	stored := b.Has(d)
	p := &preparation{digest: d, since: b.env.Clock.Now(), on: tip.Number}
	b.preparing, b.writing = p, d
	if !stored {
		b.makeRoom()
	}
	p.job = fsys.Background(func() {
		defer core.MustStillBe(d, data)
		// A write that fails is tried again by whoever needs the batch on disk.
		p.batch = tip.Prepare(data)
		if stored {
			return
		}
		p.err = disk.WriteFile(fsys, BatchFile(d), data)
		if p.err == nil {
			p.batch.File = BatchFile(d)
		}
	})
	b.Collect()
}

// Collect takes over the batch that has been prepared, and reports whether it is on disk.
func (b *Batches) Collect() bool {
	p := b.preparing
	if p == nil || !p.job.Done() {
		return false
	}
	b.preparing, b.writing = nil, cosign.Digest{}
	b.prepared = append(slices.Delete(b.prepared, 0, max(0, len(b.prepared)+1-maxPrepared)), p)
	b.config.Complain(p.err)
	if p.batch.File != "" {
		b.stored = append(b.stored, storedBatch{Digest: p.digest, since: p.since})
	}
	i := b.index(p.digest)
	if i >= 0 {
		b.stored[i].prepared = true
	}
	return i >= 0
}

// KeepPrepared writes again a prepared batch whose first write failed, and reports whether it is on disk.
func (b *Batches) KeepPrepared(d cosign.Digest) bool {
	p := b.prepared[b.preparedIndex(d)]
	err := b.Keep(p.digest, p.batch.Data(), b.env.Clock.Now())
	if err != errPreparing {
		b.config.Complain(err)
	}
	return err == nil
}

// Preparing returns the batch that is being prepared, if any is.
func (b *Batches) Preparing() (d cosign.Digest, busy bool) { return b.writing, b.preparing != nil }

// IsPrepared reports whether the batch is prepared and in memory.
func (b *Batches) IsPrepared(d cosign.Digest) bool { return b.preparedIndex(d) >= 0 }

func (b *Batches) preparedIndex(d cosign.Digest) int {
	return slices.IndexFunc(b.prepared, func(p *preparation) bool { return p.digest == d })
}

// Take returns the batch d if it has been prepared. If not, it starts on
// what obtain returns, unless that is nil.
func (b *Batches) Take(d cosign.Digest, obtain func() []byte) (ledger.Batch, bool) {
	if d.Size == 0 {
		return ledger.Batch{}, true
	}
	if !b.IsPrepared(d) && b.preparing == nil {
		if data := obtain(); data != nil {
			b.Prepare(d, data)
		}
	}
	i := b.preparedIndex(d)
	if i < 0 {
		return ledger.Batch{}, false
	}
	batch := b.prepared[i].batch
	batch.File = ""
	if b.Has(d) {
		batch.File = BatchFile(d)
	}
	b.prepared[i].taken = true
	return batch, true
}

// Overtake is for an offer of changes. A leader offers one batch of them at a time, so each earlier one is in a
// statement that is on its way, or has come to nothing. In a large zone its trial holds pages on the disk.
func (b *Batches) Overtake() {
	for _, p := range b.prepared {
		if p.until.IsZero() {
			p.until = b.env.Clock.Now().Add(cosign.Freshness)
		}
	}
}

// Tend keeps the prepared batches close to the newest tip.
func (b *Batches) Tend(now time.Time) {
	core.Assert(len(b.prepared) <= maxPrepared, "few prepared batches wait")
	core.Assert(b.preparing == nil || b.preparing.digest == b.writing, "the file that is being written is that of the one preparation")
	b.prepared = slices.DeleteFunc(b.prepared, func(p *preparation) bool {
		return p.taken || now.Sub(p.since) > preparedLife+lifeOf(p.digest) || !p.until.IsZero() && now.After(p.until) && !b.config.Awaited(p.digest)
	})
	for _, p := range b.prepared {
		if tip := b.config.NewestTip(); tip.Number >= p.on+StaleAfter {
			p.batch, p.on = p.batch.On(tip), tip.Number
		}
	}
}
