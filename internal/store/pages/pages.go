// Package pages keeps the pages of large snapshots in a folder, for a [snapshot.Pager].
//
// Pages are only ever appended, to numbered files. A checkpoint is a few bytes, which the caller keeps: a list of
// files, and the place of a root. So nothing that a checkpoint needs is overwritten, and a crash needs no repair.
//
// Work that is too large for memory spills to files of its own. A checkpoint lists them only if its snapshot has come of
// that work. Otherwise they are deleted once nothing refers to them.
//
// Every page knows the oldest file below it. Once the files take one and a half times what the snapshot needs, a lap begins: each save also
// moves some old pages, in the order of their paths, until the root needs no file from before the lap. Then those are deleted.
// They stay open for as long as an older snapshot refers to them.
//
// Begin with [Store.Save], and then draft.go. room.go is all that frees the disk.
package pages

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// Large is the size above which a snapshot is paged. Below it, one takes at most 45 MB of memory and half a second to load.
const Large = 32 << 20

const format = "halden-pages/v1"

// Config says how to keep pages.
type Config struct {
	// Name starts the names of the files.
	Name string
	// Large is [Large] unless it is set. It is also the size of a file.
	Large int
	// Damaged, if not nil, hears of the first page that is lost after [Store.Load] has returned. It may end the process.
	Damaged func(error)
	// Repeatable is for a simulation, whose writes must not depend on when the heap is collected. The files of
	// snapshots that have been let go then stay until the next start.
	Repeatable bool
}

// Exit returns the [Config.Damaged] of a node that a service manager starts again.
func Exit(log *slog.Logger) func(error) {
	return func(err error) {
		log.Error("stopping, because a file cannot be read", "error", err)
		os.Exit(1)
	}
}

// A Store is the files of pages in one folder. It is safe for concurrent use, but for
// Load, Save and Saved, of which one may run at a time.
type Store struct {
	*snapshot.Pager
	fsys   disk.FS
	config Config

	saves      tail
	writing    sync.RWMutex // Close waits for those who read-lock it
	syncing    atomic.Bool  // spilled pages are being synced in the background
	collecting atomic.Bool  // see [Store.Collect]
	loading    atomic.Bool
	damage     atomic.Pointer[snapshot.DamageError]

	mu      sync.Mutex
	files   shelf   // all that a checkpoint on the disk may list; replaced, and never changed
	brought shelf   // those of them that the last save was the first to list
	adopted int     // the bytes of those that had been spilled
	strays  []stray // all the others that may take room
	next    uint32  // the number of the next new file
	lap     uint32  // a lap is under way while there are files below it
	rest    int     // for so many more calls of Due, the lap moves nothing
	closed  bool

	compacted uint32 // the first file after the last copy by [Store.Compacted]

	written checkpoint // by the last save that has written its pages; it may not be durable
	marked  bool       // the folder said at the start that a page was lost
}

// A checkpoint is a snapshot in pages that are durable.
type checkpoint struct {
	files []uint32 // in order
	lap   uint32
	total int64  // the bytes of the snapshot's pages
	head  []byte // see [snapshot.Pager.Load]
}

// Code lists the fields.
func (k *checkpoint) Code(c *wire.Codec) {
	wire.List(c, &k.files, math.MaxInt32, func(n *uint32) { wire.Number(c, n) })
	wire.Number(c, &k.lap)
	wire.Number(c, &k.total)
	c.Bytes(&k.head, 256)
}

// Open takes over the files in a folder that has those names. It reads nothing. Before anything
// is written, the caller must call [Store.Load] or [Store.Clear].
func Open(fsys disk.FS, names []string, config Config) *Store {
	config.Large = cmp.Or(config.Large, Large)
	s := &Store{fsys: fsys, config: config, next: 1, marked: slices.Contains(names, config.Name+".suspect")}
	s.Pager = snapshot.NewPager(pagerStore{s}, config.Large)
	for _, n := range disk.Numbered(names, config.Name+".") {
		s.files, s.next = append(s.files, &file{number: uint32(n), size: new(atomic.Int64)}), uint32(n)+1
	}
	return s
}

func (s *Store) name(number uint32) string { return fmt.Sprint(s.config.Name, ".", number) }

// Close ends all writing. Snapshots can still be read.
func (s *Store) Close() {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
}

// Load returns the snapshot of a checkpoint from [Store.Save], and deletes the files that it does not need.
// It reads a few pages, unless one has been lost since that save: then it reads them all, and fails if one still is.
func (s *Store) Load(saved []byte) (*snapshot.Snapshot, error) {
	var k checkpoint
	data, err := disk.Unseal(format, saved)
	if err == nil {
		err = wire.Unmarshal(data, &k)
	}
	if err != nil {
		return nil, err
	}
	var files shelf
	for _, n := range k.files {
		handle, err := s.fsys.Open(s.name(n))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is missing: %w", s.name(n), disk.ErrCorrupt)
		} else if err != nil {
			return nil, err
		}
		f := newFile(n, handle)
		size, err := handle.Size()
		if err != nil {
			return nil, err
		}
		f.size.Store(size)
		f.synced, f.named, files = size, true, append(files, f)
	}
	var snap *snapshot.Snapshot
	s.loading.Store(true)
	err = snapshot.CatchDamage(func() (err error) {
		if snap, err = s.Pager.Load(k.head, &files); err == nil && s.marked {
			snap.Scrub(0, 0)
		} else if err == nil {
			snap.Scrub(0, 32) // one path shows that these are its files
		}
		if err == nil && files.size() > 3*k.total+int64(s.config.Large) {
			s.emptyUnused(snap, files)
		}
		return err
	})
	s.loading.Store(false)
	if err != nil {
		s.Forget()
		return nil, err
	}
	s.remove(func(f *file) bool { return files.find(f.number) == nil })
	s.unmark()
	s.files, s.lap, s.written = files, k.lap, k
	return snap, nil
}

// Stage returns what stands for a snapshot in the caller's file: a checkpoint if it is large, and otherwise all of it.
// Once that file is durable, the caller must call [Store.Saved].
func (s *Store) Stage(snap *snapshot.Snapshot) (io.WriterTo, error) {
	if !snap.Large() {
		return snap, nil
	}
	saved, err := s.Save(snap)
	return bytes.NewReader(saved), err
}

// Restore is [Store.Load] or [Store.Clear], whichever fits what [Store.Stage] returned. A large snapshot that
// was written whole goes into pages as it is read, and is then [Store.Due]. pager is the store's, or nil.
func (s *Store) Restore(r *bufio.Reader, pager *snapshot.Pager) (*snapshot.Snapshot, error) {
	if start, _ := r.Peek(len(format)); string(start) != format {
		s.Clear()
		return pager.Read(r)
	}
	saved, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	return s.Load(saved)
}

// Clear deletes all the files, for a caller that has no checkpoint to load.
func (s *Store) Clear() {
	s.Forget()
	s.remove(func(*file) bool { return true })
	s.written = checkpoint{}
}

// Save makes a snapshot's pages durable, and returns its checkpoint. It writes those that are new, and moves some that are old.
// Earlier checkpoints stay whole until the caller has made this one durable, and has called [Store.Saved].
func (s *Store) Save(snap *snapshot.Snapshot) ([]byte, error) {
	s.mu.Lock()
	s.planLap()
	s.mu.Unlock()
	var d *draft
	begin := func() snapshot.Draft { d = s.begin(&s.saves); return d }
	head, total, err := s.Pager.Save(begin, snap)
	if err != nil && d.moveUntil > 0 { // there may be room for the new pages alone
		s.mu.Lock()
		s.rest = lapRest
		s.mu.Unlock()
		head, total, err = s.Pager.Save(begin, snap)
	}
	if err != nil {
		return nil, err
	}
	k := checkpoint{lap: d.lap, total: total, head: head}
	for _, f := range d.files {
		k.files = append(k.files, f.number)
	}
	s.mu.Lock()
	s.written = k
	s.mu.Unlock()
	return disk.Seal(format, wire.Marshal(&k)), nil
}

// Saved deletes the files that the caller's durable state does not need. That is the last
// checkpoint if paged is set, and otherwise a snapshot that it has written whole.
func (s *Store) Saved(paged bool) {
	s.mu.Lock()
	if !paged {
		s.written, s.brought = checkpoint{}, nil
		s.Forget()
	}
	listed := s.written.files
	s.mu.Unlock()
	s.remove(func(f *file) bool { _, found := slices.BinarySearch(listed, f.number); return !found })
	s.removeStrays()
	s.unmark()
}

// pagerStore is the side of a store that its pager sees.
type pagerStore struct{ s *Store }

func (p pagerStore) Spill() func() snapshot.Draft {
	p.s.Collect()
	t := new(tail)
	return func() snapshot.Draft { return p.s.begin(t) }
}

// Damaged leaves an empty file, which a full disk has room for. The page may be sound after
// all, or not be one of the checkpoint's, so it is for the next [Store.Load] to judge.
func (p pagerStore) Damaged(damage *snapshot.DamageError) {
	s := p.s
	s.mu.Lock()
	closed := s.closed
	s.mu.Unlock()
	if closed || s.loading.Load() || !s.damage.CompareAndSwap(nil, damage) {
		return
	}
	if f, err := s.fsys.Create(s.config.Name + ".suspect"); err == nil {
		f.Close()
		s.fsys.Sync() // if that fails, the damage is found again
	}
	if s.config.Damaged != nil {
		s.config.Damaged(fmt.Errorf("the disk has lost some of the snapshot: %s: %w; start again, and it will be checked and fetched anew", s.name(damage.File), damage))
	}
}

func (s *Store) unmark() {
	if s.marked && s.damage.Load() == nil {
		s.marked = s.fsys.Remove(s.config.Name+".suspect") != nil
	}
}
