package disk

import (
	"os"
	"path/filepath"
)

// Identity implements [FS].
func (d *Folder) Identity(name string) (Identity, error) { return identify(d.dir, name) }

// IdentityOf returns that of a plain file outside any [Folder]. It is zero for a symbolic link, and if it cannot be told.
func IdentityOf(path string) (id Identity) {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return id
	}
	if dir, err := os.Open(filepath.Dir(path)); err == nil {
		id, _ = identify(dir, filepath.Base(path))
		dir.Close()
	}
	return id
}
