package monitor

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"halden.example/halden/cosign"
	"halden.example/halden/snapshot"
)

// The monitor's place is one file: this line, a checkpoint, an empty line, and the
// snapshot at that checkpoint.
const (
	placeName   = "monitor"
	placeHeader = "halden-monitor/v1\n"
)

func (m *Monitor) save() error {
	if m.Store == nil {
		return nil
	}
	file := bytes.NewBufferString(placeHeader + m.at.Text() + "\n")
	if _, err := m.view.WriteTo(file); err != nil {
		return err
	}
	return m.Store.Save(placeName, file.Bytes())
}

func (m *Monitor) load() error {
	if m.Store == nil {
		return nil
	}
	data, err := m.Store.Load(placeName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	at, s, err := parsePlace(data)
	if err != nil {
		return fmt.Errorf("the monitor's stored place is damaged or of an unknown version; remove it to start afresh: %w", err)
	}
	m.at, m.view = at, newView(s, m.Names)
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
