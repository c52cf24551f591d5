package pages

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"runtime"
	"slices"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

const (
	writeEvery = 256 << 10
	// On ext4 the sync of a vote can have to wait for all that another file has written.
	syncEvery = 4 << 20
)

var errUnsynced = errors.New("the disk has failed to sync some pages, which will be written again")

// A tail is a file that is being appended to, by one draft at a time. The saves have one, and so has all work that spills.
type tail struct {
	file   *file // nil until it is needed: a process appends to no file of an earlier one
	buffer []byte
}

// A draft is a [snapshot.Draft]. That of a save is durable once it is committed.
type draft struct {
	s *Store
	*tail
	lap   uint32          // the store's, when it began
	moves int             // the bytes that it may move for that
	uses  map[*shelf]*use // of the subtrees that it has met
	files shelf           // once it is committed, those that its subtree may need

	first     *file   // the tail when it began, or nil
	added     []*file // the tails since
	ends      []int64 // of first, and of those that are added, but for the last
	end       int64   // of the tail, without the buffer
	written   int     // bytes in all
	moveUntil int     // it moves pages for the lap until it has written so much; 0 before the first, and -1 if the lap rests
	committed bool
}

// A use is what a draft takes from the shelf of other subtrees.
type use struct {
	floor  uint32 // it may refer to no file below this one
	oldest uint32 // it refers to none below this one
}

// begin lets a save move half a file for the lap, and as much again as the last has adopted, so that batches cannot outrun the lap.
func (s *Store) begin(t *tail) *draft {
	s.writing.RLock()
	s.mu.Lock()
	defer s.mu.Unlock()
	d := &draft{s: s, tail: t, uses: map[*shelf]*use{}}
	if d.isSave() {
		d.lap, d.moves = s.lap, s.config.Large/2+s.adopted
	}
	if s.rest > 0 {
		d.moveUntil = -1
	}
	if t.file != nil && (s.closed || t.file.unfit.Load() || t.file.number < d.lap) {
		t.file = nil
	}
	if d.first = t.file; t.file != nil {
		d.end = t.file.size.Load()
	}
	return d
}

func (d *draft) isSave() bool { return d.tail == &d.s.saves }

// Keeps implements [snapshot.Draft]. Only a save writes anything again.
func (d *draft) Keeps(on snapshot.Shelf, oldest uint32) bool {
	u := d.useOf(on.(*shelf))
	if oldest < u.floor || oldest < d.lap && d.mayMove() {
		return false
	}
	u.oldest = min(u.oldest, oldest)
	return true
}

func (d *draft) useOf(on *shelf) *use {
	if d.uses[on] == nil {
		d.uses[on] = &use{oldest: math.MaxUint32}
		for _, f := range *on {
			if d.isSave() && f.unfit.Load() {
				d.uses[on].floor = f.number + 1
			}
		}
	}
	return d.uses[on]
}

func (d *draft) mayMove() bool {
	if d.moveUntil == 0 {
		d.moveUntil = d.written + d.moves
	}
	return d.written <= d.moveUntil
}

// needs returns the files that the subtree may need: the draft's own, and those of what it has kept. So it has none of other work.
func (d *draft) needs(oldest uint32) shelf {
	needed := map[*file]bool{}
	for on, u := range d.uses {
		for _, f := range on.from(u.oldest) {
			needed[f] = true
		}
	}
	for _, f := range append([]*file{d.first}, d.added...) {
		if f != nil && f.number >= oldest {
			needed[f] = true
		}
	}
	return slices.SortedFunc(maps.Keys(needed), byNumber)
}

// Append implements [snapshot.Draft].
func (d *draft) Append(page []byte) (at snapshot.Place, err error) {
	if d.file == nil || d.end+int64(len(d.buffer)) >= int64(d.s.config.Large) {
		err = d.nextFile()
	} else if len(d.buffer) >= writeEvery {
		err = d.flush(false)
	}
	if err != nil {
		return at, err
	}
	at = snapshot.Place{File: d.file.number, Offset: uint32(d.end) + uint32(len(d.buffer)), Size: uint32(len(page))}
	d.buffer, d.written = append(d.buffer, page...), d.written+len(page)
	return at, nil
}

func (d *draft) nextFile() error {
	if err := d.flush(true); err != nil {
		return err
	}
	s := d.s
	s.mu.Lock()
	number, closed := s.next, s.closed
	s.next++
	s.mu.Unlock()
	if closed {
		return fs.ErrClosed
	}
	handle, err := s.fsys.Create(s.name(number))
	if err != nil {
		s.fsys.Remove(s.name(number))
		return err
	}
	d.file = newFile(number, handle)
	d.added, d.ends, d.end = append(d.added, d.file), append(d.ends, d.end), 0
	return nil
}

// flush writes the buffer. A save syncs its own pages, so that after a failure it can just take them back.
func (d *draft) flush(last bool) error {
	if len(d.buffer) == 0 {
		return nil
	}
	if !d.isSave() { // a version that does not fit could otherwise hold all the room for as long as it is offered
		if err := disk.MustLeave(d.s.fsys, len(d.buffer), d.s.config.Large); err != nil {
			return err
		}
	}
	from := d.end
	if _, err := d.file.WriteAt(d.buffer, from); err != nil {
		return err
	}
	d.end, d.buffer = from+int64(len(d.buffer)), d.buffer[:0]
	if paced := from/syncEvery != d.end/syncEvery; d.isSave() && (last || paced) {
		return d.file.Sync()
	}
	return nil
}

// Commit implements [snapshot.Draft].
func (d *draft) Commit(oldest uint32) (snapshot.Shelf, error) {
	if err := d.flush(true); err != nil {
		return nil, err
	}
	s, files := d.s, d.needs(oldest)
	if d.isSave() {
		if err := s.sync(files); err != nil {
			return nil, err
		}
	}
	ends := append(d.ends, d.end)
	for i, f := range append([]*file{d.first}, d.added...) {
		if f != nil {
			f.size.Store(ends[i])
		}
		if f != nil && d.isSave() {
			d.s.fsys.Lock(&f.syncing)
			f.synced = ends[i]
			f.syncing.Unlock()
		}
	}
	s.mu.Lock()
	if d.isSave() {
		s.list(files, d.added)
	} else {
		for _, f := range d.added {
			s.addStray(f, true)
		}
	}
	s.mu.Unlock()
	if d.files, d.committed = files, true; !d.isSave() && (len(d.added) > 0 || d.end/syncEvery != (d.end-int64(d.written))/syncEvery) {
		s.pace(files)
	}
	return &files, nil
}

// list notes the files of a new checkpoint, of which its save has itself made some. It needs s.mu.
func (s *Store) list(files, own shelf) {
	s.brought = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return s.files.find(f.number) != nil })
	s.files = slices.SortedFunc(slices.Values(slices.Concat(s.files, s.brought)), byNumber)
	s.adopted = int(s.brought.size() - own.size())
	s.strays = slices.DeleteFunc(s.strays, func(f stray) bool { return files.find(f.number) != nil })
}

// Close implements [snapshot.Draft]. On a full disk, it gives the room back.
func (d *draft) Close() {
	defer d.s.writing.RUnlock()
	if d.committed {
		return
	}
	for _, f := range d.added {
		f.Close()
		d.s.fsys.Remove(d.s.name(f.number))
	}
	if d.file, d.buffer = d.first, nil; d.first != nil {
		d.first.Truncate(d.first.size.Load()) // if that fails, the next draft writes over them
		runtime.KeepAlive(d.first)
	}
}

// sync makes durable the names of files, and what has been spilled to them.
func (s *Store) sync(files shelf) error {
	for _, f := range files {
		if err := s.syncSpilled(f); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(files, func(f *file) bool { return !f.named }) {
		if err := s.fsys.Sync(); err != nil {
			return err
		}
		for _, f := range files {
			f.named = true
		}
	}
	if slices.ContainsFunc(files, func(f *file) bool { return f.unfit.Load() }) {
		return errUnsynced
	}
	return nil
}

// syncSpilled marks a file that fails to sync. Its pages may still be read from
// memory, but no later sync would write them.
func (s *Store) syncSpilled(f *file) error {
	s.fsys.Lock(&f.syncing)
	defer f.syncing.Unlock()
	size := f.size.Load()
	if size <= f.synced {
		return nil
	}
	err := f.Sync()
	if f.synced = size; err != nil {
		f.unfit.Store(true)
	}
	return err
}

// pace syncs in the background what has been spilled, unless that is under way.
func (s *Store) pace(files shelf) {
	if s.syncing.CompareAndSwap(false, true) {
		s.fsys.Background(func() {
			defer s.syncing.Store(false)
			for _, f := range files {
				s.syncSpilled(f) // the next save makes up for a failure
			}
		})
	}
}
