package pages

import (
	"cmp"
	"io/fs"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// A file is closed once no shelf has it.
type file struct {
	disk.File
	number uint32
	size   *atomic.Int64 // of the pages that are committed
	unfit  atomic.Bool   // no checkpoint may list it: it is deleted, or has failed to sync

	syncing sync.Mutex // for the rest
	synced  int64
	named   bool // the folder has been synced
}

func newFile(number uint32, handle disk.File) *file {
	f := &file{File: handle, number: number, size: new(atomic.Int64)}
	runtime.AddCleanup(f, func(handle disk.File) { handle.Close() }, handle)
	return f
}

// A shelf is files in the order of their numbers. A pointer to one is a [snapshot.Shelf].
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

// from returns the files from a number on.
func (s shelf) from(number uint32) shelf {
	i, _ := s.search(number)
	return s[i:]
}

func byNumber(a, b *file) int { return cmp.Compare(a.number, b.number) }

func (s shelf) size() (size int64) {
	for _, f := range s {
		size += f.size.Load()
	}
	return size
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
