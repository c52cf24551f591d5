//go:build !linux

package disk

import (
	"errors"
	"os"
)

func syncData(f *os.File) error { return f.Sync() }

func (f *folderFile) Discard(offset, size int64) error { return errors.ErrUnsupported }

func (f *folderFile) Prefetch(offset, size int64) {}

// WriteInPlace does nothing on this system.
func WriteInPlace(*os.File) {}

func (f *folderFile) Uncache() error { return errors.ErrUnsupported }
