//go:build darwin || freebsd

package disk

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Identity implements [FS]. An inode's number is soon used again, so its time of birth goes with it.
func (d *Folder) Identity(name string) (Identity, error) {
	var s unix.Stat_t
	if err := unix.Stat(d.path(name), &s); err != nil {
		return Identity{}, &fs.PathError{Op: "stat", Path: d.path(name), Err: err}
	}
	if s.Btim.Sec <= 0 {
		return Identity{}, nil
	}
	return Identity{Word: fmt.Sprintf("%x-%x-%x", s.Ino, s.Btim.Sec, s.Btim.Nsec)}, nil
}
