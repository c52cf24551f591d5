package disk

import (
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Identity implements [FS]. An inode's number is soon used again, so its time of birth goes with it. A file
// system that keeps no such time may have handles for NFS, which tell the uses of one number apart too.
func (d *Folder) Identity(name string) (Identity, error) {
	var s unix.Statx_t
	if err := unix.Statx(int(d.dir.Fd()), name, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &s); err != nil {
		return Identity{}, &fs.PathError{Op: "statx", Path: d.path(name), Err: err}
	}
	if s.Mask&unix.STATX_BTIME != 0 && s.Btime.Sec > 0 {
		return Identity{Word: fmt.Sprintf("%x-%x-%x", s.Ino, s.Btime.Sec, s.Btime.Nsec)}, nil
	}
	switch handle, _, err := unix.NameToHandleAt(int(d.dir.Fd()), name, 0); {
	case errors.Is(err, errors.ErrUnsupported) || err == unix.EPERM: // the second is a sandbox's answer
		return Identity{}, nil
	case err != nil:
		return Identity{}, &fs.PathError{Op: "name_to_handle_at", Path: d.path(name), Err: err}
	default:
		return Identity{Word: fmt.Sprintf("%x-%08x", s.Ino, Checksum(handle.Bytes()))}, nil
	}
}
