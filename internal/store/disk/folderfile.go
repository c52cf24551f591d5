package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
)

// errUnfinished is an AIO context's way to leave one request to the plain way, which will
// finish it or say why not.
var errUnfinished = errors.New("the AIO context did not finish the request")

// A folderFile is a [File] of a [Folder].
type folderFile struct {
	*os.File
	folder *Folder

	mu     sync.Mutex
	tried  bool     // to open it for the folder's aioContext
	direct *os.File // nil unless that works
}

func (f *folderFile) writeInPlace() { WriteInPlace(f.File) }

func (f *folderFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *folderFile) WriteSectors(sectors []byte, offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.tried {
		f.tried, f.direct = true, f.openDirect()
	}
	if f.direct != nil {
		switch err := f.folder.aio.write(f.direct, sectors, offset); {
		case err == nil:
			return nil
		case err == errors.ErrUnsupported:
			f.closeDirect()
		case err != errUnfinished:
			return &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
	}
	return writeAndSync(f, sectors, offset)
}

// Sync does not wait for the file system's journal when only the file's times have changed.
func (f *folderFile) Sync() error { return f.folder.sync(f.File, true) }

// openDirect opens the file a second time. It returns nil if the system has no AIO context,
// or if the name has since been given to another file.
func (f *folderFile) openDirect() *os.File {
	if !f.folder.hasAIO() {
		return nil
	}
	direct, err := os.OpenFile(f.Name(), directFlags, 0)
	if err != nil {
		return nil
	}
	own, _ := f.Stat()
	if other, _ := direct.Stat(); !os.SameFile(own, other) {
		direct.Close()
		return nil
	}
	return direct
}

func (f *folderFile) closeDirect() {
	if f.direct != nil {
		f.direct.Close() // every write to it has been waited for
		f.direct = nil
	}
}

func (f *folderFile) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closeDirect()
	return f.File.Close()
}
