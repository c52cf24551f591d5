package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"halden.example/halden/internal/bulk"
	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/node/slack"
)

// ErrInUse means that another process has the folder open.
var ErrInUse = errors.New("in use by another process: stop that one, or choose another folder")

// A Folder is an [FS] on a real disk, which one process uses at a time.
type Folder struct {
	dir     *os.File
	working sync.WaitGroup
	worked  chan struct{}

	volatile bool // see [OpenVolatile]

	opening sync.Once
	aio     *aioContext // nil until it is needed, and if the system has none
}

// OpenFolder locks the folder at path, making it if need be. The lock ends with
// [Folder.Close] or with the process, however it dies.
func OpenFolder(path string) (*Folder, error) {
	if err := makeFolder(filepath.Clean(path)); err != nil {
		return nil, fmt.Errorf("making the data folder: %w", err)
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("opening the data folder: %w", err)
	}
	// Locking the folder itself needs no write, so it works on a full disk.
	if err := lock(dir); err != nil {
		dir.Close()
		if errors.Is(err, syscall.EAGAIN) {
			return nil, fmt.Errorf("data folder %s is %w", path, ErrInUse)
		}
		return nil, fmt.Errorf("locking data folder %s: %w", path, err)
	}
	return &Folder{dir: dir, worked: make(chan struct{}, 1)}, nil
}

// OpenVolatile is [OpenFolder] for files that need only outlast the process. Its syncs do nothing.
func OpenVolatile(path string) (*Folder, error) {
	d, err := OpenFolder(path)
	if err == nil {
		d.volatile = true
		d.opening.Do(func() {}) // it needs no AIO context
	}
	return d, err
}

// lock retries for a moment, because the kernel takes a tenth of a second to be rid
// of a killed process's AIO context, and only then lets go of its lock.
func lock(dir *os.File) error {
	for tries := 0; ; tries++ {
		err := tryLock(dir)
		if err != syscall.EAGAIN || tries == 20 {
			return err
		}
		time.Sleep(25 * time.Millisecond)
	}
}

// makeFolder is [os.MkdirAll], but the new names survive a power cut.
func makeFolder(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is a file", path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

// Close waits for the work in the background, and releases the lock.
func (d *Folder) Close() error {
	d.working.Wait()
	d.opening.Do(func() {})
	if d.aio != nil {
		d.aio.close()
	}
	return d.dir.Close()
}

func (d *Folder) hasAIO() bool {
	d.opening.Do(func() { d.aio = openAIO() })
	return d.aio != nil
}

// Path returns where the folder is, as it was given.
func (d *Folder) Path() string { return d.dir.Name() }

// Free returns the room that is left on the folder's disk.
func (d *Folder) Free() (int64, error) { return Free(d.Path()) }

func (d *Folder) path(name string) string { return filepath.Join(d.dir.Name(), name) }

// Open implements [FS].
func (d *Folder) Open(name string) (File, error) { return d.open(name, 0) }

// Create implements [FS].
func (d *Folder) Create(name string) (File, error) { return d.open(name, os.O_CREATE) }

func (d *Folder) open(name string, flags int) (File, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &folderFile{File: f, folder: d}, nil
}

// Adopt implements [FS].
func (d *Folder) Adopt(name string, data []byte) bool { return bulk.Keep(data, d.path(name)) }

// Rename implements [FS].
func (d *Folder) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

// Remove implements [FS].
func (d *Folder) Remove(name string) error {
	if err := os.Remove(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Link implements [FS].
func (d *Folder) Link(name, archived string) error {
	if err := os.Mkdir(d.path(Archive), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := d.Remove(archived); err != nil {
		return err
	}
	return os.Link(d.path(name), d.path(archived))
}

// SyncArchive implements [FS].
func (d *Folder) SyncArchive() error {
	archive, err := os.Open(d.path(Archive))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer archive.Close()
	return errors.Join(d.sync(archive, false), d.Sync()) // the archive may itself be new
}

// List implements [FS].
func (d *Folder) List() ([]string, error) {
	entries, err := os.ReadDir(d.dir.Name())
	var names []string
	for _, e := range entries {
		if e.Type().IsRegular() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Lock implements [FS].
func (*Folder) Lock(mu *sync.Mutex) { mu.Lock() }

// Background implements [FS].
func (d *Folder) Background(work func()) *Job {
	job := new(Job)
	d.working.Go(func() {
		slack.Rouse()
		work()
		job.Finish()
		select {
		case d.worked <- struct{}{}:
		default:
		}
	})
	return job
}

// Worked has a value whenever some work in the background has ended.
func (d *Folder) Worked() <-chan struct{} { return d.worked }

// Sync implements [FS].
func (d *Folder) Sync() error { return d.sync(d.dir, false) }

// sync makes f durable, by way of the AIO context if it can. A sync that has failed there is
// not repeated: Linux reports a failure only once, and the second try would succeed.
func (d *Folder) sync(f *os.File, onlyData bool) error {
	if d.volatile {
		return nil
	}
	if d.hasAIO() {
		switch err := d.aio.sync(f, onlyData); err {
		case nil:
			return nil
		case errors.ErrUnsupported, errUnfinished:
		default:
			return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
	procs.Expect(procs.Heavy) // it keeps its processor for a while
	if onlyData {
		return syncData(f)
	}
	return f.Sync()
}
