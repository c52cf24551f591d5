package ledger

import (
	"fmt"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A Batch is the first part of a payload, with as much of the work on it as could
// be done before its statement was known.
type Batch struct {
	// File, if not empty, names a synced file in the ledger's folder that holds the
	// batch. The ledger then keeps that file, and need not write the batch again.
	File string

	data     []byte
	digest   cosign.Digest
	prepared *snapshot.Prepared // nil unless it has been prepared, and is changes
	excess   error              // why only a statement with a limit may have it, if that is so
	applied  Lag                // that of the tip on which it is prepared
}

// A Lag is the bytes of payload that lie between two tips.
type Lag struct{ Batches, Changes int }

// Total returns the bytes of both kinds.
func (l Lag) Total() int { return l.Batches + l.Changes }

// Behind returns how far t is from the tip on which b is prepared. The cost of [Batch.On] follows that.
func (b Batch) Behind(t *Tip) Lag {
	apart := func(x, y int) int { return max(x-y, y-x) }
	return Lag{apart(t.applied.Batches, b.applied.Batches), apart(t.applied.Changes, b.applied.Changes)}
}

func (t *Tip) newBatch(data []byte) Batch {
	data = t.work.Share(data)
	return Batch{data: data, digest: t.work.Digest(data), excess: t.work.CheckWork(data)}
}

// Prepare applies a batch to t, which makes it cheap to apply to the tips that soon
// follow. The batch keeps data.
func (t *Tip) Prepare(data []byte) Batch {
	b := t.newBatch(data)
	if b.applied = t.applied; b.excess == nil || t.NextLimit() != 0 {
		b.prepared, _ = t.work.Prepare(t.Snapshot, b.data) // it may be a roster; if it is nothing, Extend will say so
	}
	return b
}

// Adopt is [Tip.Prepare] for a batch that has been applied already: to what so many more bytes of small changes make of t.
func (t *Tip) Adopt(data []byte, prepared *snapshot.Prepared, ahead int) Batch {
	b := t.newBatch(data)
	b.prepared, b.applied = prepared, Lag{t.applied.Batches, t.applied.Changes + ahead}
	return b
}

// On returns b prepared on another tip.
func (b Batch) On(t *Tip) Batch {
	if b.applied = t.applied; b.prepared != nil {
		b.prepared = t.work.Rebase(b.prepared, t.Snapshot)
	}
	return b
}

// Data returns the bytes of the batch.
func (b Batch) Data() []byte { return b.data }

func (b Batch) apply(t *Tip) (*snapshot.Snapshot, error) {
	if b.prepared == nil {
		return t.work.Apply(t.Snapshot, b.data)
	}
	return b.On(t).prepared.Result(), nil
}

func archivedBatch(n uint64) string { return fmt.Sprintf("%sbatch-%d", disk.Archive, n) }

func (l *Ledger) isArchived(n uint64) bool {
	f, err := l.fsys.Open(archivedBatch(n))
	return err == nil && f.Close() == nil
}

// payloadToStore returns what history must hold of t's payload: only the changes, if
// the batch's file can be kept. Should a crash keep that record and lose the name,
// the ledger opens before t, which it had not promised to hold.
func (l *Ledger) payloadToStore(t *Tip) []byte {
	if t.batchFile != "" && l.store.archive(t.batchFile, archivedBatch(t.Number), len(t.Batch)) == nil {
		return t.Changes
	}
	return t.Payload()
}

// storedPayload reads the payload of s, whether or not s is past the head.
func (l *Ledger) storedPayload(s *cosign.Statement) ([]byte, error) {
	if s.PayloadSize() == 0 {
		return nil, nil
	}
	stored, err := l.store.get(kindPayload, s.Number)
	if err != nil || len(stored) == s.PayloadSize() {
		return stored, err
	}
	if len(stored) != s.Changes.Size {
		return nil, disk.ErrCorrupt
	}
	f, err := l.fsys.Open(archivedBatch(s.Number))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	payload := bulk.Make(s.PayloadSize())[:s.Batch.Size]
	if _, err := f.ReadAt(payload, 0); err != nil {
		return nil, err
	}
	if l.config.Work.Digest(payload) != s.Batch {
		return nil, disk.ErrCorrupt
	}
	return l.config.Work.Share(bulk.Append(payload, stored)), nil
}
