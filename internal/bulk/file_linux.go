//go:build amd64 || arm64

package bulk

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A file is written out this often, and so much at a time, so that the sync of a vote never queues behind more.
	flushEvery = time.Second
	flushBytes = 4 << 20
)

var (
	flushing sync.Mutex // held for each such write
	making   sync.Mutex // held by [inFile]

	listing  sync.RWMutex
	mappings []*mapping // those that have not ended
)

// A mapping is a file in the place of some pages inside one object of Go's heap. The collector moves nothing, and
// runs a finalizer before it uses an object's pages again. So every slice of them keeps the file, and none can outlive it.
type mapping struct {
	file, size int
	at         uintptr // no pointer, which would keep the object

	mu    sync.Mutex
	used  int  // the bytes that its user can reach, or 0 once [Keep] has had it
	ended bool // the pages are Go's again, and file is closed

	writing  sync.RWMutex // shared by the writes to file; taken before mu
	detached bool         // see [mapping.detach]; set under both locks
}

// inFile returns nil if it cannot.
func inFile(dir string, size int) []byte {
	making.Lock()
	defer making.Unlock()
	page := os.Getpagesize()
	m := &mapping{size: (size + page - 1) / page * page, used: size}
	if !m.create(dir) {
		return nil
	}
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil && uint64(size)+widenBy > uint64(machine.Totalram)*uint64(machine.Unit) {
		widen(size)
	}
	object := uncleared(m.size + page)
	skip := -uintptr(unsafe.Pointer(object)) % uintptr(page)
	start := unsafe.Add(unsafe.Pointer(object), skip)
	m.at = uintptr(start)
	mapped.Add(int64(m.size))
	if m.cover(start, m.file, unix.MAP_SHARED) != 0 {
		m.end(start)
		return nil
	}
	listing.Lock()
	mappings = append(mappings, m)
	listing.Unlock()
	runtime.SetFinalizer(object, func(object *byte) { m.end(unsafe.Add(unsafe.Pointer(object), skip)) })
	go func() {
		for offset := 0; m.flush(offset); offset += flushBytes {
			if offset+flushBytes >= m.size {
				time.Sleep(flushEvery)
				offset = -flushBytes
			}
		}
	}()
	return unsafe.Slice((*byte)(start), size)
}

// mappingOf returns the one that has data, and where. It lasts for as long as data does.
func mappingOf(data []byte) (_ *mapping, offset int64) {
	at := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	listing.RLock()
	defer listing.RUnlock()
	for _, m := range mappings {
		if m.at <= at && at < m.at+uintptr(m.size) {
			return m, int64(at - m.at)
		}
	}
	return nil, 0
}

// writeFile reports whether it has written src to the file of dst.
func writeFile(dst, src []byte) bool {
	defer runtime.KeepAlive(dst)
	m, offset := mappingOf(dst)
	if m == nil {
		return false
	}
	if m.write(src, offset) {
		return true
	}
	m.detach(unsafe.Add(unsafe.Pointer(unsafe.SliceData(dst)), -offset))
	return false
}

func (m *mapping) write(src []byte, offset int64) bool {
	m.writing.RLock()
	defer m.writing.RUnlock()
	if m.detached {
		return false
	}
	n, err := unix.Pwrite(m.file, src, offset)
	return err == nil && n == len(src)
}

// detach is for a file that has refused a write, as a full btrfs does for a page that it has written out before. To write through
// the mapping would end the process. So the pages that are written from now on become plain memory, and the rest stay in the file.
func (m *mapping) detach(start unsafe.Pointer) {
	m.writing.Lock()
	defer m.writing.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.detached {
		return
	}
	m.detached = true
	if err := m.cover(start, m.file, unix.MAP_PRIVATE|unix.MAP_NORESERVE); err != 0 {
		panic(fmt.Errorf("out of memory: %w", err))
	}
}

// shorten gives up the memory from len(data) on, to which nothing may refer.
func shorten(data []byte) []byte {
	defer runtime.KeepAlive(data)
	if m, offset := mappingOf(data); m != nil && offset == 0 {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.used = len(data)
		_ = unix.Ftruncate(m.file, int64(m.used)) // it only frees room
	}
	return slices.Clip(data)
}

// Keep gives a name to the file that has data and nothing else, and makes its contents durable. That saves a copy of a zone.
// Neither data nor the file may change afterwards. It reports false, and leaves no name, if there is no such file or that fails.
// It is tried only once for each file.
func Keep(data []byte, path string) bool {
	defer runtime.KeepAlive(data)
	m, offset := mappingOf(data)
	if m == nil || offset != 0 || !m.claim(len(data)) {
		return false
	}
	for at := 0; at < len(data); at += flushBytes {
		m.writeOut(at)
	}
	if unix.Ftruncate(m.file, int64(len(data))) != nil || unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", m.file), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW) != nil {
		return false
	}
	m.mu.Lock() // or [mapping.writeOut] could take the report of a failure
	defer m.mu.Unlock()
	if unix.Fsync(m.file) != nil {
		unix.Unlink(path)
		return false
	}
	return true
}

// claim reports, at most once, that so many bytes are all that the file's user has.
func (m *mapping) claim(size int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.used != size || size == 0 || m.detached {
		return false
	}
	m.used = 0
	return true
}

// create takes all the file's blocks at once, so no first write to the memory finds the disk full.
// All such files get at most half of the room, since the node has yet to store what they hold.
func (m *mapping) create(dir string) bool {
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	if err != nil || int64(disk.Bavail)*int64(disk.Bsize) < Mapped()+2*int64(m.size) {
		return false
	}
	if m.file, err = unix.Open(dir, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600); err != nil {
		return false
	}
	if err = unix.Fallocate(m.file, 0, 0, int64(m.size)); err != nil {
		unix.Close(m.file)
	}
	return err == nil
}

// uncleared returns the start of a new object. make would touch all its pages.
func uncleared(size int) *byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	return unsafe.StringData(b.String())
}

const widenBy = 32 << 20

// widen leaves Go's heap a free stretch of so many bytes, with some to spare for what other goroutines take meanwhile.
// Linux refuses one request for more than the machine has, though none of it will be touched, and Go then ends the process.
func widen(size int) {
	var held []*byte
	for stretch, end := 0, uintptr(0); stretch-4*widenBy < size; stretch += widenBy {
		held = append(held, uncleared(widenBy))
		start := uintptr(unsafe.Pointer(held[len(held)-1]))
		if start != end {
			stretch = 0
		}
		end = start + widenBy
	}
	runtime.KeepAlive(held)
	debug.FreeOSMemory()
}

// flush writes out some of the file, and leaves its pages to the system's cache, from which they come back when they are
// touched. The system then drops those sooner than the program's own. It reports whether the mapping lasts.
func (m *mapping) flush(offset int) bool {
	m.writeOut(offset)
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.ended && !m.detached { // or it would drop what has been written since
		unix.Syscall(unix.SYS_MADVISE, m.at+uintptr(offset), uintptr(min(flushBytes, m.size-offset)), unix.MADV_DONTNEED)
	}
	return !m.ended
}

func (m *mapping) writeOut(offset int) {
	flushing.Lock()
	defer flushing.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ended {
		return
	}
	if err := unix.SyncFileRange(m.file, int64(offset), flushBytes, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT); errors.Is(err, unix.EIO) || errors.Is(err, unix.ENOSPC) {
		panic(fmt.Errorf("%w: %w", ErrChanged, err)) // Linux may drop the pages that it could not write
	}
}

// cover replaces the pages. [unix.MmapPtr] would make a pointer into the heap of its result, which the race detector forbids.
func (m *mapping) cover(start unsafe.Pointer, file int, flags uintptr) unix.Errno {
	_, _, err := unix.Syscall6(unix.SYS_MMAP, uintptr(start), uintptr(m.size), unix.PROT_READ|unix.PROT_WRITE, flags|unix.MAP_FIXED, uintptr(file), 0)
	return err
}

// end gives Go its pages back.
func (m *mapping) end(start unsafe.Pointer) {
	listing.Lock()
	mappings = slices.DeleteFunc(mappings, func(other *mapping) bool { return other == m })
	listing.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.cover(start, -1, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE); err != 0 {
		panic(fmt.Errorf("out of memory: %w", err))
	}
	unix.Close(m.file)
	m.ended = true
	mapped.Add(-int64(m.size))
}
