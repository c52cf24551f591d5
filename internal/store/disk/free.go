//go:build unix

package disk

import "syscall"

// Free returns how many more bytes an ordinary user can write on the disk of a path.
func Free(path string) (int64, error) {
	var stat syscall.Statfs_t
	err := syscall.Statfs(path, &stat)
	return int64(stat.Bavail) * int64(stat.Bsize), err
}
