package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/userfile"
)

// DefaultThreshold returns 70% of the witnesses, rounded up.
func DefaultThreshold(witnesses int) int { return (7*witnesses + 9) / 10 }

// ReadRoster reads and checks a roster.
//
// Checking 2,000 keys takes seconds, so the outcome is kept in a file beside the
// roster, with ".checked" after its name. That place is as well guarded as the
// roster itself, and outlasts the data folder.
func ReadRoster(path string) (*cosign.Roster, error) {
	data, err := userfile.Exact(path, cosign.MaxRoster)
	if err != nil {
		return nil, fmt.Errorf("%w: get the roster from the authority, and compare its id with other operators", err)
	}
	if checked, err := userfile.Bytes(path+".checked", cosign.MaxRoster); err == nil {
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

// LaterRosterFile returns where an operator may keep a more recent roster. The log
// is verified from the first all the same, so that the node can lead clients through
// every handover. The later one only says who is to be found on the network today.
func (n *Node) LaterRosterFile() string { return n.Roster + ".now" }

// OwnRosterFile returns where a node keeps the same by itself. Its unit lets it write only in its data folder.
func (n *Node) OwnRosterFile() string { return filepath.Join(n.Data, "roster.now") }

// ReadLaterRoster returns the later of those two, or nil if there is neither. A damaged one of the node's own is passed over.
func (n *Node) ReadLaterRoster(first *cosign.Roster) (*cosign.Roster, error) {
	given, err := readLaterRoster(n.LaterRosterFile(), first)
	if own, _ := readLaterRoster(n.OwnRosterFile(), first); err == nil && own != nil && (given == nil || own.Generation > given.Generation) {
		return own, nil
	}
	return given, err
}

func readLaterRoster(path string, first *cosign.Roster) (*cosign.Roster, error) {
	data, err := userfile.Exact(path, cosign.MaxRoster)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 { // as a failed fetch leaves it
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	later, err := cosign.PeekRoster(data)
	if err == nil && later.Origin != first.Origin {
		err = errors.New("it is the roster of another log")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: replace it by the output of \"halden roster fetch\"", path, err)
	}
	return later, nil
}

// AdvanceRoster writes r to one of those files, unless that has r or a successor.
// It returns the one that the file has in the end.
func AdvanceRoster(path string, r *cosign.Roster) (*cosign.Roster, error) {
	if held, _ := readLaterRoster(path, r); held != nil && (held.Generation > r.Generation || held.ID() == r.ID()) {
		return held, nil
	}
	return r, WritePublic(path, r.Bytes())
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
