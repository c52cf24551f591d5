//go:build amd64 || arm64

package disk

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/node/procs"
	"halden.example/halden/internal/node/slack"
)

// An aioContext has the kernel's own threads make data durable, while the goroutine that
// wants it waits as it would for a socket.
//
// A plain sync is three or more requests to the disk, each made by the caller's thread
// once the last is done. Linux lets only a few of those be under way, and a thread
// keeps its turn while it waits for a core. So on a busy machine the disk stands idle
// behind a queue (journal/the-queue-before-an-idle-disk.md). That queue is the whole
// disk's: a sync for which nobody is waiting can hold up one for which everybody is.
type aioContext struct {
	context uintptr // of io_setup(2)
	done    uint32  // an eventfd
	watch   io.Closer
	slots   [aioSlots]slot
	free    chan *slot
	closed  atomic.Bool
}

// aioSlots is how many requests can be under way. Any more go the plain way.
const aioSlots = 8

type slot struct {
	request request
	result  chan int64
}

// A request is the kernel's struct iocb, and an outcome its struct io_event.
type (
	request struct {
		slot, _              uint64
		operation, _         uint16
		fd                   uint32
		data, length, offset uint64
		_                    uint64
		flags, done          uint32
	}
	outcome struct{ slot, _, result, _ int64 }
)

const (
	operationWrite    = 1 // IOCB_CMD_PWRITE
	operationSync     = 2 // IOCB_CMD_FSYNC
	operationSyncData = 3 // IOCB_CMD_FDSYNC
	flagSignalDone    = 1 // IOCB_FLAG_RESFD

	// directFlags are those with which a file is opened for [aioContext.write]. The second makes
	// a write durable, also on a file system that ignores the first.
	directFlags = unix.O_WRONLY | unix.O_DIRECT | unix.O_DSYNC
)

// openAIO returns nil if the kernel has none to give.
func openAIO() *aioContext {
	c := &aioContext{free: make(chan *slot, aioSlots)}
	for i := range c.slots {
		c.slots[i] = slot{request{slot: uint64(i)}, make(chan int64, 1)}
		c.free <- &c.slots[i]
	}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioSlots, uintptr(unsafe.Pointer(&c.context)), 0); errno != 0 {
		return nil
	}
	done, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		c.done = uint32(done)
		c.watch, err = slack.Watch(done, "aio", c.collect)
	}
	if err != nil {
		unix.Syscall(unix.SYS_IO_DESTROY, c.context, 0, 0)
		return nil
	}
	return c
}

// write returns when sectors are durable in f, which was opened with [directFlags].
// They go around the page cache, and need no turn.
func (c *aioContext) write(f *os.File, sectors []byte, offset int64) error {
	var pins runtime.Pinner // the kernel reads the sectors after the call has returned
	pins.Pin(&sectors[0])
	defer pins.Unpin()
	written, err := c.do(f, request{
		operation: operationWrite,
		data:      uint64(uintptr(unsafe.Pointer(&sectors[0]))), length: uint64(len(sectors)), offset: uint64(offset),
	})
	switch {
	case err == unix.EINVAL:
		return errors.ErrUnsupported // the disk has larger sectors
	case err == nil && written < int64(len(sectors)):
		return errUnfinished
	}
	return err
}

// sync is fsync, or fdatasync if only the data matter.
func (c *aioContext) sync(f *os.File, onlyData bool) error {
	r := request{operation: operationSync}
	if onlyData {
		r.operation = operationSyncData
	}
	_, err := c.do(f, r)
	return err
}

// do returns the result of a request, or its [syscall.Errno]. Any other error means
// that the kernel has not begun on it.
func (c *aioContext) do(f *os.File, what request) (int64, error) {
	var s *slot
	select {
	case s = <-c.free:
		defer func() { c.free <- s }()
	default:
		return 0, errUnfinished
	}
	what.slot, what.fd, what.flags, what.done = s.request.slot, uint32(f.Fd()), flagSignalDone, c.done
	s.request = what
	r, began := &s.request, time.Now()
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, c.context, 1, uintptr(unsafe.Pointer(&r)))
	procs.Expect(time.Since(began)) // some file systems do a whole write in that call
	switch errno {
	case 0:
	case unix.EAGAIN:
		return 0, errUnfinished
	default:
		return 0, errors.ErrUnsupported
	}
	result := <-s.result
	if result < 0 {
		return 0, syscall.Errno(-result)
	}
	return result, nil
}

// collect hands out the results that have come.
func (c *aioContext) collect() {
	var outcomes [aioSlots]outcome
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.context, 0, aioSlots, uintptr(unsafe.Pointer(&outcomes)), 0, 0)
	if errno == unix.EINTR { // there were none
		return
	} else if errno != 0 {
		panic("disk: cannot learn whether a write has ended: " + errno.Error())
	}
	for _, o := range outcomes[:n] {
		c.slots[o.slot].result <- o.result
	}
}

// close waits for the requests that are under way, and leaves later ones to the plain way.
// A second call does nothing.
func (c *aioContext) close() {
	if c.closed.Swap(true) {
		return
	}
	for range c.slots {
		<-c.free
	}
	c.watch.Close()
	unix.Syscall(unix.SYS_IO_DESTROY, c.context, 0, 0)
}
