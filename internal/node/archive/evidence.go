package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

const evidenceFile = "evidence"

// evidence is the first file of each kind, against each of the authority's keys, that the archive has checked. One is enough to convict.
type evidence struct {
	files atomic.Pointer[[]*cosign.Evidence]

	mu    sync.Mutex // held by whoever adds one
	saved int        // how many are on disk
}

func (e *evidence) all() []*cosign.Evidence { return *e.files.Load() }

func (a *Archive) loadEvidence() error {
	data, err := disk.ReadFile(a.folder, evidenceFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var files []*cosign.Evidence
	for _, file := range cosign.SplitEvidence(data) {
		e, err := cosign.ParseEvidence(file)
		if err != nil {
			return fmt.Errorf("the data folder's file %q is damaged; move it away, and keep it: %w", evidenceFile, err)
		}
		files = append(files, e)
	}
	a.evidence.files.Store(&files)
	a.evidence.saved = len(files)
	return nil
}

// keepEvidence adds those files that are news, and saves all that are not on disk. It serves them even if that fails.
func (a *Archive) keepEvidence(found ...*cosign.Evidence) error {
	a.evidence.mu.Lock()
	defer a.evidence.mu.Unlock()
	files := slices.Clip(a.evidence.all())
	defer a.evidence.files.Store(&files)
	for _, file := range found {
		if !slices.ContainsFunc(files, func(e *cosign.Evidence) bool { return e.Kind == file.Kind && a.accusedKey(e) == a.accusedKey(file) }) {
			files = append(files, file)
			a.log.Error("there is evidence that the authority has cheated: see /evidence", "kind", file.Kind, "statement", file.Number)
		}
	}
	if len(files) == a.evidence.saved {
		return nil
	}
	var data []byte
	for _, e := range files {
		data = append(data, e.Bytes()...)
	}
	if err := disk.WriteFile(a.folder, evidenceFile, data); err != nil {
		return err
	}
	a.evidence.saved = len(files)
	return nil
}

// accusedKey returns the key that a file convicts, or "" if no roster that the archive knows has it.
func (a *Archive) accusedKey(e *cosign.Evidence) string {
	if roster, err := cosign.Accused(a.client.Rosters(), e); err == nil {
		return roster.Authority
	}
	return ""
}

// copyEvidence asks every server for its own, and holds their heads against each other.
func (a *Archive) copyEvidence(ctx context.Context) error {
	var found []*cosign.Evidence
	for _, view := range a.client.Survey(ctx) {
		found = append(found, view.Evidence...)
	}
	return a.keepEvidence(found...)
}
