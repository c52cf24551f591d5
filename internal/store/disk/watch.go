package disk

import (
	"errors"
	"io"
	"io/fs"
	"sync/atomic"
)

// A Watched is an [FS] that notes every read that fails. With it, code that does without
// what it cannot read can tell damage, which lasts, from an error, which may not.
type Watched struct {
	FS
	last atomic.Pointer[error]
}

// Watch returns a function that gives the error of any read that has failed since, on any
// goroutine. A file that is not there, or ends early, is no failure.
func (w *Watched) Watch() (failure func() error) {
	before := w.last.Load()
	return func() error {
		if last := w.last.Load(); last != before {
			return *last
		}
		return nil
	}
}

func (w *Watched) note(err error) error {
	if err != nil && err != io.EOF && !errors.Is(err, fs.ErrNotExist) {
		w.last.Store(new(err))
	}
	return err
}

// Open implements [FS].
func (w *Watched) Open(name string) (File, error) { return w.watch(w.FS.Open(name)) }

// Create implements [FS].
func (w *Watched) Create(name string) (File, error) { return w.watch(w.FS.Create(name)) }

func (w *Watched) watch(f File, err error) (File, error) {
	if err != nil {
		return nil, w.note(err)
	}
	return watchedFile{f, w}, nil
}

type watchedFile struct {
	File
	w *Watched
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.w.note(err)
}

func (f watchedFile) Size() (int64, error) {
	size, err := f.File.Size()
	return size, f.w.note(err)
}
