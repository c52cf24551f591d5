package sim

import (
	"errors"
	"time"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
	"halden.example/halden/internal/testkit/testnet"
	"halden.example/halden/lab/fakebls"
	"halden.example/halden/snapshot"
)

// found begins the log before any node starts, and returns the folder that each is given: the first
// statement is published in it, and its snapshot saved. Thousands of nodes would take hours to load a
// large zone, and that comes before time 0, so no report counts it.
func (w *world) found(limit snapshot.Limit) (*disk.Memory, error) {
	const file = "first"
	folder := &disk.Memory{Keep: func(data []byte) []byte { return data }}
	if err := disk.WriteFile(folder, file, w.zone); err != nil {
		return nil, err
	}
	l, err := ledger.Open(folder, w.keys.Roster, ledger.Config{Keeper: &keeper{world: w, spend: func(time.Duration) {}}})
	if err != nil {
		return nil, err
	}
	empty := l.Head().Raised(limit)
	batch := empty.Prepare(w.zone)
	batch.File = file
	if w.first, err = empty.NextWith(batch, nil, nil); err != nil {
		return nil, err
	}
	if w.scenario.Signed() {
		if w.verified, err = (*zone.Verified)(nil).Recall(w.first.Snapshot); err != nil {
			return nil, err
		}
	}
	w.clients.roots = append(w.clients.roots, w.first.Root)
	w.observer.certified, w.shared.founding = 1, w.zone
	folder.Keep = nil
	err = l.Publish([]*ledger.Tip{w.first}, w.certifyFirst())
	return folder, errors.Join(err, l.Sync(), l.Close(), folder.Remove(file), folder.Sync())
}

// limitFor returns the limit that an operator would set for a zone, or 0 if the default leaves it room to be signed anew.
func limitFor(z *snapshot.Snapshot) snapshot.Limit {
	if z.Size() <= cosign.MaxBatch/2 {
		return 0
	}
	return max(snapshot.MaxSize, 2*snapshot.Limit(z.Size()))
}

// certifyFirst signs the first statement in the name of a threshold.
func (w *world) certifyFirst() *cosign.Certificate {
	roster := w.keys.Roster
	stamp := cosign.Stamp{Checkpoint: w.first.Checkpoint, Roster: roster.ID(), Time: unix(-w.scenario.Interval.D())}
	signers := cosign.NewSet(len(roster.Witnesses))
	var pieces []cosign.Signature
	for i, witness := range roster.Witnesses[:roster.Threshold] {
		signers.Add(i)
		pieces = append(pieces, fakebls.SignerOf(witness).Sign(stamp.Message()))
		w.recorder.Release(i, 1, stamp.Time, cosign.LeafHash(w.first.Bytes), stamp.Root)
	}
	return w.keys.Authority.Certify(roster, &stamp, cosign.Aggregate{Signers: signers, Signature: testnet.Must(w.crypto.Add(pieces))})
}

// payloadAt reads a statement's payload from a ledger, but for that of a founded log's first, which is not copied.
func (w *world) payloadAt(l *ledger.Ledger, number uint64) ([]byte, error) {
	if number == 1 && w.first != nil && l.SeemsToHold(1) {
		return w.zone, nil
	}
	return l.Payload(number)
}
