package config

import (
	"fmt"
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
)

// DefaultThreshold returns 70% of the witnesses, rounded up.
func DefaultThreshold(witnesses int) int { return (7*witnesses + 9) / 10 }

// ReadRoster reads and checks a roster.
//
// Checking 2,000 keys takes seconds, so the outcome is kept in a file beside the
// roster, with ".checked" after its name. That place is as well guarded as the
// roster itself, and outlasts the data folder.
func ReadRoster(path string) (*cosign.Roster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: get the roster from the authority, and compare its id with other operators", err)
	}
	if checked, err := os.ReadFile(path + ".checked"); err == nil {
		if r, err := cosign.LoadRoster(data, checked); err == nil {
			return r, nil
		}
	}
	r, err := cosign.ParseRoster(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	keepChecked(path+".checked", r.Checked())
	return r, nil
}

// keepChecked ignores errors: in a read-only folder, starts are only slower.
func keepChecked(path string, checked []byte) {
	f, err := os.CreateTemp(filepath.Dir(path), ".checked")
	if err != nil {
		return
	}
	f.Write(checked)
	f.Chmod(0o644)
	if f.Close() != nil || os.Rename(f.Name(), path) != nil {
		os.Remove(f.Name())
	}
}
