package resolver

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"os"
	"sync"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// A light resolver stores its mark before each answer from a new statement, so that no restart can take it back.
// A full disk must not stop that. So what the folder refuses goes to room that was taken beforehand, and is written in place.
// A copy of the folder may share that room's blocks, as on XFS. So more is held as ballast, which then makes way for new ones.

const (
	overflowLog = "overflow"
	// overflowSize is for the mark and a handover's statement. A roster of twice the pinned one's size comes on top.
	overflowSize = 128 << 10
	// ballastSlack is for what the file system needs besides the room's own blocks.
	ballastSlack = 2 << 20
)

// An overflow is a [client.Store] for one process.
type overflow struct {
	folder client.Store
	fsys   *disk.Folder
	room   *disk.Log // each record is a name, a newline and the data
	size   int       // of each of its two files
	log    *slog.Logger

	mu    sync.Mutex
	held  map[string][]byte // what the room has. It is newer than the folder's
	used  bool              // this process has tried to put something there
	empty bool              // the room is known to be there, and empty

	ballast *disk.Ballast // nil while the disk cannot spare it
}

// openOverflow takes a room that is damaged for empty. The folder is then as good as an old one.
func openOverflow(fsys *disk.Folder, config Config) (*overflow, error) {
	size := overflowSize + 2*len(config.Roster.Bytes())
	room, records, err := disk.OpenLog(disk.InPlace(fsys), overflowLog, size)
	if room == nil {
		return nil, err
	}
	o := &overflow{folder: client.Folder(config.Data), fsys: fsys, room: room, size: size, log: config.Log, held: map[string][]byte{}}
	for _, record := range records {
		name, data, _ := bytes.Cut(record, []byte("\n"))
		o.held[string(name)] = data
	}
	// An earlier release knows no room, and may have gone on in the folder.
	if stored, _ := o.folder.Load(markFile); err != nil || numberOf(stored) > numberOf(o.held[markFile]) && o.held[markFile] != nil {
		clear(o.held)
	}
	o.drain() // the first save tries again
	if o.empty && o.hasSpace() {
		if err := o.remake(); err != nil {
			return nil, err
		}
	}
	o.takeBallast()
	return o, nil
}

// hasSpace reports whether the room can be made without taking the last from the folder.
func (o *overflow) hasSpace() bool {
	free, err := o.fsys.Free()
	return err != nil || free >= 3*int64(o.size)
}

// takeBallast leaves the disk as much again.
func (o *overflow) takeBallast() {
	if o.ballast != nil {
		return
	}
	size := 2*o.size + ballastSlack
	free, err := o.fsys.Free()
	if err == nil && free >= 2*int64(size) {
		o.ballast, _ = o.fsys.TakeBallast(size) // the next save tries again
	}
}

// rewrite spends the ballast if the room refuses the records.
func (o *overflow) rewrite(records [][]byte) error {
	err := o.room.Rewrite(records...)
	if err == nil || o.ballast == nil {
		return err
	}
	o.ballast.Release()
	o.ballast = nil
	if err := o.room.Unshare(); err != nil {
		return err
	}
	return o.room.Rewrite(records...)
}

// remake replaces an empty room. One from a backup, or from an earlier release, is not marked to be written in place.
func (o *overflow) remake() (err error) {
	o.room.Close()
	err = errors.Join(o.fsys.Remove(overflowLog+".1"), o.fsys.Remove(overflowLog+".0"))
	if err != nil {
		return err
	}
	o.room, _, err = disk.OpenLog(disk.InPlace(o.fsys), overflowLog, o.size)
	if err != nil {
		return err
	}
	o.empty = false
	o.drain()
	return nil
}

// numberOf returns the statement of a stored mark, or 0.
func numberOf(mark []byte) uint64 {
	_, certificate, _ := bytes.Cut(mark, []byte("\n"))
	checkpoint, _ := cosign.PeekCheckpoint(certificate)
	return checkpoint.Number
}

// drainOverflow gives a whole copy what a light resolver has left in the room, if the folder takes it.
func drainOverflow(fsys *disk.Folder, names []string, config Config) error {
	if len(disk.Numbered(names, overflowLog+".")) == 0 {
		return nil
	}
	o, err := openOverflow(fsys, config)
	o.close()
	return err
}

func (o *overflow) close() {
	if o != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.room.Close()
		o.room = nil
		o.ballast.Release()
	}
}

func (o *overflow) Load(name string) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if data, ok := o.held[name]; ok {
		return data, nil
	}
	return o.folder.Load(name)
}

func (o *overflow) Save(name string, data []byte) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room == nil {
		return os.ErrClosed
	}
	refusal := o.drain()
	if len(o.held) == 0 {
		if refusal = o.folder.Save(name, data); refusal == nil {
			o.takeBallast()
			return nil
		}
	}
	held := maps.Clone(o.held)
	held[name], o.empty, o.used = data, false, true
	var records [][]byte
	for name, data := range held {
		records = append(records, append([]byte(name+"\n"), data...))
	}
	if err := o.rewrite(records); err != nil {
		return errors.Join(refusal, err)
	}
	if len(o.held) == 0 {
		o.log.Warn("the data folder takes no file; going on in the room that was set aside", "reason", refusal)
	}
	o.held = held
	return nil
}

// drain moves what is held to the folder, and empties the room. Until that has worked, all of it stays held.
func (o *overflow) drain() error {
	if o.empty {
		return nil
	}
	if len(o.held) == 0 && !o.used && !o.hasSpace() {
		return nil
	}
	for name, data := range o.held {
		if err := o.folder.Save(name, data); err != nil {
			return err
		}
	}
	if err := o.room.Rewrite(); err != nil {
		return err
	}
	clear(o.held)
	o.empty = true
	return nil
}
