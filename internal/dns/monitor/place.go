package monitor

import (
	"bytes"
	"context"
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
// A light monitor's place has another form: see [Monitor.sealLight].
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
	place := file.Bytes()
	if m.Light {
		place = m.sealLight(place)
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
	return m.Store.Save(placeName, place)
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

// load takes the stored place. If there is none, it claims the store for the monitor's names.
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
	if light := bytes.HasPrefix(data, []byte(lightFormat)); light && !m.Light {
		return errors.New("this state is that of a light monitor: add --light, or use another folder")
	} else if bytes.HasPrefix(data, []byte(placeHeader)) && m.Light {
		return errors.New("this state has the whole zone: leave out --light, or use another folder")
	} else if m.Light {
		m.since, data = unsealLight(data)
	}
	at, s, err := parsePlace(data)
	if err != nil {
		return fmt.Errorf("the monitor's stored place is damaged or of an unknown version; remove it to start afresh: %w", err)
	}
	if m.loadedNames, err = m.checkNames(); err == nil {
		m.at, m.view = at, m.viewOf(s)
	}
	return err
}

// takeNames claims a place that has just been loaded for the monitor's names. Watching starts
// here for those that are new, or for all if the place is from before names were stored.
func (m *Monitor) takeNames(ctx context.Context) (err error) {
	stored := m.loadedNames
	if m.loadedNames = ""; stored == namesFile(m.Names) {
		return nil
	}
	defer func() {
		if err != nil {
			m.at, m.view = cosign.Checkpoint{}, nil
		}
	}()
	if m.Light {
		if err := m.learn(ctx); err != nil {
			return err
		}
	}
	had := map[string]bool{}
	for line := range strings.Lines(stored) {
		had[line] = m.NewOnly
	}
	m.reportRecords(slices.DeleteFunc(slices.Clone(m.Names), func(name snapshot.Name) bool { return had[name.String()+"\n"] }), time.Time{})
	if err := m.deliver(); err != nil {
		return err
	}
	unlock, err := client.Lock(m.Store, placeName)
	if err != nil {
		return err
	}
	defer unlock()
	if _, err := m.checkNames(); err != nil { // another run may have come between
		return err
	}
	return m.saveNames()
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
	if m.Forget {
		return string(data), nil
	}
	for line := range strings.Lines(string(data)) {
		text := strings.TrimSuffix(line, "\n")
		if name, err := snapshot.ParseName(text); err != nil || !m.isWatched(name) {
			return "", fmt.Errorf("this state is also for %s, whose changes would go unreported: watch that name too, use another folder, or give --forget", text)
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
