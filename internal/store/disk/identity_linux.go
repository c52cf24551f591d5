package disk

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Identity implements [FS]. An inode's number is soon used again, so its time of birth goes with it.
func (d *Folder) Identity(name string) (string, error) {
	var s unix.Statx_t
	if err := unix.Statx(int(d.dir.Fd()), name, 0, unix.STATX_INO|unix.STATX_BTIME, &s); err != nil {
		return "", &fs.PathError{Op: "statx", Path: d.path(name), Err: err}
	}
	return fmt.Sprintf("%x-%x-%x", s.Ino, s.Btime.Sec, s.Btime.Nsec), nil
}
