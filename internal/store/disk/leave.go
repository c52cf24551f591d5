package disk

import (
	"fmt"
	"syscall"
)

var errLeavesTooLittle = fmt.Errorf("%w, but for the room that is kept for the log", syscall.ENOSPC)

// MustLeave returns an error if a write of so many bytes would leave a disk with less than some room.
// It is for large writes that the log can do without. A disk whose room is not known has enough.
func MustLeave(fsys FS, bytes, room int) error {
	switch folder := fsys.(type) {
	case interface{ Unwrap() FS }:
		return MustLeave(folder.Unwrap(), bytes, room)
	case interface{ Free() (int64, error) }:
		free, err := folder.Free()
		if err == nil && free < int64(bytes)+int64(room) {
			return errLeavesTooLittle
		}
	}
	return nil
}

// Unwrap returns the folder that is watched.
func (w *Watched) Unwrap() FS { return w.FS }

func (a aroundFS) Unwrap() FS { return a.FS }
