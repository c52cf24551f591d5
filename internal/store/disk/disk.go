// Package disk is all that a node knows of storage: one folder of files,
// and two ways to make bytes in it outlast a power cut.
//
// [WriteFile] replaces a whole file atomically, at the price of two syncs and
// the file system's journal. A [Log] takes small records for one sync and no
// metadata. [Folder] is a real disk, and [Memory] one that misbehaves on request.
//
// The package assumes only that a 512-byte sector is written whole or not at
// all, and that a sync which succeeds covers the writes made since the sync
// before it. It does not assume that a sync repairs an earlier one that failed:
// Linux takes the pages that it could not write for clean, and may drop them at any time.
// And a call that fails says nothing about a file: only bytes that were read can be damaged.
//
// Begin with [FS] in disk.go, then log.go and frame.go.
package disk

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// An FS is a folder. Its methods, and those of its files, are safe for
// concurrent use.
type FS interface {
	// Open opens a file for reading and writing. If there is none, the error is
	// [io/fs.ErrNotExist].
	Open(name string) (File, error)
	// Create is like Open, but makes an empty file if there is none.
	Create(name string) (File, error)
	// Adopt makes a new file of data without a copy, if that is [bulk] memory in this folder, and reports whether it has.
	// The contents are then durable, but not the name. Nobody may change them.
	Adopt(name string, data []byte) bool
	// Rename atomically gives a file a new name, replacing any file of that name.
	Rename(from, to string) error
	// Remove deletes a file. It is no error if there is none.
	Remove(name string) error
	// List returns the names of the files, sorted.
	List() ([]string, error)
	// Identity returns what tells a file from its copies.
	Identity(name string) (Identity, error)
	// Sync makes what Create, Rename and Remove have done durable.
	Sync() error
	// Link gives a file a second name, which starts with [Archive], in place of any
	// file of that name. Not every file system can.
	Link(name, archived string) error
	// SyncArchive makes what Link has done durable.
	SyncArchive() error
	// Background runs work on files that nobody should have to wait for. A real
	// folder starts a goroutine, and its machine is woken when that ends. A
	// [Memory] does the work before it returns.
	Background(work func()) *Job
	// Lock takes a mutex that work in the background may hold during a sync.
	// The simulator, which has one thread, runs that work meanwhile.
	Lock(mu *sync.Mutex)
}

// An Identity outlasts a rename, a boot, and any change of owner, mode or times. No copy of the file has
// it, but a snapshot of the whole file system does. What a file system cannot tell is zero.
type Identity struct{ Word string }

// A Job is some work in the background. Until it is done, all that the work writes
// to belongs to it.
type Job struct{ done atomic.Bool }

// Done reports whether the work has ended.
func (j *Job) Done() bool { return j.done.Load() }

// Finish is for the [FS] that runs the work.
func (j *Job) Finish() { j.done.Store(true) }

// Archive starts the names of files that are kept for good. They can be opened, but
// are not listed, so that listing does not get slower as a node gets older.
const Archive = "archive/"

// A File is an open file. A write that reports an error may have happened in
// whole, in part or not at all.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Discard turns bytes of the file into zeros, and frees the blocks that lie wholly among them.
	// It needs no room. Not every file system can.
	Discard(offset, size int64) error
	// Prefetch says that those bytes will soon be read. It does not wait for them, and may do nothing.
	Prefetch(offset, size int64)
	// Uncache comes after a Sync. It returns nil only if the next read will show what the disk itself holds.
	Uncache() error
	// Sync makes the file's contents and size durable, but not its name.
	Sync() error
	// WriteSectors writes one or more whole sectors, and makes those durable. It is
	// quickest with memory from [newSectors].
	WriteSectors(sectors []byte, offset int64) error
}

// writeAndSync is the plain way to do [File.WriteSectors].
func writeAndSync(f File, sectors []byte, offset int64) error {
	if _, err := f.WriteAt(sectors, offset); err != nil {
		return err
	}
	return f.Sync()
}

var (
	// ErrCorrupt means that bytes which were once written whole have changed.
	ErrCorrupt = errors.New("damaged on disk")
	// ErrVersion means that another release of the program wrote the file.
	ErrVersion = errors.New("run the release of halden that wrote it, or a newer one")
)

// IsFull reports whether a write has failed for want of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// RefusedAtStart adds the remedy to the error, if any, of a write without which a folder cannot be opened.
func RefusedAtStart(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: the disk refuses a write that the start needs: free some space or replace the disk, delete nothing in the data folder, and start again", err)
}

const sectorSize = 512

// newSectors returns that many bytes of zeros, at an address from which a disk can take them.
func newSectors(size int) []byte {
	memory := make([]byte, size+sectorSize)
	return memory[-uintptr(unsafe.Pointer(&memory[0]))%sectorSize:][:size]
}
