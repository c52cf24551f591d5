//go:build amd64 || arm64

package disk

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/testkit/prereq"
)

// No test can cut a real disk's power, and the fake disk has no AIO context. So this is all
// that stands between a lost flag and a piece that is released too soon.
func TestTheAIOIsUsedAndAsksForDurability(t *testing.T) {
	d, path := openScratchFolder(t)
	probe, err := os.OpenFile(filepath.Join(path, "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	if err == nil {
		defer probe.Close()
		_, err = probe.Write(filled(1, 'a'))
	}
	if err != nil || !d.hasAIO() {
		prereq.Missing(t, "this system writes sectors the plain way: %v", err)
	}
	f := must(d.Create("file")).(*folderFile)
	defer f.Close()
	check(t, f.WriteSectors(filled(3, 'a'), 0))
	check(t, f.WriteSectors(filled(1, 'b'), sectorSize))
	if f.direct == nil {
		t.Fatal("the AIO context was given up")
	}
	if flags := must(unix.FcntlInt(f.direct.Fd(), unix.F_GETFL, 0)); flags&unix.O_DSYNC == 0 {
		t.Errorf("a write with the flags %#x is not durable", flags)
	}
}

// A pipe cannot be synced, and a closed file is nothing at all.
func TestASyncThatFailsSaysSo(t *testing.T) {
	d, _ := openScratchFolder(t)
	r, w, err := os.Pipe()
	check(t, err)
	defer w.Close()
	check(t, r.Close())
	for _, f := range []*os.File{r, w} {
		if d.sync(f, true) == nil || d.sync(f, false) == nil {
			t.Errorf("%s was synced", f.Name())
		}
	}
}

// No test can make a real disk fail, so the failure is put where the kernel's result will go.
func TestASyncThatFailsInTheAIOIsNotTriedAgain(t *testing.T) {
	d, _ := openScratchFolder(t)
	if !d.hasAIO() {
		prereq.Missing(t, "this system syncs the plain way")
	}
	first := &d.aio.slots[0]
	first.result <- -int64(unix.EIO)
	if err := d.Sync(); !errors.Is(err, unix.EIO) {
		t.Errorf("got %v", err)
	}
	<-first.result // the kernel's own
}

func TestFilesAndFoldersAreSyncedByTheAIO(t *testing.T) {
	d, _ := openScratchFolder(t)
	if !d.hasAIO() {
		prereq.Missing(t, "this system syncs the plain way")
	}
	f := must(d.Create("file"))
	defer f.Close()
	// The slots take turns, so each sync leaves its request in the next.
	check(t, f.Sync())
	check(t, d.Sync())
	for i, want := range []request{
		{operation: operationSyncData, fd: uint32(f.(*folderFile).Fd())},
		{operation: operationSync, fd: uint32(d.dir.Fd())},
	} {
		if got := d.aio.slots[i].request; got.operation != want.operation || got.fd != want.fd {
			t.Errorf("request %d was %+v", i, got)
		}
	}
}

// Each writer has a length of its own, so one that is given another's result fails.
func TestMoreRequestsThanSlotsEachGetTheirOwnResult(t *testing.T) {
	d, _ := openScratchFolder(t)
	if !d.hasAIO() {
		prereq.Missing(t, "this system has no aioContext")
	}
	var all sync.WaitGroup
	for i := range 3 * aioSlots {
		f := must(d.Create(fmt.Sprint(i))).(*folderFile)
		defer f.Close()
		all.Go(func() {
			data := filled(1+i, 'a')
			for range 20 {
				written, err := d.aio.do(f.File, request{
					operation: operationWrite, data: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint64(len(data)),
				})
				if err == nil && written != int64(len(data)) {
					t.Errorf("wrote %d bytes of %d", written, len(data))
				}
				if err := f.Sync(); err != nil {
					t.Error(err)
				}
			}
			runtime.KeepAlive(data)
		})
	}
	all.Wait()
}

func TestSectorsThatDoNotFitFail(t *testing.T) {
	d, _ := openScratchFolder(t)
	f := must(d.Create("file"))
	defer f.Close()
	const room = 64 << 20 // the limit is the whole process's, and must spare the test's own output
	check(t, f.Truncate(room))
	var before unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &before))
	signal.Ignore(syscall.SIGXFSZ)
	check(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: before.Max}))
	defer unix.Setrlimit(unix.RLIMIT_FSIZE, &before)
	for _, offset := range []int64{room, room - sectorSize} {
		if err := f.WriteSectors(filled(2, 'a'), offset); !errors.Is(err, syscall.EFBIG) {
			t.Errorf("at %d: got %v", offset, err)
		}
	}
	check(t, f.WriteSectors(filled(2, 'a'), 0))
}
