//go:build darwin || freebsd

package disk

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// identify looks at a file in dir. An inode's number is soon used again, so its time of birth goes with it.
func identify(dir *os.File, name string) (Identity, error) {
	var s unix.Stat_t
	if err := unix.Stat(filepath.Join(dir.Name(), name), &s); err != nil {
		return Identity{}, &fs.PathError{Op: "stat", Path: filepath.Join(dir.Name(), name), Err: err}
	}
	if s.Btim.Sec <= 0 {
		return Identity{}, nil
	}
	return Identity{
		Word: fmt.Sprintf("%x-%x-%x", s.Ino, s.Btim.Sec, s.Btim.Nsec),
		Born: time.Unix(s.Btim.Unix()), Changed: time.Unix(s.Ctim.Unix()), Written: time.Unix(s.Mtim.Unix()),
	}, nil
}
