// Package evidence keeps the proof that the authority's key has been misused: one of each kind for each of its keys.
// An honest operator is the first who needs to know.
//
// A proof is verified when it comes, and goes to the disk before anybody can see it.
//
// The door is [Open], [Store.Receive], [Store.Save] and [Store.All].
package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/budget"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/internal/store/ledger"
)

const (
	fileName = "evidence"
	format   = "halden-evidence-list/v1"
)

// Config is what a [Store] needs of its replica.
type Config struct {
	FS     disk.FS // the data folder
	Mirror disk.FS // takes what FS refuses; or nil
	Ledger *ledger.Ledger
	Budget *budget.Budget // fines those who send a forgery
	Log    *slog.Logger
}

// A Store is the evidence at one replica. It is a deterministic part of a [core.Machine].
type Store struct {
	config  Config
	kept    atomic.Pointer[[]*cosign.Evidence] // in order of arrival; replaced, and never changed in place
	failure error                              // why the file lacks some of it, if it does
	atRisk  []*cosign.Evidence                 // what neither the file nor the folder's reserve has
}

// Open reads the file, and takes over what an earlier process has left in the reserve or the mirror.
func Open(c Config) (*Store, error) {
	s := &Store{config: c}
	if err := s.load(); err != nil {
		return nil, err
	}
	return s, nil
}

// All returns the proofs, in order of arrival. It is safe for concurrent use.
func (s *Store) All() []*cosign.Evidence { return *s.kept.Load() }

// Failure returns why the file lacks some of the proofs, or nil.
func (s *Store) Failure() error { return s.failure }

func (s *Store) load() error {
	sealed, err := disk.ReadFile(s.config.FS, fileName)
	var text []byte
	if err == nil {
		text, err = disk.Unseal(format, sealed)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	var kept []*cosign.Evidence
	for _, file := range cosign.SplitEvidence(text) {
		e, parseErr := cosign.ParseEvidence(file)
		kept, err = append(kept, e), errors.Join(err, parseErr)
	}
	if err != nil {
		return fmt.Errorf("the file %s: %w", fileName, err)
	}
	s.kept.Store(&kept)
	reserved, err := disk.Reserved(s.config.FS)
	if s.config.Mirror != nil {
		mirrored, err := disk.Reserved(s.config.Mirror)
		reserved = append(reserved, mirrored...)
		if err != nil {
			s.config.Log.Warn("cannot read the evidence in the mirror", "because", err)
		}
	}
	for _, text := range reserved {
		if e, err := cosign.ParseEvidence(text); err == nil && !slices.ContainsFunc(s.All(), func(kept *cosign.Evidence) bool { return bytes.Equal(kept.Bytes(), text) }) {
			s.keep(e)
		}
	}
	return err
}

// Receive keeps a proof if it holds and is news. One against a statement after the head is judged by the head's roster.
func (s *Store) Receive(from core.Peer, text []byte, head *ledger.Tip) {
	e, err := cosign.ParseEvidence(text)
	roster := head.Roster
	if err == nil && e.Number <= head.Number {
		roster, err = s.config.Ledger.RosterAt(e.Number)
	}
	if err == nil {
		previous, _ := s.config.Ledger.RosterAt(min(e.Number-1, head.Number)) // without it, less evidence holds
		if slices.ContainsFunc(s.All(), func(kept *cosign.Evidence) bool {
			return kept.Kind == e.Kind && roster.CheckEvidenceAfter(previous, kept) == nil
		}) {
			return
		}
		if err = roster.CheckEvidenceAfter(previous, e); err == nil {
			e = roster.TrimEvidence(previous, e)
		}
	}
	if err != nil {
		s.config.Budget.Fine(from, budget.Forgery)
		return
	}
	s.config.Log.Error("a witness has proof that the authority's key has cheated", "evidence", e.String(), "from", from)
	s.keep(e)
}

func (s *Store) keep(e *cosign.Evidence) {
	kept := append(slices.Clone(s.All()), e)
	s.atRisk = append(s.atRisk, e)
	s.write(kept) // before anyone can see it
	s.kept.Store(&kept)
}

// Save tries again if the disk has refused.
func (s *Store) Save() {
	if s.failure != nil {
		s.write(s.All())
	}
}

// write puts into the reserve what the disk has no other room for, and into the mirror what it refuses there too.
func (s *Store) write(all []*cosign.Evidence) {
	var text []byte
	for _, e := range all {
		text = append(text, e.Bytes()...)
	}
	s.failure = disk.WriteFile(s.config.FS, fileName, disk.Seal(format, text))
	s.atRisk = slices.DeleteFunc(s.atRisk, func(e *cosign.Evidence) bool {
		return s.failure == nil || disk.AddToReserve(s.config.FS, e.Bytes()) == nil
	})
	for _, e := range s.atRisk {
		core.Assert(s.failure != nil, "evidence is at risk only while the file is to be written again")
		core.Assert(slices.Contains(all, e), "each write of the file has the evidence that is at risk")
		if mirror := s.config.Mirror; mirror != nil && disk.MakeReserve(mirror) == nil {
			disk.AddToReserve(mirror, e.Bytes()) // if that fails too, the chores try again
		}
	}
}
