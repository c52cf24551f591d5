//go:build unix

package disk

import (
	"os"
	"syscall"
)

// tryLock fails with EAGAIN if another process has the lock.
func tryLock(dir *os.File) error {
	return syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
}
