package authority

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

const (
	evidenceFile   = "evidence"
	evidenceFormat = "halden-evidence-list/v1"
)

// evidence is the proof, one of each kind for each of its keys, that the authority's key has been
// misused. An honest operator is the first who needs to know.
type evidence struct {
	kept    atomic.Pointer[[]*cosign.Evidence] // in order of arrival; replaced, and never changed in place
	failure error                              // why the file lacks some of it, if it does
	atRisk  []*cosign.Evidence                 // what neither the file nor the folder's reserve has
}

// Evidence returns the proofs that witnesses have sent. It is safe for concurrent use.
func (r *Replica) Evidence() []*cosign.Evidence {
	if kept := r.evidence.kept.Load(); kept != nil {
		return *kept
	}
	return nil
}

func (r *Replica) loadEvidence() error {
	sealed, err := disk.ReadFile(r.config.FS, evidenceFile)
	var text []byte
	if err == nil {
		text, err = disk.Unseal(evidenceFormat, sealed)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	var kept []*cosign.Evidence
	for _, file := range cosign.SplitEvidence(text) {
		e, parseErr := cosign.ParseEvidence(file)
		kept, err = append(kept, e), errors.Join(err, parseErr)
	}
	if err != nil {
		return fmt.Errorf("the file %s: %w", evidenceFile, err)
	}
	r.evidence.kept.Store(&kept)
	reserved, err := disk.Reserved(r.config.FS)
	if r.config.Mirror != nil {
		mirrored, err := disk.Reserved(r.config.Mirror)
		if reserved = append(reserved, mirrored...); err != nil {
			r.env.Log.Warn("cannot read the evidence in the mirror", "because", err)
		}
	}
	for _, text := range reserved {
		if e, err := cosign.ParseEvidence(text); err == nil && !slices.ContainsFunc(r.Evidence(), func(kept *cosign.Evidence) bool { return bytes.Equal(kept.Bytes(), text) }) {
			r.keepEvidence(e)
		}
	}
	return err
}

func (r *Replica) onEvidence(from core.Peer, text []byte) {
	e, err := cosign.ParseEvidence(text)
	roster := r.head.Roster
	if err == nil && e.Number <= r.head.Number {
		roster, err = r.ledger.RosterAt(e.Number)
	}
	if err == nil {
		previous, _ := r.ledger.RosterAt(min(e.Number-1, r.head.Number)) // without it, less evidence holds
		if slices.ContainsFunc(r.Evidence(), func(kept *cosign.Evidence) bool {
			return kept.Kind == e.Kind && roster.CheckEvidenceAfter(previous, kept) == nil
		}) {
			return
		}
		if err = roster.CheckEvidenceAfter(previous, e); err == nil {
			e = roster.TrimEvidence(previous, e)
		}
	}
	if err != nil {
		r.budget.Fine(from, budget.Forgery)
		return
	}
	r.env.Log.Error("a witness has proof that the authority's key has cheated", "evidence", e.String(), "from", from)
	r.keepEvidence(e)
}

func (r *Replica) keepEvidence(e *cosign.Evidence) {
	kept := append(slices.Clone(r.Evidence()), e)
	r.evidence.atRisk = append(r.evidence.atRisk, e)
	r.writeEvidence(kept) // before anyone can see it
	r.evidence.kept.Store(&kept)
}

// saveEvidence tries again if the disk has refused.
func (r *Replica) saveEvidence() {
	if r.evidence.failure != nil {
		r.writeEvidence(r.Evidence())
	}
}

// writeEvidence puts into the reserve what the disk has no other room for, and into the mirror what it refuses there too.
func (r *Replica) writeEvidence(all []*cosign.Evidence) {
	var text []byte
	for _, e := range all {
		text = append(text, e.Bytes()...)
	}
	r.evidence.failure = disk.WriteFile(r.config.FS, evidenceFile, disk.Seal(evidenceFormat, text))
	r.evidence.atRisk = slices.DeleteFunc(r.evidence.atRisk, func(e *cosign.Evidence) bool {
		return r.evidence.failure == nil || disk.AddToReserve(r.config.FS, e.Bytes()) == nil
	})
	for _, e := range r.evidence.atRisk {
		if mirror := r.config.Mirror; mirror != nil && disk.MakeReserve(mirror) == nil {
			disk.AddToReserve(mirror, e.Bytes()) // if that fails too, the chores try again
		}
	}
}
