// Package payload gets a witness the changes and the batch that a statement names, and holds each batch until its statement is settled.
//
//   - gather.go puts a payload together, from the stream, the drafts and at last from peers;
//   - offers.go takes a batch or a roster that the leader offers ahead of its statement;
//   - batches.go keeps each batch in a file, for as long as a vote or a draft names it;
//   - prepare.go does the heavy work on a batch ahead of its statement, in the background, one batch at a time;
//   - downloads.go limits the payloads that are fetched although no certificate names them.
//
// [Gatherer], [Batches] and [Downloads] are deterministic parts of a [core.Machine].
package payload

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
	"halden.example/halden/internal/store/ledger"
)

const (
	// A batch's file is its bytes, which the digest in its name checks.
	batchName = "batch-v1-%d-%x"

	// Bounds on the batches that no vote needs yet.
	MaxSpareBatches = 8
	SpareBatchLife  = 10 * time.Minute
)

// Config is what [Batches] needs of its witness.
type Config struct {
	FS        disk.FS                  // the data folder
	Needed    func(cosign.Digest) bool // whether a vote or a draft names that batch, so that its file must be kept
	Awaited   func(cosign.Digest) bool // whether a draft or a candidate names it, so that it should stay prepared
	NewestTip func() *ledger.Tip       // to which a batch is applied
	Complain  func(error)              // is told how each write of a preparation went
}

// Batches is the part of the signing record that is too large for the record's
// log. Each is stored when it is offered, so that signing still takes one sync.
//
// A batch is deleted only if no vote or draft names it. The ledger's head has no say in that,
// for a power cut can take it back: a vote is dropped only after the ledger's sync.
type Batches struct {
	env    core.Env
	config Config
	stored []storedBatch // oldest first

	preparing *preparation   // in the background, or nil
	writing   cosign.Digest  // the batch whose file belongs to that preparation, if any
	prepared  []*preparation // oldest first; at most maxPrepared
}

type storedBatch struct {
	cosign.Digest
	since    time.Time // when it was stored, or found at the start
	prepared bool      // at some time since the witness started
}

// BatchFile names the file in which a data folder holds a batch. A witness that
// finds it there at its start need not fetch the batch; it checks it all the same.
func BatchFile(d cosign.Digest) string { return fmt.Sprintf(batchName, d.Size, d.Root[:]) }

// OpenBatches finds the batches among the files of a data folder.
func OpenBatches(env core.Env, config Config, files []string, now time.Time) *Batches {
	b, fsys := &Batches{env: env, config: config}, config.FS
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

func (b *Batches) index(d cosign.Digest) int {
	return slices.IndexFunc(b.stored, func(s storedBatch) bool { return s.Digest == d })
}

// Has reports whether the batch is on disk.
func (b *Batches) Has(d cosign.Digest) bool { return b.index(d) >= 0 }

// WasPrepared reports whether the batch is on disk, and has been prepared at some time since the witness started.
func (b *Batches) WasPrepared(d cosign.Digest) bool {
	i := b.index(d)
	return i >= 0 && b.stored[i].prepared
}

// Keep returns nil only if the batch is on disk. It deletes none, for the votes that
// will name the others may not have been cast yet.
func (b *Batches) Keep(d cosign.Digest, data []byte, now time.Time) error {
	if b.Has(d) {
		return nil
	}
	if b.writing == d {
		return errPreparing
	}
	if err := disk.WriteFile(b.config.FS, BatchFile(d), data); err != nil {
		return fmt.Errorf("storing a batch: %w", err)
	}
	b.stored = append(b.stored, storedBatch{Digest: d, since: now})
	return nil
}

// makeRoom makes room for one more spare batch.
func (b *Batches) makeRoom() {
	spare := 0
	for i := len(b.stored) - 1; i >= 0; i-- {
		if !b.config.Needed(b.stored[i].Digest) {
			spare++
			if spare >= MaxSpareBatches {
				b.remove(i)
			}
		}
	}
}

// Read returns a stored batch, or nil. One that is damaged is forgotten.
func (b *Batches) Read(d cosign.Digest) []byte {
	i := b.index(d)
	if i < 0 {
		return nil
	}
	data, err := disk.ReadFile(b.config.FS, BatchFile(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil // the next read may work
	}
	data = b.env.Work.Share(data)
	if b.env.Work.Digest(data) != d {
		b.remove(i)
		return nil
	}
	return data
}

// Sweep removes the batches that only dropped votes named, and those that came to nothing.
func (b *Batches) Sweep(onceNamed []cosign.Digest, now time.Time) {
	for i, s := range slices.Backward(b.stored) {
		wasNamed := slices.Contains(onceNamed, s.Digest)
		if !b.config.Needed(s.Digest) && (wasNamed || now.Sub(s.since) > SpareBatchLife+lifeOf(s.Digest)) {
			b.remove(i)
		}
	}
}

func (b *Batches) remove(i int) {
	b.config.FS.Remove(BatchFile(b.stored[i].Digest)) // if this fails, the next start finds it
	b.stored = slices.Delete(b.stored, i, i+1)
}
