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

// A Store keeps a few named files for the clients of one log. It must be as safe
// from others as the pinned roster is. If clients share it, it must be a [Locker].
type Store interface {
	// Load returns what was saved under name, or an error that is [fs.ErrNotExist].
	Load(name string) ([]byte, error)
	// Save replaces it whole or not at all. Success means that it survives a crash.
	Save(name string, data []byte) error
}

// A Locker is a [Store] that several clients can use at once.
type Locker interface {
	// Lock waits until nobody else has the lock of that name.
	Lock(name string) (unlock func(), err error)
}

// Lock takes a lock of the store, if it is a [Locker].
func Lock(store Store, name string) (unlock func(), err error) {
	if l, ok := store.(Locker); ok {
		return l.Lock(name)
	}
	return func() {}, nil
}

// A Folder is a [Store] on disk. It is made when it is first needed. Processes may share
// it, except in wasm, where only the clients of one process may.
type Folder string

// Lock implements [Locker].
func (f Folder) Lock(name string) (unlock func(), err error) {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return nil, err
	}
	return lockFile(filepath.Join(string(f), name+".lock"))
}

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

// The mark is stored as its certificate, and each handover as its statement, the new
// roster and the policies that have judged it, each file after this line.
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

const (
	markName = "mark"
	// laterName is an empty file. It says that a client has pinned a roster after the first, and so stores no handover to that.
	laterName = "pinned-later"
)

func (c *Client) saveMark(mark *cosign.Certificate) error {
	if c.config.Store != nil && c.config.Roster.Generation > 1 && !c.has(laterName) {
		if err := c.save(laterName, nil); err != nil {
			return err
		}
	}
	return c.save(markName, mark.WithCosignatures())
}

func (c *Client) has(name string) bool {
	_, err := c.load(name)
	return err == nil
}

// saveHandover writes the statement last, so that a crash leaves both or neither.
func (c *Client) saveHandover(e *Entry, next *cosign.Roster) error {
	if err := c.save(fmt.Sprint("roster-", next.Generation), next.Bytes()); err != nil {
		return err
	}
	if err := c.saveJudged(next, e.Bytes); err != nil {
		return err
	}
	return c.save(fmt.Sprint("handover-", next.Generation), e.Bytes)
}

// restore reads the store into a new client.
func (c *Client) restore() error {
	if c.config.Store == nil {
		return nil
	}
	// Handovers are stored before the marks that need them, so they are read after.
	data, at, err := c.loadMark()
	if err == nil {
		err = c.restoreTerms()
	}
	if err == nil && data != nil {
		err = c.takeMark(data, at)
	}
	// A first roster has none before it, and only a stored handover or another client's pin explains one after it.
	if err == nil && c.mark != nil && c.mark.Roster() == nil && c.config.Roster.Generation == 1 {
		if !c.has(laterName) && (c.config.Policy == nil || !c.has("handover-2")) {
			err = fmt.Errorf("certificate %d: %w", at.Number, cosign.ErrOtherRoster)
		}
	}
	return damaged(err)
}

// refresh takes up what other clients have stored since. Each of them has proved its mark
// against the one that it found, so a higher one extends this client's. It needs mu.
func (c *Client) refresh() error {
	if c.config.Store == nil {
		return nil
	}
	data, at, err := c.loadMark()
	if err == nil && c.terms[len(c.terms)-1].until == 0 { // or else the policy has that handover to judge first
		err = c.restoreTerms()
	}
	if err == nil && data != nil && (c.mark == nil || at.Number > c.mark.Number) {
		err = c.takeMark(data, at)
	}
	return damaged(err)
}

// ErrDamagedStore reports a [Store] whose files cannot be read, or do not fit the roster.
var ErrDamagedStore = errors.New("the client's stored state is damaged or of another log; remove it to start afresh")

func damaged(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDamagedStore, err)
	}
	return nil
}

func (c *Client) restoreTerms() error {
	for {
		old := c.terms[len(c.terms)-1].roster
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
		roster, err := c.load(fmt.Sprint("roster-", old.Generation+1))
		if err != nil {
			return err
		}
		next, err := old.OpenHandover(statement.Handover, roster)
		if err != nil {
			return err
		}
		if taken, err := c.takesStored(old, next, statement.Handover, data); !taken {
			c.terms[len(c.terms)-1].until = statement.Number
			return err
		}
		c.terms = append(c.terms, term{roster: next, after: statement.Number})
	}
}

// loadMark returns the stored certificate, which is nil if there is none, and what it claims.
func (c *Client) loadMark() (data []byte, at cosign.Checkpoint, err error) {
	if data, err = c.load(markName); errors.Is(err, fs.ErrNotExist) {
		return nil, at, nil
	} else if err == nil {
		at, err = cosign.PeekCheckpoint(data)
	}
	return data, at, err
}

// takeMark makes a stored certificate the mark. One of a roster that the client lacks, as
// after a later one was pinned, cannot be checked again, and yet binds it to its checkpoint.
func (c *Client) takeMark(data []byte, at cosign.Checkpoint) error {
	mark, err := c.rosterFor(at.Number).OpenCertificate(data)
	if errors.Is(err, cosign.ErrOtherRoster) && at.Origin == c.config.Roster.Origin {
		mark, err = &cosign.Certificate{Checkpoint: at}, nil
	}
	if err == nil {
		c.mark = mark
	}
	return err
}
