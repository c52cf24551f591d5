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

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// The monitor's place is one sealed file, so that it is stored whole or not at all: the names that it is for, one a line, an
// empty line, and a position. That is placeHeader, a checkpoint, an empty line, and the snapshot at that checkpoint.
// A light monitor's position has more: see [Monitor.sealLight].
//
// To move the place is to use changes up. So it moves only when their reports have been
// delivered, and only for a monitor that watches all of its names.
const (
	placeName   = "monitor"
	placeFormat = "halden-monitor/v2"
	placeHeader = "halden-monitor/v1\n"
	// Up to version 7 the file was only the position, and the names were in this one.
	oldNamesName = "monitor-names"
)

func (m *Monitor) save() error {
	if err := m.deliver(); err != nil || m.Store == nil {
		return err
	}
	unlock, err := client.Lock(m.Store, placeName)
	if err != nil {
		return err
	}
	defer unlock()
	if _, _, err := m.readPlace(); err != nil && !errors.Is(err, fs.ErrNotExist) { // another run may have added a name
		return err
	}
	file := bytes.NewBufferString(m.namesFile() + "\n")
	names := file.Len()
	file.WriteString(placeHeader + m.at.Text() + "\n")
	if _, err := m.view.WriteTo(file); err != nil {
		return err
	}
	place := file.Bytes()
	if m.Light {
		place = append(place[:names], m.sealLight(place[names:])...)
	}
	err = m.Store.Save(placeName, disk.Seal(placeFormat, place))
	m.moved = m.moved && err != nil
	return err
}

func (m *Monitor) saveIfMoved() error {
	if !m.moved || m.view == nil || len(m.added) > 0 {
		return nil
	}
	return m.save()
}

// readPlace returns the two parts of the stored place. It fails unless the monitor watches all of the names.
func (m *Monitor) readPlace() (names string, position []byte, err error) {
	if position, err = m.Store.Load(placeName); err != nil {
		return "", nil, err
	}
	var list []byte
	if bytes.HasPrefix(position, []byte(placeHeader)) || bytes.HasPrefix(position, []byte(lightFormat)) {
		if list, err = m.Store.Load(oldNamesName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", nil, err
		}
	} else {
		place, err := disk.Unseal(placeFormat, position)
		if err != nil {
			return "", nil, damagedPlace(err)
		}
		for line := range bytes.Lines(place) {
			if position = place[len(list)+len(line):]; len(line) == 1 {
				break
			}
			list = place[:len(list)+len(line)]
		}
	}
	names = string(list)
	return names, position, m.checkNames(names)
}

func damagedPlace(err error) error {
	return fmt.Errorf("the monitor's stored place is damaged or of an unknown version; remove it to start afresh: %w", err)
}

// deliver makes sure of the reports so far.
func (m *Monitor) deliver() error {
	if m.Flush == nil {
		return nil
	}
	if err := m.Flush(); err != nil {
		return fmt.Errorf("writing the report: %w", err)
	}
	return nil
}

func isLight(position []byte) bool { return bytes.HasPrefix(position, []byte(lightFormat)) }

// Stored returns the names that the place in a store is for, and whether it is a light monitor's.
func Stored(store client.Store) (names []snapshot.Name, light bool, _ error) {
	m := Monitor{Store: store, Retain: true}
	file, position, err := m.readPlace()
	return namesIn(file), isLight(position), err
}

// load takes the stored place, if there is one.
func (m *Monitor) load() error {
	if m.Store == nil {
		return nil
	}
	names, data, err := m.readPlace()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	switch light := isLight(data); {
	case light && !m.Light:
		return errors.New("this state is that of a light monitor: add --light, or use another folder")
	case !light && m.Light:
		return errors.New("this state has the whole zone: leave out --light, or use another folder")
	case light:
		m.since, data = unsealLight(data)
	}
	at, s, err := parsePlace(data)
	if err != nil {
		return damagedPlace(err)
	}
	m.at, m.view, m.loadedNames = at, m.viewOf(s), names
	m.noteFirst(at)
	return nil
}

func (m *Monitor) namesFile() string {
	if m.listed == "" {
		m.listed = namesFile(m.Names)
	}
	return m.listed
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

// checkNames fails if the monitor does not watch all of a place's names.
func (m *Monitor) checkNames(names string) error {
	if m.Forget || m.Retain || names == m.namesFile() {
		return nil
	}
	for line := range strings.Lines(names) {
		text := strings.TrimSuffix(line, "\n")
		if name, err := snapshot.ParseName(text); err != nil || !m.isWatched(name) {
			return fmt.Errorf("this state is also for %s, whose changes would go unreported: watch that name too, use another folder, or give --forget", text)
		}
	}
	return nil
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
