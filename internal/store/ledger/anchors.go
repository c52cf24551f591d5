package ledger

import (
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/cosign"
)

// A jump passes every handover, with the proofs that link them. The ledger keeps those as they
// come, past its head: if it has limits, it will not fill the hole that they lie in.

// AddHandover stores a certified handover that follows before, and the roster that it installs.
func (l *Ledger) AddHandover(before cosign.Frontier, e Entry, c *cosign.Certificate, next *cosign.Roster) error {
	if err := l.AddRoster(next, c.Number); err != nil {
		return err
	}
	if !l.Lacks(Statements, c.Number) && !l.Lacks(Certificates, c.Number) {
		return nil
	}
	return l.KeepHandover(before, e, c)
}

// KeepHandover stores a certified handover whose roster the ledger has, even below the floor.
func (l *Ledger) KeepHandover(before cosign.Frontier, e Entry, c *cosign.Certificate) error {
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

// A Gap is a generation through which the ledger cannot lead a new node, for want of something
// below the floor. Earlier releases jumped over handovers without storing them, and a disk can damage one.
type Gap struct {
	Roster *cosign.Roster    // of that generation
	From   cosign.Checkpoint // the handover that began it; zero if the ledger lacks that too
	To     uint64            // the handover that ended it, or else the floor
}

// Gap reports whether the ledger lacks the handover that ended a generation, or the proof that
// leads there, or to the head, from the one that began it.
func (l *Ledger) Gap(generation uint64) (gap Gap, found bool) {
	e, err := l.generation(generation)
	floor := l.Floor()
	if err != nil || e.handover >= floor {
		return Gap{}, false
	}
	end, err := l.Handover(generation + 1)
	if gap.To = end; err != nil {
		end, gap.To = l.Head().Number, floor
	}
	_, err = l.ProveTree(end, e.handover)
	if end < floor {
		_, _, noEntry := l.storedEntry(end)
		_, noCertificate := l.CertificateAt(end)
		_, noFrontier := l.FrontierAt(end - 1)
		err = errors.Join(err, noEntry, noCertificate, noFrontier)
	}
	if err == nil {
		return Gap{}, false
	}
	if root, err := l.RootAt(e.handover); err == nil {
		gap.From = cosign.Checkpoint{Number: e.handover, Root: root}
	}
	gap.Roster, err = l.rosterByID(e.id)
	return gap, err == nil
}
