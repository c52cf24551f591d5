package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// A table is one file of a history, bound to the records that it holds.
type table struct {
	name  string
	write func(*json.Encoder) error
	read  func(io.Reader) error
}

func tableOf[T any](name string, records *[]T) table {
	return table{
		name: name + ".jsonl",
		write: func(e *json.Encoder) error {
			for _, record := range *records {
				if err := e.Encode(record); err != nil {
					return err
				}
			}
			return nil
		},
		read: func(r io.Reader) error {
			d := json.NewDecoder(r)
			*records = nil
			for {
				var record T
				if err := d.Decode(&record); err == io.EOF {
					return nil
				} else if err != nil {
					return fmt.Errorf("record %d: %w", len(*records)+1, err)
				}
				*records = append(*records, record)
			}
		},
	}
}

func (h *History) tables() []table {
	return []table{
		tableOf("faults", &h.Faults),
		tableOf("ticks", &h.Ticks),
		tableOf("submissions", &h.Submissions),
		tableOf("reads", &h.Reads),
		tableOf("entries", &h.Entries),
		tableOf("documents", &h.Documents),
		tableOf("fulls", &h.Fulls),
		tableOf("releases", &h.Releases),
		tableOf("polls", &h.Polls),
		tableOf("blames", &h.Blames),
	}
}

// Save writes h to the folder dir, which it creates if need be.
func (h *History) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	for _, t := range append(h.tables(), tableOf("run", &[]Run{h.Run})) {
		f, err := os.Create(filepath.Join(dir, t.name))
		if err != nil {
			return err
		}
		w := bufio.NewWriter(f)
		if err := errors.Join(t.write(json.NewEncoder(w)), w.Flush(), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Load reads the history that [History.Save] wrote to dir.
func Load(dir string) (*History, error) {
	var runs []Run
	if err := tableOf("run", &runs).load(dir); err != nil {
		return nil, err
	}
	if len(runs) != 1 || runs[0].Version != Version {
		return nil, fmt.Errorf("%s is not a history of version %d: check it with the lab that recorded it", dir, Version)
	}
	h := &History{Run: runs[0]}
	for _, t := range h.tables() {
		if err := t.load(dir); err != nil {
			return nil, err
		}
	}
	return h, nil
}

func (t table) load(dir string) error {
	f, err := os.Open(filepath.Join(dir, t.name))
	if err != nil {
		return err
	}
	defer f.Close()
	if err := t.read(f); err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	return nil
}
