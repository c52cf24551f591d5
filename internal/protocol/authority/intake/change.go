// Package intake keeps the changes that are on their way into the log, and the keys of those that have arrived.
//
//   - backlog.go has those that a leader has taken, as every replica knows them;
//   - queue.go chooses those of a statement;
//   - keys.go remembers which statement published each, so that none is published twice.
package intake

import (
	"crypto/sha256"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// A Change is taken once it has passed a leader's gate, and confirmed to its sender once it is published.
type Change struct {
	wire.Change
	// Aloof is the word of the gate that has taken it that it is small, and alters nothing signed.
	Aloof bool
	// Survey is nil until it is needed, unless the gate has made it.
	Survey *Survey

	number uint64 // of the draft that has it, or 0
	gone   bool   // it is in no backlog any more
	signs  *bool  // see [Queue.Signs]; nil until it is needed
}

// Size returns the length of the encoded change.
func (c *Change) Size() int { return len(c.Data) + c.Stored.Size }

// IsBatch reports whether c goes to the witnesses as a batch, for which no tick waits.
func (c *Change) IsBatch() bool { return c.Stored.Size > 0 }

// Number returns that of the draft that has c, or 0.
func (c *Change) Number() uint64 { return c.number }

// FingerprintOf returns the fingerprint of an encoded change.
func FingerprintOf(data []byte) wire.Fingerprint {
	sum := sha256.Sum256(data)
	return wire.Fingerprint{ID: [16]byte(data), Sum: [16]byte(sum[:])}
}

// AttemptOf names a change as it was sent. The same key with other edits, or forced, is another attempt.
func AttemptOf(f wire.Fingerprint, force bool) wire.Attempt {
	text := append(append(make([]byte, 0, 33), f.ID[:]...), f.Sum[:]...)
	if force {
		text = append(text, 1)
	}
	sum := sha256.Sum256(text)
	return wire.Attempt(sum[:])
}

// ChangesIn returns those of the two parts of a statement's payload that are lists of changes.
func ChangesIn(s *cosign.Statement, batch, inline []byte) [][]byte {
	if s.Handover != nil {
		return [][]byte{inline} // the batch is the roster
	}
	return [][]byte{batch, inline}
}

// Fingerprints returns those of the changes in the two parts of a statement's payload.
func Fingerprints(s *cosign.Statement, batch, inline []byte) (all []wire.Fingerprint, err error) {
	for _, part := range ChangesIn(s, batch, inline) {
		changes, err := snapshot.SplitChanges(part)
		if err != nil {
			return nil, err
		}
		for _, c := range changes {
			all = append(all, FingerprintOf(c))
		}
	}
	return all, nil
}
