package ledger

import (
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

// A jump passes every handover, with the proofs that link them. The ledger keeps those as they
// come, past its head: if it has limits, it will never fetch them again.

// AddHandover stores a certified handover that follows before, and the roster that it installs.
func (l *Ledger) AddHandover(before cosign.Frontier, e Entry, c *cosign.Certificate, next *cosign.Roster) error {
	if err := l.AddRoster(next, c.Number); err != nil {
		return err
	}
	if !l.Lacks(Statements, c.Number) && !l.Lacks(Certificates, c.Number) {
		return nil
	}
	records, err := l.frontierRecords(before)
	if err != nil {
		return err
	}
	return l.append(append(appendStatement(records, before, e.Statement), record{kindPayload, c.Number, e.Payload}, record{kindCertificate, c.Number, c.Bytes()})...)
}

// AddProof stores the hashes of a verified proof that the log at size newer extends older.
func (l *Ledger) AddProof(newer uint64, older cosign.Checkpoint, proof tlog.TreeProof) error {
	if older.Number == 0 {
		return nil
	}
	var records []record
	// edge returns the root of the statements after lo up to hi, and then those of its right
	// half, that one's right half, and so on as far as the proof tells.
	var edge func(lo, hi uint64, proof tlog.TreeProof) []byte
	edge = func(lo, hi uint64, proof tlog.TreeProof) []byte {
		if hi == older.Number && lo == 0 {
			return older.Root[:]
		} else if hi == older.Number {
			return proof[0][:]
		}
		middle, other, rest := lo+1<<(bits.Len64(hi-lo-1)-1), proof[len(proof)-1][:], proof[:len(proof)-1]
		left, right := other, other
		if older.Number > middle {
			right = edge(middle, hi, rest)
		} else {
			left = edge(lo, middle, rest)
			records = l.appendHashes(records, middle, left)
		}
		root := tlog.NodeHash(cosign.Hash(left), cosign.Hash(right))
		return slices.Concat(root[:], right)
	}
	failure := l.fsys.Watch()
	edge(0, newer, proof)
	if err := failure(); err != nil {
		return err
	}
	return l.append(records...)
}
