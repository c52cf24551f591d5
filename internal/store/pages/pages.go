// Package pages keeps the pages of large snapshots in a folder, for a [snapshot.Pager].
//
// Pages are only ever appended, to numbered files. A checkpoint is a few bytes, which the caller keeps: a list of
// files, and the place of a root. So nothing that a checkpoint needs is overwritten, and a crash needs no repair.
//
// Every page knows the oldest file below it. Once the files take twice what the snapshot needs, a lap begins: each save also
// moves some old pages, in the order of their paths, until the root needs no file from before the lap. Then those are deleted.
// They stay open for as long as an older snapshot refers to them.
//
// Begin with [Store.Save], and then draft.go.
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
	"runtime"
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
}

// Exit returns the [Config.Damaged] of a node that a service manager starts again.
func Exit(log *slog.Logger) func(error) {
	return func(err error) {
		log.Error("stopping, because the disk has lost some of the snapshot: start again, and it will be checked and fetched anew", "error", err)
		os.Exit(1)
	}
}

// A Store is the files of pages in one folder. It is safe for concurrent use, but for
// Load, Save, Saved and Abandon, of which one may run at a time.
type Store struct {
	*snapshot.Pager
	fsys   disk.FS
	config Config

	saves, spills tail
	syncing       atomic.Bool // spilled pages are being synced in the background
	loading       atomic.Bool
	damage        atomic.Pointer[snapshot.DamageError]

	mu     sync.Mutex
	files  shelf  // all that have a name; replaced, and never changed
	next   uint32 // the number of the next new file
	floor  uint32 // no new page may refer to a file below it: that may be deleted, or have failed to sync
	lap    uint32 // a lap is under way while there are files below it
	closed bool

	written checkpoint // by the last save that has written its pages; it may not be durable
	listed  uint32     // no checkpoint has a file from this number on
	settled uint32     // next, at the last [Store.Saved]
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
		s.files, s.next = append(s.files, &file{number: uint32(n)}), uint32(n)+1
	}
	return s
}

func (s *Store) name(number uint32) string { return fmt.Sprint(s.config.Name, ".", number) }

// Close ends all writing. Snapshots can still be read.
func (s *Store) Close() {
	for _, t := range []*tail{&s.saves, &s.spills} {
		t.Lock()
		defer t.Unlock()
	}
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
		if snap, err = s.Pager.Load(k.head, files); err == nil && s.marked {
			snap.Scrub(0, 0)
		} else if err == nil {
			snap.Scrub(0, 32) // one path shows that these are its files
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
	s.files, s.lap, s.written, s.listed = files, k.lap, k, s.next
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
	s.floor, s.written = s.next, checkpoint{}
}

// Save makes a snapshot's pages durable, and returns its checkpoint. It writes those that are new, and moves some that are old.
// Earlier checkpoints stay whole until the caller has made this one durable, and has called [Store.Saved].
func (s *Store) Save(snap *snapshot.Snapshot) ([]byte, error) {
	s.mu.Lock()
	if !s.lapping() && s.wasteful() {
		s.lap = s.next
	}
	s.mu.Unlock()
	var d *draft
	head, total, err := s.Pager.Save(func() snapshot.Draft { d = s.begin(&s.saves); return d }, snap)
	if err != nil {
		return nil, err
	}
	k := checkpoint{lap: d.lap, total: total, head: head}
	for _, f := range d.files {
		k.files = append(k.files, f.number)
	}
	s.mu.Lock()
	s.written, s.listed = k, s.next
	s.mu.Unlock()
	return disk.Seal(format, wire.Marshal(&k)), nil
}

// Saved deletes the files that the caller's durable state does not need. That is the last
// checkpoint if paged is set, and otherwise a snapshot that it has written whole.
func (s *Store) Saved(paged bool) {
	s.mu.Lock()
	// Without a checkpoint, the files since the last save may be those of a first large snapshot that is on its way.
	oldest := s.settled
	if s.settled = s.next; !paged {
		s.written = checkpoint{}
		s.Forget()
	} else if len(s.written.files) > 0 {
		oldest = s.written.files[0]
	}
	s.floor = max(s.floor, oldest)
	s.mu.Unlock()
	s.remove(func(f *file) bool { return f.number < oldest })
	s.unmark()
}

// Abandon deletes what has been spilled since the last save, if that is over two files. It is for a caller that has given up
// a large transfer, and is not saving. Any snapshot can still be read, but will be written whole if it is saved.
func (s *Store) Abandon() {
	s.mu.Lock()
	listed := s.listed
	spilled := func(f *file) bool { return f.number >= listed }
	if len(s.files) < 3 || !spilled(s.files[len(s.files)-3]) {
		s.mu.Unlock()
		return
	}
	s.floor = s.next
	floor := s.floor
	s.mu.Unlock()
	s.remove(func(f *file) bool { return spilled(f) && f.number < floor })
}

// remove deletes some files. What a crash or an error leaves behind, the next start finds.
func (s *Store) remove(gone func(*file) bool) {
	s.mu.Lock()
	before := s.files
	s.files = slices.DeleteFunc(slices.Clone(before), gone)
	none := len(s.files) == len(before)
	s.mu.Unlock()
	// An earlier process may have put its state in place, and died before that was durable.
	if none || s.fsys.Sync() != nil {
		return
	}
	for _, f := range before {
		if gone(f) {
			s.fsys.Remove(s.name(f.number))
		}
	}
}

// Due reports whether a large snapshot should be saved: to have a checkpoint at all, or to free memory or room on the disk.
func (s *Store) Due(snap *snapshot.Snapshot) bool {
	loose := snap.Rebased().Loose()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written.head == nil || loose > s.config.Large/2 || s.lapping() || s.wasteful()
}

// lapping and wasteful need s.mu.
func (s *Store) lapping() bool { return len(s.files) > 0 && s.files[0].number < s.lap }

// wasteful judges only the files of the last save, since the pages of a large batch come before their snapshot.
// A small file counts for an eighth of a full one, which bounds the number that are open.
func (s *Store) wasteful() bool {
	var used int64
	for _, n := range s.written.files {
		if f := s.files.find(n); f != nil {
			used += max(f.size.Load(), int64(s.config.Large/8))
		}
	}
	return used > 2*(s.written.total+int64(s.config.Large))
}

// Bytes returns the size of the files.
func (s *Store) Bytes() (size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.files {
		size += f.size.Load()
	}
	return size
}

// pagerStore is the side of a store that its pager sees.
type pagerStore struct{ s *Store }

func (p pagerStore) Spill() snapshot.Draft { return p.s.begin(&p.s.spills) }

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
		s.config.Damaged(fmt.Errorf("%s: %w", s.name(damage.File), damage))
	}
}

func (s *Store) unmark() {
	if s.marked && s.damage.Load() == nil {
		s.marked = s.fsys.Remove(s.config.Name+".suspect") != nil
	}
}

// A file is closed once no shelf has it.
type file struct {
	disk.File
	number uint32
	size   atomic.Int64 // of the pages that are committed

	syncing sync.Mutex // for the rest
	synced  int64
	named   bool // the folder has been synced
}

func newFile(number uint32, handle disk.File) *file {
	f := &file{File: handle, number: number}
	runtime.AddCleanup(f, func(handle disk.File) { handle.Close() }, handle)
	return f
}

// A shelf is files in the order of their numbers.
type shelf []*file

func (s shelf) search(number uint32) (int, bool) {
	return slices.BinarySearchFunc(s, number, func(f *file, n uint32) int { return cmp.Compare(f.number, n) })
}

func (s shelf) find(number uint32) *file {
	if i, found := s.search(number); found {
		return s[i]
	}
	return nil
}

// with returns a shelf that has more files.
func (s shelf) with(more []*file) shelf {
	if len(more) == 0 {
		return s
	}
	s = slices.Concat(s, more)
	slices.SortFunc(s, func(a, b *file) int { return cmp.Compare(a.number, b.number) })
	return s
}

// ReadPage implements [snapshot.Shelf].
func (s shelf) ReadPage(at snapshot.Place, page []byte) error {
	f := s.find(at.File)
	if f == nil {
		return fs.ErrNotExist
	}
	defer runtime.KeepAlive(f)
	if n, err := f.ReadAt(page, int64(at.Offset)); n < len(page) {
		return err
	}
	return nil
}

// Prefetch implements [snapshot.Shelf].
func (s shelf) Prefetch(at snapshot.Place) {
	if f := s.find(at.File); f != nil {
		f.Prefetch(int64(at.Offset), int64(at.Size))
		runtime.KeepAlive(f)
	}
}
