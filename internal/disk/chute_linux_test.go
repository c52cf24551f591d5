//go:build amd64 || arm64

package disk

import (
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// No test can cut a real disk's power, and the fake disk has no chute. So this is all
// that stands between a lost flag and a piece that is released too soon.
func TestTheChuteIsUsedAndAsksForDurability(t *testing.T) {
	d, path := openScratchFolder(t)
	probe, err := os.OpenFile(filepath.Join(path, "probe"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	if err == nil {
		defer probe.Close()
		_, err = probe.Write(filled(1, 'a'))
	}
	if err != nil || !d.hasChute() {
		t.Skipf("this system writes sectors the plain way: %v", err)
	}
	f := must(d.Create("file")).(*folderFile)
	defer f.Close()
	check(t, f.WriteSectors(filled(3, 'a'), 0))
	check(t, f.WriteSectors(filled(1, 'b'), sectorSize))
	if f.direct == nil {
		t.Fatal("the chute was given up")
	}
	if flags := must(unix.FcntlInt(f.direct.Fd(), unix.F_GETFL, 0)); flags&unix.O_DSYNC == 0 {
		t.Errorf("a write with the flags %#x is not durable", flags)
	}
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
