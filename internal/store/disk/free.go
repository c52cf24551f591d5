//go:build unix

package disk

import (
	"errors"
	"syscall"
)

// Free returns how many more bytes an ordinary user can write on the disk of a path.
func Free(path string) (int64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(path, &stat)
	if err == nil && stat.Blocks == 0 {
		err = errors.ErrUnsupported // it has no size, as ramfs
	}
	return int64(stat.Bavail) * int64(stat.Bsize), err
}
