package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// After an error or a power cut, each file that an operator keeps is whole or as it was before.
// Success means that it and its name are on the disk.

// WritePublic writes a file that anyone can read, in place of any other.
func WritePublic(path string, data []byte) error { return writeWhole(path, data, 0o644, os.Rename) }

// WritePrivate is [WritePublic] for a file that only its owner can read.
func WritePrivate(path string, data []byte) error { return writeWhole(path, data, 0o600, os.Rename) }

// Rewrite is [WritePublic] for a file that is there. Its mode and its owner stay, and so does a link to it.
func Rewrite(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	old, err := os.Stat(path)
	if err != nil {
		return err
	}
	owner := old.Sys().(*syscall.Stat_t)
	return writeWhole(path, data, old.Mode().Perm(), func(draft, path string) error {
		if err := os.Chown(draft, int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
		return os.Rename(draft, path)
	})
}

// WriteSecret writes a new file that only its owner can read. It never replaces one.
func WriteSecret(path, text string) error {
	return writeWhole(path, []byte(text+"\n"), 0o600, func(draft, path string) error {
		if os.Link(draft, path) == nil {
			return os.Remove(draft)
		}
		// Either it is there, or this file system has no links.
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s exists, and a secret is never overwritten: choose another folder", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return os.Rename(draft, path)
	})
}

// CopyOwner gives a file to the user who owns another. A node cannot read a secret that root has written for it.
func CopyOwner(from, to string) error {
	info, err := os.Stat(from)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return os.Lchown(to, int(owner.Uid), int(owner.Gid))
}

// writeWhole writes and syncs a draft, and has rename give that its name.
func writeWhole(path string, data []byte, mode fs.FileMode, rename func(draft, path string) error) error {
	f, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".draft")
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		err = fmt.Errorf("writing %s: %w", path, err)
	} else {
		err = rename(f.Name(), path)
	}
	if err != nil {
		os.Remove(f.Name())
		return err
	}
	return SyncFolder(filepath.Dir(path))
}

// SyncFolder makes the names in a folder durable.
func SyncFolder(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeFolder is [os.MkdirAll], but the new names outlast a power cut.
func MakeFolder(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(dir))
	if err := MakeFolder(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return SyncFolder(parent)
}
