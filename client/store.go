package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"halden.example/halden/cosign"
)

// A Store keeps a few named files for one client of one log. It must be as safe
// from others as the pinned roster is.
type Store interface {
	// Load returns what was saved under name, or an error that is [fs.ErrNotExist].
	Load(name string) ([]byte, error)
	// Save replaces it whole or not at all. Success means that it survives a crash.
	Save(name string, data []byte) error
}

// A Folder is a [Store] on disk. It is made when it is first needed.
type Folder string

// Load implements [Store].
func (f Folder) Load(name string) ([]byte, error) {
	return os.ReadFile(filepath.Join(string(f), name))
}

// Save implements [Store].
func (f Folder) Save(name string, data []byte) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(string(f), name+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(string(f), name))
	}
	if err != nil {
		os.Remove(file.Name())
		return err
	}
	folder, err := os.Open(string(f))
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// OpenRoster is [cosign.ParseRoster], which takes seconds of CPU for a large
// roster, but only the first time that store sees this one.
func OpenRoster(data []byte, store Store) (*cosign.Roster, error) {
	name := fmt.Sprintf("checked-%x", sha256.Sum256(data))
	if checked, err := store.Load(name); err == nil {
		if roster, err := cosign.LoadRoster(data, checked); err == nil {
			return roster, nil
		}
	}
	roster, err := cosign.ParseRoster(data)
	if err != nil {
		return nil, err
	}
	// If this fails, the next start is slower and no worse.
	_ = store.Save(name, roster.Checked())
	return roster, nil
}

// The mark is stored as its certificate, and each handover as its statement and
// the new roster, each file after this line.
const storeHeader = "halden-client/v1\n"

func (c *Client) save(name string, data []byte) error {
	if c.config.Store == nil {
		return nil
	}
	if err := c.config.Store.Save(name, append([]byte(storeHeader), data...)); err != nil {
		return fmt.Errorf("storing the client's %s: %w", name, err)
	}
	return nil
}

func (c *Client) load(name string) ([]byte, error) {
	data, err := c.config.Store.Load(name)
	if err != nil {
		return nil, err
	}
	data, ok := bytes.CutPrefix(data, []byte(storeHeader))
	if !ok {
		return nil, fmt.Errorf("%s is of an unknown version", name)
	}
	return data, nil
}

func (c *Client) saveMark(mark *cosign.Certificate) error { return c.save("mark", mark.Bytes()) }

// saveHandover writes the statement last, so that a crash leaves both or neither.
func (c *Client) saveHandover(e *Entry, next *cosign.Roster) error {
	if err := c.save(fmt.Sprint("roster-", next.Generation), next.Bytes()); err != nil {
		return err
	}
	return c.save(fmt.Sprint("handover-", next.Generation), e.Bytes)
}

// restore reads the store into a new client.
func (c *Client) restore() error {
	if c.config.Store == nil {
		return nil
	}
	err := c.restoreTerms()
	if err == nil {
		err = c.restoreMark()
	}
	if err != nil {
		return fmt.Errorf("the client's stored state is damaged or of another log; remove it to start afresh: %w", err)
	}
	return nil
}

func (c *Client) restoreTerms() error {
	for {
		old := c.Roster()
		data, err := c.load(fmt.Sprint("handover-", old.Generation+1))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		statement, err := cosign.ParseStatement(data)
		if err != nil || statement.Handover == nil {
			return fmt.Errorf("the handover from generation %d is malformed", old.Generation)
		}
		if data, err = c.load(fmt.Sprint("roster-", old.Generation+1)); err != nil {
			return err
		}
		next, err := old.OpenHandover(statement.Handover, data)
		if err != nil {
			return err
		}
		c.terms = append(c.terms, term{next, statement.Number})
	}
}

func (c *Client) restoreMark() error {
	data, err := c.load("mark")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c.mark, err = c.openKnown(data)
	return err
}
