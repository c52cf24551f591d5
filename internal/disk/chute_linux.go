//go:build amd64 || arm64

package disk

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/procs"
)

// A chute takes sectors to the disk with one request to the kernel, around the page
// cache, while their goroutine waits as it would for a socket.
//
// A write and a sync are three requests to the disk, each made by the caller's thread
// once the last is done. Linux lets only a few of those be under way, and a thread
// keeps its turn while it waits for a core. So on a busy machine the disk stands idle
// behind a queue (journal/the-queue-before-an-idle-disk.md). This way the first request
// needs no turn, and the kernel makes the others itself.
type chute struct {
	mu      sync.Mutex
	context uintptr  // of io_setup(2)
	done    *os.File // an eventfd, which Go polls
	request request
}

// A request is the kernel's struct iocb, and an outcome its struct io_event.
type (
	request struct {
		_                    [2]uint64
		operation, _         uint16
		fd                   uint32
		data, length, offset uint64
		_                    uint64
		flags, done          uint32
	}
	outcome struct{ _, _, result, _ int64 }
)

const (
	operationWrite = 1 // IOCB_CMD_PWRITE
	flagSignalDone = 1 // IOCB_FLAG_RESFD

	// directFlags are those with which a file is opened for a chute. The second makes a
	// write durable, also on a file system that ignores the first.
	directFlags = unix.O_WRONLY | unix.O_DIRECT | unix.O_DSYNC
)

// openChute returns nil if the kernel has none to give.
func openChute() *chute {
	done, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	c := &chute{done: os.NewFile(uintptr(done), "chute")}
	c.request = request{operation: operationWrite, flags: flagSignalDone, done: uint32(done)}
	err = c.done.SetReadDeadline(time.Time{}) // which fails if Go cannot poll it
	if err == nil {
		err = c.setUp()
	}
	if err != nil {
		c.done.Close()
		return nil
	}
	return c
}

func (c *chute) setUp() error {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.context)), 0); errno != 0 {
		return errno
	}
	return nil
}

// write returns when sectors are durable in f, which was opened with [directFlags].
func (c *chute) write(f *os.File, sectors []byte, offset int64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var pins runtime.Pinner // the kernel reads the sectors after the call has returned
	pins.Pin(&sectors[0])
	defer pins.Unpin()

	r := &c.request
	r.fd, r.offset = uint32(f.Fd()), uint64(offset)
	r.data, r.length = uint64(uintptr(unsafe.Pointer(&sectors[0]))), uint64(len(sectors))
	began := time.Now()
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.context, 1, uintptr(unsafe.Pointer(&r)))
	procs.Expect(time.Since(began)) // some file systems do the whole write in that call
	switch errno {
	case 0:
	case unix.EAGAIN:
		return errUnfinished
	default:
		return errors.ErrUnsupported
	}
	switch result := c.await(); {
	case result == -int64(unix.EINVAL):
		return errors.ErrUnsupported // the disk has larger sectors
	case result < 0:
		return syscall.Errno(-result)
	case result < int64(len(sectors)):
		return errUnfinished
	}
	return nil
}

// await returns the result of the one request that is under way. It must not give up,
// or the next request would be given that result.
func (c *chute) await() int64 {
	var o outcome
	collect := func(uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.context, 0, 1, uintptr(unsafe.Pointer(&o)), 0, 0)
		if errno != 0 && errno != unix.EINTR {
			panic("disk: cannot learn whether a write has ended: " + errno.Error())
		}
		return errno == 0 && n == 1
	}
	// Go's poller is woken by each increment, so the count need never be read.
	raw, _ := c.done.SyscallConn() // it fails only on a nil file
	if err := raw.Read(collect); err != nil {
		panic("disk: cannot wait for a write: " + err.Error())
	}
	return o.result
}

// close makes later writes unsupported.
func (c *chute) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	unix.Syscall(unix.SYS_IO_DESTROY, c.context, 0, 0)
	c.context = 0
	c.done.Close()
}
