package monitor

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// The monitor's place is one file: this line, a checkpoint, an empty line, and the
// snapshot at that checkpoint. A second file lists the names that it is for, one a line.
//
// To move the place is to use changes up. So it moves only when their reports have been
// delivered, and only for a monitor that watches all of its names.
const (
	placeName   = "monitor"
	placeHeader = "halden-monitor/v1\n"
	namesName   = "monitor-names"
)

func (m *Monitor) save() error {
	if err := m.deliver(); err != nil || m.Store == nil {
		return err
	}
	file := bytes.NewBufferString(placeHeader + m.at.Text() + "\n")
	if _, err := m.view.WriteTo(file); err != nil {
		return err
	}
	unlock, err := client.Lock(m.Store, placeName)
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := m.checkNames()
	if err == nil && stored != namesFile(m.Names) { // another first run has come between
		err = m.saveNames()
	}
	if err != nil {
		return err
	}
	return m.Store.Save(placeName, file.Bytes())
}

// deliver makes sure of the reports so far. If they may be lost, the monitor goes back to its stored place.
func (m *Monitor) deliver() error {
	if m.Flush == nil {
		return nil
	}
	if err := m.Flush(); err != nil {
		m.at, m.view, m.reported = cosign.Checkpoint{}, nil, nil
		return fmt.Errorf("writing the report: %w", err)
	}
	return nil
}

// load takes the stored place, if there is one, and claims it for the monitor's names.
func (m *Monitor) load() error {
	if m.Store == nil {
		return nil
	}
	unlock, err := client.Lock(m.Store, placeName)
	if err != nil {
		return err
	}
	defer unlock()
	data, err := m.Store.Load(placeName)
	if errors.Is(err, fs.ErrNotExist) {
		return m.saveNames()
	} else if err != nil {
		return err
	}
	at, s, err := parsePlace(data)
	if err != nil {
		return fmt.Errorf("the monitor's stored place is damaged or of an unknown version; remove it to start afresh: %w", err)
	}
	stored, err := m.checkNames()
	if err != nil {
		return err
	}
	m.at, m.view = at, newView(s, m.Names)
	if stored == namesFile(m.Names) {
		return nil
	}
	// Watching starts here for some names, or the place is from before names were stored.
	m.reportRecords(time.Time{})
	if err = m.deliver(); err == nil {
		err = m.saveNames()
	}
	if err != nil {
		m.at, m.view = cosign.Checkpoint{}, nil
	}
	return err
}

func namesFile(names []snapshot.Name) string {
	var file strings.Builder
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		file.WriteString(name.String() + "\n")
	}
	return file.String()
}

// DefaultFolder returns where this user's monitor of some names keeps its place, unless it is given a folder.
func DefaultFolder(pinned *cosign.Roster, names []snapshot.Name) (string, error) {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		state = filepath.Join(home, ".local", "state")
	}
	id := sha256.Sum256(fmt.Appendln(nil, pinned.ID(), namesFile(names)))
	return filepath.Join(state, "halden", fmt.Sprintf("monitor-%x", id[:12])), nil
}

func (m *Monitor) saveNames() error { return m.Store.Save(namesName, []byte(namesFile(m.Names))) }

// checkNames returns the file of names, and fails if the monitor does not watch them all.
func (m *Monitor) checkNames() (string, error) {
	data, err := m.Store.Load(namesName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for line := range strings.Lines(string(data)) {
		text := strings.TrimSuffix(line, "\n")
		if name, err := snapshot.ParseName(text); err != nil || !m.isWatched(name) {
			return "", fmt.Errorf("this state is also for %s, whose changes would go unreported: watch that name too, or use another folder", text)
		}
	}
	return string(data), nil
}

func parsePlace(data []byte) (cosign.Checkpoint, *snapshot.Snapshot, error) {
	data, ok := bytes.CutPrefix(data, []byte(placeHeader))
	at, err := cosign.PeekCheckpoint(data)
	if !ok || err != nil {
		return cosign.Checkpoint{}, nil, errors.New("it does not start with a checkpoint")
	}
	s, err := snapshot.Read(bytes.NewReader(data[len(at.Text())+1:]))
	return at, s, err
}
