package disk

import (
	"io/fs"
	"syscall"
)

// Sync is fdatasync, which does not wait for the file system's journal when only
// the file's times have changed. Elsewhere it is [os.File.Sync].
func (f *folderFile) Sync() error {
	for {
		switch err := syscall.Fdatasync(int(f.Fd())); err {
		case nil:
			return nil
		case syscall.EINTR:
		default:
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
