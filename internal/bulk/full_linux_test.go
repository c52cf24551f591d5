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
	onOwnDisk(t, "-rm", `mount -t tmpfs -o size=96m none "$disk"`, test)
}

// onOwnDisk is [onASmallDisk] for the flags of unshare, and a command that mounts a disk.
func onOwnDisk(t *testing.T, flags, mount string, test func(dir string)) {
	const variable = "HALDEN_TEST_SMALL_DISK"
	if dir := os.Getenv(variable); dir != "" {
		Use(dir)
		test(dir)
		return
	}
	script := `disk=$` + variable + "; " + mount + `; exec "$@"`
	run := func(argv ...string) ([]byte, error) {
		cmd := exec.Command("unshare", append([]string{flags, "sh", "-ec", script, "sh"}, argv...)...)
		cmd.Env = append(os.Environ(), variable+"="+t.TempDir())
		return cmd.CombinedOutput()
	}
	if out, err := run("true"); err != nil {
		prereq.Missing(t, "this machine mounts no such disk in a namespace: %v: %s", err, out)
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

// F5089: btrfs needs a new block for a page that is written a second time.
func TestAFullBtrfsLosesNothing(t *testing.T) {
	prereq.Long(t)
	const mount = `PATH=$PATH:/usr/sbin; truncate -s 200M "$disk/image"; mkfs.btrfs -q "$disk/image"; mount -o loop "$disk/image" "$disk"`
	onOwnDisk(t, "-m", mount, func(dir string) {
		data, want := allocate(fileBytes), bytes.Repeat([]byte{1}, fileBytes)
		m, _ := mappingOf(data)
		if m == nil {
			t.Fatal("it is not in a file")
		}
		Copy(data, want)
		exec.Command("sh", "-c", `for n in 1 2 3; do sync -f "$0"; dd if=/dev/zero of="$0/$n" bs=$((n == 1 ? 1048576 : 4096)); done`, dir).Run()

		second := want[100 : fileBytes-5000]
		copy(second, bytes.Repeat([]byte{2}, fileBytes))
		Copy(data[100:], second)
		for offset := 0; offset < fileBytes; offset += flushBytes {
			m.flush(offset)
		}
		if !bytes.Equal(data, want) {
			t.Error("some bytes are lost")
		}
		if Keep(data, filepath.Join(dir, "kept")) {
			t.Error("the file passes for all that was written")
		}
	})
}
