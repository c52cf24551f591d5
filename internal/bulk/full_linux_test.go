//go:build amd64 || arm64

package bulk

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"halden.example/halden/internal/testkit/prereq"
)

// onASmallDisk runs the test again in a process that has a disk of its own, with room for three of an arena's files.
func onASmallDisk(t *testing.T, test func(dir string)) {
	const variable = "HALDEN_TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		Use(dir)
		test(dir)
		return
	}
	const mount = `mount -t tmpfs -o size=96m none "$` + variable + `"; exec "$@"`
	run := func(argv ...string) ([]byte, error) {
		cmd := exec.Command("unshare", append([]string{"-rm", "sh", "-ec", mount, "sh"}, argv...)...)
		cmd.Env = append(os.Environ(), variable+"="+t.TempDir())
		return cmd.CombinedOutput()
	}
	if out, err := run("true"); err != nil {
		prereq.Missing(t, "this machine gives no mount namespaces: %v: %s", err, out)
	}
	if out, err := run(os.Args[0], "-test.run=^"+t.Name()+"$"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// fill takes all the room, and returns what gives it back.
func fill(t *testing.T, dir string) (free func()) {
	name := filepath.Join(dir, "filler")
	if err := os.WriteFile(name, make([]byte, 4*fileBytes), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the disk is not full: %v", err)
	}
	return func() { os.Remove(name) }
}

func TestAFullDiskLosesNothing(t *testing.T) {
	onASmallDisk(t, func(dir string) {
		var arena Arena
		var pieces []Piece
		content := func(i int) []byte { return bytes.Repeat([]byte{byte(i + 1)}, fileBytes/2) }
		keep := func(when string, inAFile bool) {
			p := arena.Keep(content(len(pieces)))
			if pieces = append(pieces, p); isFile(t, dir, p.data) != inAFile {
				t.Errorf("%s, a piece is in a file: %t", when, !inAFile)
			}
		}
		keep("with room", true)
		free := fill(t, dir)
		keep("in a file that was begun before the disk was full", true)
		keep("on a full disk", false)
		keep("on a full disk", false)
		if len(Make(Large+1)) != Large+1 || Mapped() != fileBytes {
			t.Error("a full disk gives no plain memory")
		}
		for i, p := range pieces {
			if !bytes.Equal(p.Bytes(), content(i)) {
				t.Errorf("piece %d has changed", i)
			}
		}

		free()
		keep("with no more than half of the room to spare", false)
		runtime.KeepAlive(pieces)
		arena, pieces = Arena{}, nil
		collect()
		var disk unix.Statfs_t
		if err := unix.Statfs(dir, &disk); err != nil || disk.Bavail != disk.Blocks {
			t.Errorf("%d of %d blocks have come back: %v", disk.Bavail, disk.Blocks, err)
		}
		keep("with room again", true)
	})
}
