package witness

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

const (
	// A batch's file is its bytes, which the digest in its name checks.
	batchName = "batch-v1-%d-%x"

	// Bounds on the batches that no vote needs yet.
	maxSpareBatches = 8
	spareBatchLife  = 10 * time.Minute
)

// batches is the part of the signing record that is too large for the record's
// log. Each is stored when it is offered, so that signing still takes one sync.
//
// A batch is deleted only if no vote or draft names it. The ledger's head has no say in that,
// for a power cut can take it back: a vote is dropped only after the ledger's sync.
type batches struct {
	fsys   disk.FS
	work   core.Work
	needed func(cosign.Digest) bool // says which must be kept
	stored []storedBatch            // oldest first
	// writing is the batch whose file belongs to a [preparation], if any.
	writing cosign.Digest
}

type storedBatch struct {
	cosign.Digest
	since    time.Time // when it was stored, or found at the start
	prepared bool      // at some time since the witness started
}

// BatchFile names the file in which a data folder holds a batch. A witness that
// finds it there at its start need not fetch the batch; it checks it all the same.
func BatchFile(d cosign.Digest) string { return fmt.Sprintf(batchName, d.Size, d.Root[:]) }

func openBatches(fsys disk.FS, work core.Work, needed func(cosign.Digest) bool, files []string, now time.Time) *batches {
	b := &batches{fsys: fsys, work: work, needed: needed}
	for _, file := range files {
		var d cosign.Digest
		var root string
		if n, _ := fmt.Sscanf(file, "batch-v1-%d-%64s", &d.Size, &root); n != 2 {
			continue
		}
		hex.Decode(d.Root[:], []byte(root))
		if file == BatchFile(d) {
			b.stored = append(b.stored, storedBatch{Digest: d, since: now})
		} else {
			fsys.Remove(file) // a draft that a crash left behind
		}
	}
	// A process that was killed before its sync can leave names that a power cut
	// would still take.
	if len(b.stored) > 0 && fsys.Sync() != nil {
		b.stored = nil
	}
	return b
}

func (b *batches) index(d cosign.Digest) int {
	return slices.IndexFunc(b.stored, func(s storedBatch) bool { return s.Digest == d })
}

// keep returns nil only if the batch is on disk. It deletes none, for the votes that
// will name the others may not have been cast yet.
func (b *batches) keep(d cosign.Digest, data []byte, now time.Time) error {
	if b.index(d) >= 0 {
		return nil
	}
	if b.writing == d {
		return errPreparing
	}
	if err := disk.WriteFile(b.fsys, BatchFile(d), data); err != nil {
		return fmt.Errorf("storing a batch: %w", err)
	}
	b.stored = append(b.stored, storedBatch{Digest: d, since: now})
	return nil
}

// makeRoom makes room for one more spare batch.
func (b *batches) makeRoom() {
	spare := 0
	for i := len(b.stored) - 1; i >= 0; i-- {
		if !b.needed(b.stored[i].Digest) {
			if spare++; spare >= maxSpareBatches {
				b.remove(i)
			}
		}
	}
}

// read returns a stored batch, or nil. One that is damaged is forgotten.
func (b *batches) read(d cosign.Digest) []byte {
	i := b.index(d)
	if i < 0 {
		return nil
	}
	data, err := disk.ReadFile(b.fsys, BatchFile(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // the next read may work
	}
	if data = b.work.Share(data); b.work.Digest(data) != d {
		b.remove(i)
		return nil
	}
	return data
}

// sweep removes the batches that only dropped votes named, and those that came to nothing.
func (b *batches) sweep(formerVotes []*vote, now time.Time) {
	for i, s := range slices.Backward(b.stored) {
		wasNamed := slices.ContainsFunc(formerVotes, func(v *vote) bool { return v.Batch == s.Digest })
		if !b.needed(s.Digest) && (wasNamed || now.Sub(s.since) > spareBatchLife+lifeOf(s.Digest)) {
			b.remove(i)
		}
	}
}

func (b *batches) remove(i int) {
	b.fsys.Remove(BatchFile(b.stored[i].Digest)) // if this fails, the next start finds it
	b.stored = slices.Delete(b.stored, i, i+1)
}

func (w *Witness) needsBatch(d cosign.Digest) bool { return w.record.names(d) || w.drafts.names(d) }

// pendingChanges returns the changes d, if a candidate or a draft has them.
func (w *Witness) pendingChanges(d cosign.Digest) []byte {
	for _, c := range w.pool {
		if c.statement.Changes == d && c.hasChanges() {
			return c.Changes
		}
	}
	return w.drafts.changes(d)
}

// find returns the batch or the changes that a peer asks for, or nil.
func (w *Witness) find(number uint64, d cosign.Digest) []byte {
	if data := w.pendingChanges(d); data != nil {
		return data
	}
	for _, c := range w.pool {
		if c.statement.Batch == d && c.tip != nil {
			return c.tip.Batch
		}
	}
	if data := w.escrow.Find(d); data != nil {
		return data
	}
	if data := w.ledger.Find(number, d); data != nil {
		return data
	}
	return w.batches.read(d)
}
